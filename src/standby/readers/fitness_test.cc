#include "standby/readers/fitness.h"

#include <gmock/gmock.h>
#include <gnu/libc-version.h>

namespace pgdiode {
namespace {

std::string Objection(const Inventory::Collation& collation) {
  return ObjectionOfSystem({.version = 150020, .collations = {collation}}, 15, CLibrary())
      .value_or(Error{})
      .message;
}

TEST(FitnessTest, ALocaleWhoseOrderThePlantCannotTellIsRefused) {
  EXPECT_THAT(Objection({"libc", "en_US.UTF-8", ""}), testing::HasSubstr("cannot tell how it sorts"));
}

TEST(FitnessTest, ALocaleThatIsNotInstalledIsRefused) {
  EXPECT_THAT(Objection({"libc", "xx_YY", gnu_get_libc_version()}),
              testing::HasSubstr("which this machine lacks"));
}

TEST(FitnessTest, LocalesThatSortByBytesNeedNoVersion) {
  for (const char* locale : {"C", "POSIX", "C.UTF-8"})
    EXPECT_EQ(Objection({"libc", locale, ""}), "") << locale;
}

TEST(FitnessTest, OnlyAnOlderMinorReleaseIsWarnedOf) {
  const Inventory plant{.version = 170010};
  EXPECT_EQ(WarningOfOlderRelease(plant, 170002).value_or(Error{}).message,
            "the plant runs PostgreSQL 17.10, and this mirror the older 17.2");
  for (const int version : {170010, 170011, 160014, 0}) EXPECT_FALSE(WarningOfOlderRelease(plant, version));
}

}  // namespace
}  // namespace pgdiode
