// A configuration file's settings, each declared once. The parser, the manual's reference and the files that
// pgdiode writes all come from those declarations.
#pragma once

#include <map>
#include <variant>

#include "base/text/setting_types.h"
#include "base/text/toml_file.h"

namespace pgdiode {

struct SettingSpec {
  std::string key;
  std::variant<setting::Text, setting::Name, setting::Names, setting::File, setting::Address,
               setting::Addresses, setting::Words, setting::Flag, setting::Number, setting::Whole,
               setting::Choice, setting::Table>
      type;
  // A flag, a list or a table has no default value but false or empty.
  std::variant<setting::Required, setting::Unset, double, std::string> fallback;
  std::string help;  // One line of Markdown.
};
using SettingList = std::vector<SettingSpec>;

SettingList operator+(SettingList first, const SettingList& second);
// The Markdown table for the manual.
std::string SettingsReference(const SettingList& settings);

// The values that a file gives to some settings. Asking for a key that is not declared, or as another type,
// is a bug. A getter yields the default if the key was not given, or else zero or nothing.
class ConfigValues {
 public:
  using Value =
      std::variant<std::string, double, bool, std::vector<std::string>, std::map<std::string, std::string>>;

  // `settings` must outlive it.
  explicit ConfigValues(const SettingList& settings) : settings_(&settings) {}
  // Reads and checks each key after `prefix`, such as "link2.". Problems are noted in `file`.
  static ConfigValues Read(TomlFile& file, const SettingList& settings, const std::string& prefix = "");
  // The same for the keys under [table]. A key that is missing is reported at the table's line.
  static ConfigValues ReadTable(TomlFile& file, const SettingList& settings, const std::string& table);
  // As Read(), for one of several tables that are to be merged, so no key is required.
  static ConfigValues ReadPart(TomlFile& file, const SettingList& settings, const std::string& prefix);

  bool Has(const std::string& key) const;
  std::string Text(const std::string& key) const;  // Also of a choice.
  Path File(const std::string& key) const { return Text(key); }
  double Number(const std::string& key) const;
  uint64_t Whole(const std::string& key) const { return static_cast<uint64_t>(Number(key)); }
  bool Flag(const std::string& key) const;
  Endpoint Address(const std::string& key) const { return OptionalAddress(key).value_or(Endpoint{}); }
  std::optional<Endpoint> OptionalAddress(const std::string& key) const;
  std::vector<Endpoint> Addresses(const std::string& key) const;
  std::vector<std::string> Words(const std::string& key) const;
  std::map<std::string, std::string> Table(const std::string& key) const;

  const std::map<std::string, Value>& given() const { return given_; }
  // Replaces the value, except that a table keeps its other entries.
  void Set(const std::string& key, Value value);
  void Unset(const std::string& key) { given_.erase(key); }
  // A file that reads as these values, and its line for one key that was given.
  std::string Toml() const;
  std::string TomlLine(const std::string& key) const;

 private:
  const SettingSpec& Spec(const std::string& key) const;
  template <typename T>
  T Get(const std::string& key) const;

  const SettingList* settings_;
  std::map<std::string, Value> given_;
};

// `text` as a TOML string.
std::string TomlString(const std::string& text);

}  // namespace pgdiode
