#include "primary/inventory/subscription_progress.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

class SubscriptionProgressTest : public ::testing::Test {
 protected:
  // A second later. Returns how far behind the subscription is then proven to be at most.
  Duration Look(const std::optional<ApplyWorker>& worker) {
    now_ += 1s;
    progress_.Note(worker, now_);
    return now_ - progress_.current_at().value_or(Instant());
  }

  ApplyWorker Idle(int64_t pid, Lsn at, Duration silent_for) const {
    return {pid, false, at, at, true, silent_for, clock_lead_, clock_lead_ + silent_for};
  }
  // It applies rows that were sent `delay` ago, just after that keepalive.
  ApplyWorker Busy(int64_t pid, Lsn keepalive, Lsn received, Duration delay = 0s) const {
    return {pid, true, received, keepalive, false, 0s, clock_lead_ + delay, clock_lead_ + delay};
  }

  Instant now_ = Instant() + 24h;
  Duration clock_lead_ = 7min;
  SubscriptionProgress progress_;
};

TEST_F(SubscriptionProgressTest, AWorkerThatHasLongBeenIdleIsCurrentAtTheFirstLook) {
  EXPECT_EQ(Look(Idle(1, 100, 20s)), 0s);
  EXPECT_EQ(Look(Idle(1, 100, 10ms)), 1s) << "a ping has been answered";
  EXPECT_EQ(Look(Idle(1, 100, 1s)), 0s);
  EXPECT_EQ(Look(std::nullopt), 1s);
}

TEST_F(SubscriptionProgressTest, AWorkerThatIsNeverSeenIdleIsCurrentWhileKeepalivesFlow) {
  clock_lead_ = 0s;
  Look(Busy(1, 100, 105));
  Look(Busy(1, 200, 205));
  for (Lsn at = 300; at < 2000; at += 100) EXPECT_EQ(Look(Busy(1, at, at + 5)), 0s);
}

TEST_F(SubscriptionProgressTest, BatchesThatEachLookMeetsAreCurrent) {
  Look(Idle(1, 100, 20s));
  for (Lsn look = 0; look < 40; ++look) EXPECT_LE(Look(Busy(1, 200 + look / 2 * 100, 205 + look * 50)), 1s);
}

TEST_F(SubscriptionProgressTest, ACommitThatNoKeepaliveFollowsIsNoBacklog) {
  const auto after_a_commit = [&](Lsn at, Duration silent_for) {
    return ApplyWorker{1, false, at, 100, false, silent_for, clock_lead_, clock_lead_ + 1min};
  };
  Look(Idle(1, 100, 20s));
  Look(after_a_commit(200, 10ms));
  EXPECT_EQ(Look(after_a_commit(200, 1s)), 0s);
  for (Lsn at = 300; at < 1000; at += 100) Look(Busy(1, 100, at));
  EXPECT_GT(Look(after_a_commit(1000, 1s)), 7s) << "the publisher may be decoding the next one";
  EXPECT_EQ(Look(after_a_commit(1000, 4s)), 0s);
}

TEST_F(SubscriptionProgressTest, TheTimeThatMessagesWaitInTheSocketCounts) {
  Look(Idle(1, 100, 20s));
  for (int look = 1; look <= 20; ++look) Look(Busy(1, 100 + look, 105 + look, look * 500ms));
  EXPECT_GT(Look(Busy(1, 200, 205, 10s)), 9s);
}

TEST_F(SubscriptionProgressTest, TheKeepalivesOfEachHalfMinuteDoNotClearOneThatIsFarBehind) {
  Look(Idle(1, 100, 20s));
  Look(Busy(1, 100, 101));
  for (int look = 2; look < 100; ++look)
    EXPECT_EQ(Look(Busy(1, 100 + look / 30 * 30, 100 + look)), look * 1s);
}

TEST_F(SubscriptionProgressTest, WorkersThatFailAtOneTransactionAreNeverCurrent) {
  Look(Idle(1, 100, 20s));
  Look(Busy(1, 100, 900));
  for (int64_t pid = 2; pid < 6; ++pid) {
    for (int look = 1; look <= 20; ++look) EXPECT_GT(Look(Idle(pid, 100, look * 1s)), 1s);  // It is decoded.
    for (Lsn row = 500; row <= 1000; row += 100) EXPECT_GT(Look(Busy(pid, 100, row)), 1s);
    Look(std::nullopt);
  }
  Look(Idle(6, 100, 1s));
  Look(Busy(6, 100, 1000));
  EXPECT_EQ(Look(Idle(6, 1100, 500ms)), 0s);
}

TEST_F(SubscriptionProgressTest, ANewWorkerOfAnIdlePublisherIsCurrentAfterItsTrial) {
  for (int look = 1; look < 5; ++look) EXPECT_GT(Look(Idle(1, 100, look * 1s)), 1h);
  EXPECT_EQ(Look(Idle(1, 100, 5s)), 0s);
}

}  // namespace
}  // namespace pgdiode
