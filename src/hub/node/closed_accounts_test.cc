#include "hub/node/closed_accounts.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pgdiode {
namespace {

bool Closes(const std::string& name, const std::string& value) {
  constexpr time_t kStartOf2020 = 1'577'836'800;
  return std::ranges::any_of(ClosingAttributes(), [&](const ClosingAttribute& attribute) {
    return attribute.name == name && attribute.closes(value, kStartOf2020);
  });
}

TEST(ClosedAccounts, FlagsDisableAnAccount) {
  EXPECT_TRUE(Closes("userAccountControl", "514"));
  EXPECT_FALSE(Closes("userAccountControl", "66048"));
  EXPECT_TRUE(Closes("nsAccountLock", "TRUE"));
  EXPECT_FALSE(Closes("nsAccountLock", "false"));
  EXPECT_TRUE(Closes("pwdAccountLockedTime", "000001010000Z"));
  EXPECT_FALSE(Closes("pwdAccountLockedTime", "20191231235959Z"));
}

TEST(ClosedAccounts, OnlyAPassedDateEndsAnAccount) {
  EXPECT_TRUE(Closes("accountExpires", "132223103990000000"));
  for (const char* value : {"132223104010000000", "0", "9223372036854775807", ""})
    EXPECT_FALSE(Closes("accountExpires", value)) << value;
  for (const char* name : {"pwdEndTime", "krbPrincipalExpiration"}) {
    EXPECT_TRUE(Closes(name, "20191231235959Z"));
    EXPECT_TRUE(Closes(name, "20200101003000+0100"));
    EXPECT_FALSE(Closes(name, "20200101000001Z"));
    EXPECT_FALSE(Closes(name, "never"));
  }
}

}  // namespace
}  // namespace pgdiode
