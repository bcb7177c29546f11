#include "primary/waiting_logins.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(WaitingLogins, FewFollowOneThatIsOverdueAndAllDoOnceItEnds) {
  WaitingLogins logins;
  const Instant start = Now();
  std::vector<WaitingLogins::Ticket> waiting;
  for (Instant now = start; now < start + 1h; now += 10s) {
    if (auto ticket = logins.Admit({"a"}, now, now + 10s)) waiting.push_back(std::move(ticket));
    EXPECT_TRUE(logins.Admit({"b"}, now, now + 10s));
  }
  EXPECT_EQ(waiting.size(), 4);
  waiting.clear();
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(waiting.emplace_back(logins.Admit({"a"}, start + 1h, start + 2h)));
}

}  // namespace
}  // namespace pgdiode
