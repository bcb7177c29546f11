#include "postgres/standby/readers/adopter.h"

#include <spdlog/spdlog.h>

#include "postgres/standby/readers/settings_choice.h"

namespace pgdiode {
namespace {

// A reload passes over a bad value, and this tries each again. Each database may have its own text search
// configuration of a name.
constexpr const char* kRejected = R"(
    SELECT name FROM pg_show_all_file_settings() WHERE error IS NOT NULL AND sourcefile LIKE '%/plant.conf'
        AND name <> 'default_text_search_config')";

}  // namespace

Adopter::Adopter(const DataDirectory& directory, std::function<Result<>(Connection&)> reload)
    : directory_(directory), reload_(std::move(reload)) {}

Result<> Adopter::Adopt(const Inventory& inventory, Connection& session) {
  std::map<std::string, SettingKind> known;
  for (const Row& row : TRY(session.Query("SELECT name, context, category FROM pg_settings")))
    known[row.at(0)] = {row.at(1), row.at(2)};
  const SettingsChoice choice = ChooseSettings(inventory, known);
  if (choice.objection || choice.values == adopted_) {
    objection_ = choice.objection;
    return {};
  }

  if (TRY(session.QueryValue("SELECT current_setting($1)", {kClusterName})) != ClusterName(inventory)) {
    leftover_ = kClusterName;
    return {};
  }
  for (const std::string& name : custom_) {
    if (!choice.values.contains(name)) leftover_ = name;
  }
  for (const auto& [name, value] : choice.values) {
    if (!known.contains(name)) custom_.insert(name);
  }
  adopted_.reset();
  TRY(directory_.WritePlantSettings(choice.values));
  std::optional<Error> objection;
  SettingValues taken = choice.values;
  for (const Row& row : TRY(session.Query(kRejected))) {
    const std::string& name = row.at(0);
    taken.erase(name);
    // An older release of an extension, which behaves as the plant's does by default.
    if (!known.contains(name) && !inventory.changed_settings.contains(name)) continue;
    const auto open = inventory.settings.find(name);
    objection =
        Error{fmt::format("the plant sets {} to {}, which this machine lacks or refuses", name,
                          open == inventory.settings.end() ? "a restricted value" : '"' + open->second + '"'),
              "install that locale or time zone (on Debian: apt install locales-all tzdata), or the plant's "
              "release of "
              "PostgreSQL or the extension"};
  }
  if (taken != choice.values) TRY(directory_.WritePlantSettings(taken));
  if (objection) objection_ = objection;  // It stands if the reload fails.
  TRY(reload_(session));
  objection_ = objection;
  if (objection) return {};
  adopted_ = choice.values;
  spdlog::info("the standby has adopted {} of the plant's settings", taken.size());
  return {};
}

}  // namespace pgdiode
