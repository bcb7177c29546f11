#include "standby/readers/turns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace pgdiode {
namespace {

// The plant writes one byte in each step, all of it locks. Replay is three times as fast.
class TurnsTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 10ms;
  struct Reader {
    Duration shortest;
    Duration longest;
    Instant began;
    Instant ends;
  };

  void Run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      std::optional<Duration> oldest;
      for (Reader& reader : readers_) {
        if (now_ >= reader.ends && !turns_.newcomers_wait()) {
          if (reader.ends != Instant()) longest_wait_ = std::max(longest_wait_, now_ - reader.ends);
          reader.began = now_;
          reader.ends = now_ + reader.shortest + (reader.longest - reader.shortest) * (random_() % 101) / 100;
        }
        if (now_ < reader.ends) oldest = std::max<std::optional<Duration>>(oldest, now_ - reader.began);
      }
      ++written_;
      if (turns_.locks_may_pass() && !oldest) replayed_ = std::min(written_, replayed_ + 3);
      turns_.Observe({replayed_, written_, replayed_ < written_, false, false, oldest}, now_);
      longest_lag_ = std::max<Duration>(longest_lag_, kStep * (written_ - replayed_));
    }
  }

  Turns turns_;
  std::vector<Reader> readers_;
  std::mt19937 random_{1};
  Instant now_ = Instant() + 1h;
  Lsn written_ = 0;
  Lsn replayed_ = 0;
  Duration longest_wait_{};
  Duration longest_lag_{};
};

TEST_F(TurnsTest, ReplayKeepsUpWhenNobodyReads) {
  Run(1min);
  EXPECT_LT(longest_lag_, 100ms);
}

TEST_F(TurnsTest, ShortQueriesAndReplayHardlyDelayEachOther) {
  readers_.assign(20, {10ms, 50ms});
  Run(10min);
  EXPECT_LT(longest_lag_, 500ms);
  EXPECT_LT(longest_wait_, 300ms);
}

TEST_F(TurnsTest, OneLongAuditCostsTheOthersOneShortWait) {
  readers_ = {{1h, 1h}, {10ms, 50ms}};
  Run(59min);
  EXPECT_LT(longest_wait_, 300ms);
}

TEST_F(TurnsTest, ReportsThatAlwaysOverlapDoNotStarveReplay) {
  readers_.assign(20, {2s, 10s});
  Run(2h);
  EXPECT_LT(longest_lag_, 2min);
  EXPECT_LT(longest_wait_, 70s);
}

TEST_F(TurnsTest, ATransactionThatWaitsForANewcomerDoesNotLengthenTurnsWithoutEnd) {
  Instant began = now_;
  Instant waiting_since = now_;
  for (const Instant end = now_ + 10min; now_ < end; now_ += kStep) {
    if (!turns_.newcomers_wait()) {
      waiting_since = now_;
      if (now_ - began >= 300ms) began = now_;
    }
    turns_.Observe({0, 1, true, false, false, now_ - began}, now_);
    ASSERT_LT(now_ - waiting_since, 5s);
  }
}

// Each job has new sessions, so none is held back as a straggler.
TEST_F(TurnsTest, NorIfTheNewcomerIsSlow) {
  for (const Duration query : {100ms, 1000ms, 7000ms}) {
    turns_ = {};
    Instant began = now_;
    Instant waiting_since = now_;
    Duration worked{};
    for (const Instant end = now_ + 1h; now_ < end; now_ += kStep) {
      if (!turns_.newcomers_wait()) {
        waiting_since = now_;
        if ((worked += kStep) > query) began = now_, worked = 0s;
      }
      turns_.Observe({0, 1, true, false, false, now_ - began}, now_);
      ASSERT_LT(now_ - waiting_since, 4 * query + Turns::kShortest);
    }
  }
}

// As in a procedure that commits.
TEST_F(TurnsTest, NorDoTransactionsThatPassEveryTurn) {
  Instant began = now_;
  Instant waiting_since = now_;
  for (const Instant end = now_ + 10min; now_ < end; now_ += kStep) {
    if (!turns_.newcomers_wait()) waiting_since = now_;
    if (now_ - began >= 100ms) began = now_;
    turns_.Observe({0, 1, true, false, false, now_ - began}, now_);
    ASSERT_LT(now_ - waiting_since, 2 * Turns::kShortest);
  }
}

TEST_F(TurnsTest, ReportsOfAnyOneLengthAreWaitedOut) {
  for (Duration length = 300ms; length < 20s; length += 170ms) {
    readers_.clear();
    for (int n = 1; n <= 10; ++n) readers_.push_back({length, length + 20ms, now_, now_ + n * length / 10});
    longest_lag_ = {};
    replayed_ = written_;
    Run(100 * length);
    ASSERT_LT(longest_lag_, 30 * length) << length / 1ms;
  }
}

TEST_F(TurnsTest, NorDoAuditsOfAnHour) {
  readers_.assign(3, {30min, 1h});
  Run(48h);
  EXPECT_LT(longest_lag_, 12h);
}

TEST_F(TurnsTest, NewcomersWaitUntilACommitThatHasPassedIsReplayed) {
  turns_.Observe({.at_hand = 1, .held_up = true}, now_);
  ASSERT_TRUE(turns_.locks_may_pass());
  for (const Instant end = now_ + Turns::kLongestSettling; now_ < end; now_ += kStep) {
    turns_.Observe({.at_hand = 1, .locking = true, .committing = true}, now_);
    ASSERT_TRUE(turns_.newcomers_wait());
  }
  EXPECT_FALSE(turns_.locks_may_pass() ||
               turns_.finishing());  // Or one commit could follow another for ever.
  turns_.Observe({.replayed = 1, .at_hand = 2, .locking = true}, now_);
  EXPECT_FALSE(turns_.newcomers_wait());
}

TEST_F(TurnsTest, ButNotForEver) {
  turns_.Observe({.at_hand = 1, .held_up = true}, now_);
  for (const Instant end = now_ + 2 * Turns::kLongestSettling; now_ < end; now_ += kStep)
    turns_.Observe({.at_hand = 1, .locking = true, .committing = true}, now_);
  EXPECT_FALSE(turns_.newcomers_wait());
}

}  // namespace
}  // namespace pgdiode
