#include "base/text/settings.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

const SettingList& Sample() {
  static const SettingList settings = {
      {"name", setting::Text{}, setting::Required{}, "Its name"},
      {"a.file", setting::File{}, setting::Unset{}, "A file"},
      {"a.size", setting::Number{0.001, 1e6}, 2.0, "A size"},
      {"peers", setting::Addresses{}, setting::Unset{}, "The others"},
      {"words", setting::Words{}, setting::Unset{}, "Some words"},
      {"on", setting::Flag{}, setting::Unset{"`false`"}, "Whether it is on"},
      {"more", setting::Table{}, setting::Unset{}, "Anything"},
  };
  return settings;
}

Result<ConfigValues> Read(const std::string& text) {
  TomlFile file = TRY(TomlFile::Parse(text, "/etc/c.toml"));
  ConfigValues values = ConfigValues::Read(file, Sample());
  TRY(file.Finish());
  return values;
}

TEST(SettingsTest, WhatIsWrittenReadsAsTheSameValues) {
  const ConfigValues values = Read(R"(name = "a\"\nb = '\\ \u007f é"
      a = {file = "f", size = 0.001}
      peers = "[::1]:5"
      words = ["x", "y z"]
      on = true
      more = {"p.q" = 1, r.s = "t", u = false, v = 0.5})")
                                  .value();
  EXPECT_EQ(values.File("a.file"), "/etc/f");
  EXPECT_EQ(values.Table("more"),
            (std::map<std::string, std::string>{{"p.q", "1"}, {"r.s", "t"}, {"u", "false"}, {"v", "0.5"}}));
  EXPECT_EQ(Read(values.Toml()).value().given(), values.given());
}

TEST(SettingsTest, AValueOfTheWrongTypeIsNamedWithItsLine) {
  for (const auto& [line, problem] :
       std::map<std::string, std::string>{{"on = 1", "on must be true or false, with no quotes, not 1"},
                                          {"words = [1]", "words[0] must be text in double quotes, not 1"},
                                          {"more = 1", "more must be a table"},
                                          {"more.x = []", "more.x must be text, a number, true or false"},
                                          {"more = {'x.y' = 1, x.y = 2}", "more.x.y is given twice"}}) {
    EXPECT_EQ(Read("name = 'n'\n" + line).error().message, "/etc/c.toml, line 2: " + problem);
  }
}

TEST(SettingsTest, TheReferenceHasTheDefaultAndTheRange) {
  EXPECT_EQ(Read("name = 'n'")->Number("a.size"), 2);
  EXPECT_THAT(SettingsReference(Sample()),
              testing::HasSubstr("| `a.size` | 2 | 0.001 to 1,000,000 | A size |\n"));
}

}  // namespace
}  // namespace pgdiode
