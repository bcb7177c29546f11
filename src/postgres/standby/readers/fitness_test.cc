#include "postgres/standby/readers/fitness.h"

#include <gmock/gmock.h>
#include <gnu/libc-version.h>

namespace pgdiode {
namespace {

std::string Objection(const Inventory::Collation& collation) {
  return ObjectionOfSystem({.version = 150020, .collations = {collation}}, 15).value_or(Error{}).message;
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

}  // namespace
}  // namespace pgdiode
