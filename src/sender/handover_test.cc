#include "sender/handover.h"

#include <gtest/gtest.h>

#include "primary/timeline_history.h"

namespace pgdiode {
namespace {

TEST(HandoverTest, CountsOnlyOnTheTimelineThatTheRestoreBegan) {
  const Handover handover{.log = {7, 900, {1, 900, {{1}, {2}}, {.here = true}}, 5, 100}, .copy = 6};
  const std::string history = "1\t0/400\tno recovery target specified\n" + handover.Comment();
  EXPECT_EQ(ParseTimelineHistory(2, history).value().size(), 2);
  Ledger ledger;
  Handover::In(history).value().ApplyTo(ledger);
  EXPECT_EQ(ledger.log.value().furthest, handover.log.furthest);
  EXPECT_EQ(ledger.log.value().sent, 900);
  EXPECT_FALSE(ledger.copy_owed);

  EXPECT_FALSE(Handover::In(history + "\n2\t0/800\tno recovery target specified\n"));
  EXPECT_FALSE(Handover::In(history.substr(0, 80) + "\n"));
}

}  // namespace
}  // namespace pgdiode
