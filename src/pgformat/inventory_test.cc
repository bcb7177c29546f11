#include "pgformat/inventory.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(Inventory, SurvivesEncoding) {
  const Inventory inventory{.version = 150020,
                            .superuser = "o'\"dd",
                            .limits = {{"max_connections", 100}},
                            .machine = "x86_64",
                            .architecture = {{"max_data_alignment", 8}},
                            .collations = {{"icu", "de-DE", "153.120"}, {"libc", "C", ""}},
                            .extensions = {{"plpgsql", "1.0"}},
                            .preloaded_libraries = "timescaledb",
                            .settings = {{"TimeZone", "Asia/Tokyo"}},
                            .tablespaces = {{"cold", 16385}},
                            .unseen = {"database payroll"}};
  EXPECT_EQ(ParseInventory(EncodeInventory(inventory)).value(), inventory);
}

TEST(Inventory, LibrariesOfExtensionsArePreloadedOnceInThePlantsOrder) {
  const Inventory inventory{.extensions = {{"alpha", "1"}, {"plpgsql", "1"}, {"zeta", "1"}},
                            .possible_extensions = {"middle"},
                            .preloaded_libraries = R"(zeta, auto_explain,"$libdir/middle.so",alpha,zeta)"};
  EXPECT_EQ(inventory.LibrariesToPreload(), (std::vector<std::string>{"zeta", "middle", "alpha"}));
}

TEST(Inventory, UnknownKeysAreIgnored) {
  const auto parsed = ParseInventory(R"({"version":180006,"new":[1],"extensions":[{"name":"a","new":2}]})");
  EXPECT_EQ(parsed.value(), (Inventory{.version = 180006, .extensions = {{"a", ""}}}));
}

TEST(Inventory, NamesNeedNotBeUtf8) {
  EXPECT_EQ(ParseInventory(EncodeInventory({.superuser = "j\xF6rg"})).value().superuser, "j\uFFFDrg");
}

TEST(Inventory, SettingsKeepEveryByte) {
  const Inventory inventory{.settings = {{"app.site", "Malm\xF6"}, {"app.\xF6", "Malm\u00F6\n"}},
                            .restricted_settings = {{"anon.salt", "\xFF"}}};
  EXPECT_EQ(ParseInventory(EncodeInventory(inventory)).value(), inventory);
}

TEST(Inventory, MalformedTextIsRefused) {
  for (const char* text : {"", "{", "[]", "7", R"({"version":"15"})", R"({"collations":[3]})",
                           R"({"settings":{"a.b":"\u0000zz"}})"}) {
    EXPECT_FALSE(ParseInventory(text)) << text;
  }
  EXPECT_FALSE(ParseInventory("{\"limits\":" + std::string(200000, '[') + std::string(200000, ']') + "}"));
}

}  // namespace
}  // namespace pgdiode
