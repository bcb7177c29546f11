#include "standby/access/settings_choice.h"

#include <algorithm>
#include <array>

namespace pgdiode {
namespace {

// These are about the machine, its safety, its logs and its writes.
constexpr std::array kServerCategories = {
    "Autovacuum",     "Client Connection Defaults / Shared Library Preloading",
    "Connections",    "Developer Options",
    "Error Handling", "Lock Management",
    "Process Title",  "Replication",
    "Reporting",      "Resource Usage",
    "Statistics",     "Vacuuming",
    "Write-Ahead Log"};
// So are these, of the other categories. The last three are one transaction's.
constexpr std::array kServerSettings = {
    "default_table_access_method", "default_tablespace",    "dynamic_library_path",
    "extension_control_path",      "lc_messages",           "temp_tablespaces",
    "transaction_deferrable",      "transaction_isolation", "transaction_read_only"};

bool IsOurs(std::string_view name) {
  constexpr std::string_view kPrefix = "pgdiode.";
  return std::ranges::equal(name.substr(0, kPrefix.size()), kPrefix, {}, [](char c) { return c | 0x20; });
}

}  // namespace

bool IsWritableCustomName(std::string_view name) {
  const auto is_word = [](std::string_view word) {
    const auto is_digit = [](uint8_t c) { return c >= '0' && c <= '9'; };
    return !word.empty() && !is_digit(word[0]) && std::ranges::all_of(word, [&](uint8_t c) {
      return is_digit(c) || c == '_' || c >= 0x80 || ((c | 0x20) >= 'a' && (c | 0x20) <= 'z');
    });
  };
  const size_t dot = name.find('.');
  return dot != std::string_view::npos && is_word(name.substr(0, dot)) && is_word(name.substr(dot + 1));
}

bool IsServers(const std::string& name, const SettingKind& kind) {
  if (name == "application_name" || name == kClusterName) return false;  // Labels, which a policy may read.
  if (name.find('.') != std::string::npos) return kind.context == "postmaster" || kind.context == "internal";
  // A time limit changes no answer, and the plant's would cut audits short.
  return (kind.context != "user" && kind.context != "superuser") || name.ends_with("_timeout") ||
         std::ranges::count(kServerSettings, name) > 0 ||
         std::ranges::any_of(kServerCategories,
                             [&](const char* one) { return kind.category.starts_with(one); });
}

std::string ClusterName(const Inventory& inventory) {
  const auto found = inventory.settings.find(kClusterName);
  return found == inventory.settings.end() ? "" : found->second;
}

SettingsChoice ChooseSettings(const Inventory& inventory, const std::map<std::string, SettingKind>& known) {
  SettingsChoice choice{.objection = SettingsTrouble(inventory)};
  const auto object = [&](std::string message, const char* hint) {
    if (!choice.objection) choice.objection = Error{std::move(message), hint};
  };
  for (const auto& [name, value] : inventory.settings) {
    if (const auto kind = known.find(name); kind != known.end()) {
      if (!IsServers(name, kind->second)) choice.values[name] = value;
    } else if (IsWritableCustomName(name)) {
      if (!IsOurs(name)) choice.values[name] = value;
    } else if (name.find('.') != std::string::npos) {
      object(fmt::format("the plant sets {}, a name that postgresql.conf cannot hold", name),
             "on the plant, set it with ALTER DATABASE ... SET and not on the command line");
    } else if (inventory.changed_settings.contains(name)) {
      object(fmt::format("the plant sets {}, which this machine's PostgreSQL does not know", name),
             "install the plant's build and minor version of PostgreSQL");
    }
  }
  // Until its library has defined it, any reader could read it.
  for (const auto& [name, value] : inventory.restricted_settings) {
    const auto kind = known.find(name);
    if (kind != known.end() && IsWritableCustomName(name) && !IsServers(name, kind->second))
      choice.values[name] = value;
  }
  return choice;
}

}  // namespace pgdiode
