#include "base/text/settings.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text/visible_name.h"

namespace pgdiode {
namespace {

using Value = ConfigValues::Value;
using TextTable = std::map<std::string, std::string>;

// Reads one key as its type. If it is missing, that is noted as a problem.
struct Reader {
  TomlFile& file;
  std::string key;
  bool required;

  Value operator()(setting::Text /*type*/) const { return required ? file.Text(key) : file.Text(key, ""); }
  Value operator()(setting::Name /*type*/) const {
    return VisibleName(std::get<std::string>((*this)(setting::Text())));
  }
  Value operator()(setting::Names /*type*/) const {
    std::vector<std::string> names = file.Words(key);
    std::ranges::transform(names, names.begin(), VisibleName);
    return names;
  }
  Value operator()(setting::File /*type*/) const {
    return !required && file.Text(key, "").empty() ? std::string() : file.FilePath(key).string();
  }
  Value operator()(setting::Address /*type*/) const { return file.Address(key).Text(); }
  Value operator()(setting::Addresses /*type*/) const {
    std::vector<std::string> texts;
    for (const Endpoint& address : file.Addresses(key, required ? 1 : 0)) texts.push_back(address.Text());
    return texts;
  }
  Value operator()(setting::Words /*type*/) const { return file.Words(key); }
  Value operator()(setting::Flag /*type*/) const { return file.Flag(key); }
  Value operator()(setting::Number type) const { return file.Number(key, type.least, type.most); }
  Value operator()(setting::Whole type) const {
    return static_cast<double>(file.Whole(key, type.least, type.most));
  }
  Value operator()(const setting::Choice& type) const { return file.Choice(key, type.choices); }
  Value operator()(setting::Table /*type*/) const { return file.Table(key); }
};

struct Writer {
  std::string operator()(const std::string& text) const { return TomlString(text); }
  std::string operator()(double number) const { return fmt::format("{}", number); }
  std::string operator()(bool flag) const { return flag ? "true" : "false"; }
  std::string operator()(std::vector<std::string> words) const {
    for (std::string& word : words) word = TomlString(word);
    return fmt::format("[{}]", fmt::join(words, ", "));
  }
  std::string operator()(const TextTable& table) const {
    std::vector<std::string> entries;
    for (const auto& [name, text] : table) entries.push_back(TomlString(name) + " = " + TomlString(text));
    return fmt::format("{{{}}}", fmt::join(entries, ", "));
  }
};

// With commas between the thousands.
std::string Grouped(double number) {
  std::string text = fmt::format("{}", number);
  for (size_t end = std::min(text.find_first_of(".e"), text.size()); end > 3; end -= 3)
    text.insert(end - 3, 1, ',');
  return text;
}

struct Range {
  std::string operator()(setting::Text /*type*/) const { return "text"; }
  std::string operator()(setting::Name /*type*/) const { return "text"; }
  std::string operator()(setting::Names /*type*/) const { return "a list"; }
  std::string operator()(setting::File /*type*/) const { return "a path"; }
  std::string operator()(setting::Address /*type*/) const { return "an address"; }
  std::string operator()(setting::Addresses /*type*/) const { return "addresses"; }
  std::string operator()(setting::Words /*type*/) const { return "a list"; }
  std::string operator()(setting::Flag /*type*/) const { return "`true` or `false`"; }
  std::string operator()(setting::Table /*type*/) const { return "a table"; }
  std::string operator()(setting::Number type) const {
    return Grouped(type.least) + " to " + Grouped(type.most);
  }
  std::string operator()(setting::Whole type) const {
    return (*this)(setting::Number{type.least, type.most});
  }
  std::string operator()(const setting::Choice& type) const {
    return fmt::format("`\"{}\"`", fmt::join(type.choices, "\"` or `\""));
  }
};

struct Default {
  std::string operator()(setting::Required /*fallback*/) const { return "required"; }
  std::string operator()(const setting::Unset& unset) const { return unset.shown; }
  std::string operator()(double number) const { return Writer()(number); }
  std::string operator()(const std::string& text) const { return fmt::format("`{}`", TomlString(text)); }
};

ConfigValues ReadValues(TomlFile& file, const SettingList& settings, const std::string& prefix, bool whole) {
  ConfigValues values(settings);
  for (const SettingSpec& spec : settings) {
    const Reader reader{file, prefix + spec.key, std::holds_alternative<setting::Required>(spec.fallback)};
    if (file.Has(reader.key) || (whole && reader.required))
      values.Set(spec.key, std::visit(reader, spec.type));
  }
  return values;
}

}  // namespace

SettingList operator+(SettingList first, const SettingList& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string SettingsReference(const SettingList& settings) {
  std::string table = "| Key | Default | Takes | Meaning |\n|---|---|---|---|\n";
  for (const SettingSpec& spec : settings) {
    table += fmt::format("| `{}` | {} | {} | {} |\n", spec.key, std::visit(Default(), spec.fallback),
                         std::visit(Range(), spec.type), spec.help);
  }
  return table;
}

std::string TomlString(const std::string& text) {
  std::string quoted = "\"";
  for (const char c : text) {
    if (c == '"' || c == '\\') quoted += '\\';
    const auto byte = static_cast<uint8_t>(c);
    quoted += byte < ' ' || byte == 0x7F ? fmt::format("\\u{:04x}", byte) : std::string(1, c);
  }
  return quoted + '"';
}

ConfigValues ConfigValues::Read(TomlFile& file, const SettingList& settings, const std::string& prefix) {
  return ReadValues(file, settings, prefix, true);
}

ConfigValues ConfigValues::ReadTable(TomlFile& file, const SettingList& settings, const std::string& table) {
  file.Names(table);  // It complains of anything but a table.
  for (const SettingSpec& spec : settings) {
    if (std::holds_alternative<setting::Required>(spec.fallback) && !file.Has(table + "." + spec.key))
      file.ComplainOfTable(table, "needs " + spec.key);
  }
  return Read(file, settings, table + ".");
}

ConfigValues ConfigValues::ReadPart(TomlFile& file, const SettingList& settings, const std::string& prefix) {
  return ReadValues(file, settings, prefix, false);
}

const SettingSpec& ConfigValues::Spec(const std::string& key) const {
  const auto spec = std::ranges::find(*settings_, key, &SettingSpec::key);
  CHECK(spec != settings_->end());
  return *spec;
}

template <typename T>
T ConfigValues::Get(const std::string& key) const {
  if (Has(key)) return std::get<T>(given_.at(key));
  if constexpr (std::is_same_v<T, double> || std::is_same_v<T, std::string>) {
    if (const T* fallback = std::get_if<T>(&Spec(key).fallback)) return *fallback;
  }
  return T();
}

bool ConfigValues::Has(const std::string& key) const { return given_.contains(Spec(key).key); }
std::string ConfigValues::Text(const std::string& key) const { return Get<std::string>(key); }
double ConfigValues::Number(const std::string& key) const { return Get<double>(key); }
bool ConfigValues::Flag(const std::string& key) const { return Get<bool>(key); }
TextTable ConfigValues::Table(const std::string& key) const { return Get<TextTable>(key); }

std::vector<std::string> ConfigValues::Words(const std::string& key) const {
  return Get<std::vector<std::string>>(key);
}

std::optional<Endpoint> ConfigValues::OptionalAddress(const std::string& key) const {
  const std::string text = Text(key);
  if (text.empty()) return std::nullopt;
  return Endpoint::Parse(text).value_or(Endpoint{});
}

std::vector<Endpoint> ConfigValues::Addresses(const std::string& key) const {
  std::vector<Endpoint> addresses;
  for (const std::string& text : Words(key)) addresses.push_back(Endpoint::Parse(text).value_or(Endpoint{}));
  return addresses;
}

void ConfigValues::Set(const std::string& key, Value value) {
  if (auto* table = std::get_if<TextTable>(&value)) table->merge(Table(key));
  given_.insert_or_assign(Spec(key).key, std::move(value));
}

std::string ConfigValues::Toml() const {
  std::string text;
  for (const auto& entry : given_) text += TomlLine(entry.first) + "\n";
  return text;
}

std::string ConfigValues::TomlLine(const std::string& key) const {
  return fmt::format("{} = {}", key, std::visit(Writer(), given_.at(key)));
}

}  // namespace pgdiode
