#include "primary/plain_logins.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(PlainLogins, ATicketIsLookedForAgainEachMinuteAndAfterAFailure) {
  PlainLogins logins;
  const Instant start = Now();
  int searches = 0;
  for (Instant now = start; now < start + 10min; now += 1s) {
    searches += !logins.Recent("a", now);
    logins.Note("a", true, now);
    EXPECT_FALSE(logins.Recent("b", now));
  }
  EXPECT_EQ(searches, 10);
  logins.Note("b", true, start);
  logins.Note("b", false, start);
  EXPECT_FALSE(logins.Recent("b", start));
}

}  // namespace
}  // namespace pgdiode
