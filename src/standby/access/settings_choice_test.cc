#include "standby/access/settings_choice.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;

TEST(SettingsChoice, ASettingThatWeHaveNeverHeardOfIsTaken) {
  const SettingsChoice choice = ChooseSettings({.settings = {{"novelty", "on"}, {"app.tenant", "north"}}},
                                               {{"novelty", {"superuser", "Novelties"}}});
  EXPECT_THAT(choice.values, ElementsAre(Key("app.tenant"), Key("novelty")));
  EXPECT_FALSE(choice.objection);
}

TEST(SettingsChoice, ThoseThatRunAServerAreLeftOut) {
  const std::map<std::string, SettingKind> known = {
      {"archive_command", {"sighup", "Novelties"}},
      {"cron.database_name", {"postmaster", "Customized Options"}},
      {"dynamic_library_path", {"superuser", "Client Connection Defaults / Other Defaults"}},
      {"local_preload_libraries", {"user", "Client Connection Defaults / Shared Library Preloading"}},
      {"statement_timeout", {"user", "Client Connection Defaults / Statement Behavior"}},
      {"temp_file_limit", {"superuser", "Resource Usage / Disk"}},
      {"zero_damaged_pages", {"superuser", "Developer Options"}}};
  Inventory inventory{.settings = {{"PgDiode.state", "live"}, {"include", "/etc/passwd"}}};
  for (const auto& [name, kind] : known) inventory.settings[name] = "1";
  const SettingsChoice choice = ChooseSettings(inventory, known);
  EXPECT_THAT(choice.values, IsEmpty());
  EXPECT_FALSE(choice.objection);
}

TEST(SettingsChoice, OneThatThisServerLacksIsAnObjectionOnlyIfThePlantChangedIt) {
  Inventory inventory{.settings = {{"novelty", "on"}}};
  EXPECT_FALSE(ChooseSettings(inventory, {}).objection);
  inventory.changed_settings = {"novelty"};
  EXPECT_THAT(ChooseSettings(inventory, {}).objection.value().message, HasSubstr("novelty"));
}

TEST(SettingsChoice, ANameThatTheFileCannotHoldIsAnObjection) {
  for (const char* name : {"a.b.c", "a.b$", "a.1", "a.", "a.b = 1\ninclude"}) {
    const SettingsChoice choice = ChooseSettings({.settings = {{name, "1"}}}, {});
    EXPECT_THAT(choice.values, IsEmpty());
    EXPECT_THAT(choice.objection.value().message, HasSubstr(name));
  }
}

TEST(SettingsChoice, ARestrictedOneIsTakenOnlyWhereItsLibraryGuardsIt) {
  const Inventory inventory{.restricted_settings = {{"anon.salt", "secret"}}};
  EXPECT_THAT(ChooseSettings(inventory, {}).values, IsEmpty());
  EXPECT_THAT(ChooseSettings(inventory, {{"anon.salt", {"superuser", "Customized Options"}}}).values,
              ElementsAre(Pair("anon.salt", "secret")));
}

}  // namespace
}  // namespace pgdiode
