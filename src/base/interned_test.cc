#include "base/interned.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(InternedTest, EqualValuesAreKeptOnceAndOnlyWhileSomebodyHoldsThem) {
  auto first = Interned(std::string("Europe/Oslo"));
  EXPECT_EQ(Interned(std::string("Europe/Oslo")), first);
  EXPECT_EQ(*Interned(std::string("Europe/Rome")), "Europe/Rome");
  EXPECT_EQ(*first, "Europe/Oslo");
  const std::weak_ptr<const std::string> watched = std::exchange(first, nullptr);
  EXPECT_TRUE(watched.expired());
}

}  // namespace
}  // namespace pgdiode
