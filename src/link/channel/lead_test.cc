#include "link/channel/lead.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using enum Lead::Role;

// Receiver 0 has led run 1 for a second, and all are 80 ms away.
class LeadTest : public testing::Test {
 protected:
  LeadTest() {
    EXPECT_EQ(Choose(0, false), kLead);
    now += 1s;
  }

  Lead::Role Choose(size_t receiver, bool overdue = true) {
    return lead.Choose(receiver, 1, overdue, 80ms, now);
  }
  void Deliver(const Lead::Arrival& arrival) {
    lead.NoteArrival(0, 1, arrival, now);
    lead.NoteStored(0, 1);
  }
  // Receiver 1 fetches from 1000 to 2000 in 100 ms, while the leader gets as far as `reached`.
  void Race(uint64_t reached) {
    ASSERT_EQ(Choose(1), kTry);
    now += 100ms;
    Deliver({.end = reached, .backlog = true});
    lead.NoteTrial(1, 1, 1000, 2000, now - 100ms, now);
  }

  Lead lead;
  Instant now = kStart;
};

TEST_F(LeadTest, OneReceiverTakesOverFromALeaderThatIsLate) {
  EXPECT_EQ(Choose(1, false), kWatch);
  EXPECT_EQ(Choose(1), kLead);
  EXPECT_EQ(Choose(2), kWatch);
  EXPECT_EQ(Choose(0, false), kWatch);
  now += 200ms;
  EXPECT_EQ(Choose(2), kLead);
}

TEST_F(LeadTest, TheOldLeaderStaysIfItsBacklogComesFirst) {
  EXPECT_EQ(Choose(1), kLead);
  Deliver({.end = 1000});
  EXPECT_TRUE(lead.Leads(1, 1));
  Deliver({.end = 2000, .backlog = true});
  EXPECT_TRUE(lead.Leads(0, 1));
}

TEST_F(LeadTest, EachRunHasItsOwnLeaderAndOneThatResignsIsReplacedAtOnce) {
  EXPECT_EQ(lead.Choose(1, 2, false, 80ms, now), kLead);
  lead.Resign(1, 1);
  EXPECT_TRUE(lead.Leads(0, 1));
  lead.Resign(0, 1);
  EXPECT_EQ(Choose(2, false), kLead);
}

TEST_F(LeadTest, ASlowDiskIsNotTheLeadersFault) {
  lead.NoteArrival(0, 1, {.end = 1000}, now);
  now += 10s;
  EXPECT_EQ(Choose(1), kWatch);
}

TEST_F(LeadTest, AFullLineGetsAShortTrialNowAndThenButNoSecondStream) {
  Deliver({.end = 1000, .queued = 300ms});
  Race(1900);
  for (int i = 0; i < 19; ++i) {
    now += 100ms;
    Deliver({.end = 3000, .queued = 300ms});
    EXPECT_EQ(Choose(1 + i % 2), kWatch);
  }
  now += 100ms;
  EXPECT_EQ(Choose(2), kTry);
}

TEST_F(LeadTest, ALeaderThatTricklesLosesATrial) {
  Deliver({.end = 1000, .backlog = true});
  Race(1100);
  EXPECT_TRUE(lead.Leads(1, 1));
}

TEST_F(LeadTest, ALeaderThatFreezesInABacklogIsTriedWithoutThePause) {
  Deliver({.end = 1000, .backlog = true});
  Race(1900);
  now += 250ms;
  EXPECT_EQ(Choose(2), kTry);
}

TEST_F(LeadTest, AChallengerThatStalledHoldsBackNoOther) {
  Deliver({.end = 1000, .backlog = true});
  ASSERT_EQ(Choose(1), kTry);
  now += 4s;
  Deliver({.end = 9000, .backlog = true});
  lead.NoteTrial(1, 1, 1000, 2000, now - 4s, now);
  now += 250ms;
  EXPECT_EQ(Choose(2), kTry);
}

}  // namespace
}  // namespace pgdiode
