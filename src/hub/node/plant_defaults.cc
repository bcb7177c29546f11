#include "hub/node/plant_defaults.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "hub/fdw/followed_settings.h"
#include "standby/process/conf_files.h"

namespace pgdiode {
namespace {

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

// Each character that the files have, once, as a bytea.
std::string CharactersIn(const std::vector<SqlFile>& files) {
  using boost::locale::conv::utf_to_utf;
  std::set<char32_t> found;
  for (const SqlFile& file : files) {
    if (IsAscii(file.text)) continue;
    for (const char32_t character : utf_to_utf<char32_t>(file.text)) {
      if (character >= 0x80) found.insert(character);
    }
  }
  const std::string text = utf_to_utf<char>(std::u32string(found.begin(), found.end()));
  return fmt::format("\\x{:02x}", fmt::join(AsBytes(text), ""));
}

}  // namespace

bool IsChosen(const HubConfig& config, const std::string& name) {
  return (name == "TimeZone" && !config.timezone.empty()) ||
         std::ranges::any_of(config.settings,
                             [&](const auto& own) { return boost::iequals(own.first, name); });
}

bool NamesNeedUtf8(const HubConfig& config, const Declarations& declared) {
  const Json names = Json::array({config.database, declared.roles, declared.mappings, declared.servers});
  return !IsAscii(names.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

Result<PlantDefaults> PlantDefaults::Read(const HubConfig& config, bool needs_utf8, const Query& query) {
  PlantDefaults defaults{.initdb_arguments = {}};
  if (config.locale.empty()) {
    for (const Row& row : TRY(query("SELECT pgdiode.wanted_initdb_arguments($1, $2)",
                                    {needs_utf8 ? "t" : "f", CharactersIn(config.sql_files)})))
      defaults.initdb_arguments.push_back(row[0]);
  }
  std::vector<std::string> unchosen;
  for (const Row& row : TRY(query("SELECT name, value, fault FROM pgdiode.plant_settings ORDER BY 1", {}))) {
    const std::string& name = row[0];
    const std::string& fault = row[2];
    if (IsChosen(config, name)) continue;
    if (fault.empty()) {
      defaults.settings += fmt::format("{} = {}\n", name, QuoteForConf(row[1]));
    } else if (std::ranges::count(hub::kGuardedSettings, name) == 0) {
      defaults.warnings.push_back(
          fmt::format("the hub has its own {}, since {}: choose it in postgres.settings", name, fault));
    } else {
      unchosen.push_back(name);
      defaults.warnings.push_back(
          fmt::format("queries that depend on {} fail, since {}: choose it in {}", name, fault,
                      name == "TimeZone" ? "postgres.timezone" : "postgres.settings"));
    }
  }
  defaults.settings += fmt::format("pgdiode.unchosen_settings = '{}'\n", fmt::join(unchosen, ","));
  // Where a plant hides them, they count as changed every minute.
  defaults.login_settings =
      TRY(query("SELECT replace(string_agg(database ->> 'login_settings', '' ORDER BY historian), 'hidden', "
                "date_trunc('minute', now())::text) FROM pgdiode.surveyed",
                {}))[0][0];
  return defaults;
}

}  // namespace pgdiode
