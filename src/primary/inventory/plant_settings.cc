#include "primary/inventory/plant_settings.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "primary/inventory/local_server.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/replication.h"

namespace pgdiode {
namespace {

constexpr size_t kLongestKept = 200;  // Of a setting's value, in an inventory that is too long.

// PostgreSQL does not say which settings are restricted, so we look as a role that may read none of those.
// This predefined one can do nothing else without an extension.
constexpr const char* kOrdinaryRole = "pg_stat_scan_tables";

// $1 is kOrdinaryRole.
constexpr const char* kStamp = R"(
    SELECT pg_has_role('pg_read_all_settings', 'USAGE') AND pg_has_role($1, 'MEMBER')
           AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE'),
           quote_ident(session_user), quote_ident(current_database()),
           (SELECT count(*) FROM pg_namespace WHERE NOT has_schema_privilege(oid, 'USAGE')
            AND starts_with(current_setting('default_text_search_config'), quote_ident(nspname) || '.')),
           extract(epoch FROM pg_conf_load_time()), extract(epoch FROM pg_postmaster_start_time()))";

// All that the files may set, as written.
constexpr const char* kNamed =
    "SELECT name, setting FROM pg_show_all_file_settings() WHERE name IS NOT NULL ORDER BY seqno";

// The server's own settings configure no answer, and their text is commands, paths and passwords. Only its
// name, and an extension's switches and numbers, are taken from among them.
constexpr const char* kListed = R"(
    SELECT name, source <> 'default', context,
           context IN ('user', 'superuser') OR name ~ '[.]' AND (vartype <> 'string' OR context ~ 'backend')
           OR name = 'cluster_name', vartype = 'real'
    FROM pg_settings)";

constexpr std::array kPreloadSettings = {"shared_preload_libraries", "session_preload_libraries",
                                         "local_preload_libraries"};

constexpr std::string_view kDenied = "42501";

bool IsCustom(std::string_view name) { return name.find('.') != std::string_view::npos; }

// As PostgreSQL compares them.
std::string Folded(const std::string& name) { return boost::to_lower_copy(name, std::locale::classic()); }

Result<std::string> Show(Connection& replication, const std::string& name) {
  const std::string quoted =
      boost::replace_all_copy(boost::replace_all_copy(name, "\"", "\"\""), ".", "\".\"");
  return replication.QueryValue("SHOW \"" + quoted + "\"");
}

// Why pg_show_all_file_settings() is denied to a role that may run it: the server checks each value as it
// would for the caller, and so looks up the schema of a text search configuration.
Result<Error> LackOfSchema(Connection& sql) {
  const Row us = TRY(OnlyRow(TRY(sql.Query(R"(
      SELECT quote_ident(session_user), quote_ident(current_database()),
             coalesce(substring(current_setting('default_text_search_config') FROM '^(.+)[.]'), '...'))")),
                             3));
  return Error{
      fmt::format("role {} cannot list them without the schema of default_text_search_config", us[0]),
      fmt::format("in database {}, run GRANT USAGE ON SCHEMA {} TO {}", us[1], us[2], us[0])};
}

// SHOW rounds a real to six digits. It has more if it was written with more, and has not been edited since.
std::string Unrounded(const std::string& shown, const std::string& written) {
  double value = 0;
  const char* end = written.data() + written.size();
  const bool whole = std::from_chars(written.data(), end, value).ptr == end && !written.empty();
  return whole && fmt::format("{:g}", value) == shown ? written : shown;
}

// The names and values in arguments such as -cNAME=VALUE, --NAME=VALUE, and NAME=VALUE after -c.
Rows SettingsIn(const std::vector<std::string>& command) {
  Rows settings;
  for (std::string_view argument : command) {
    if (argument.starts_with("--") || argument.starts_with("-c")) argument.remove_prefix(2);
    if (const size_t equals = argument.find('='); equals != std::string_view::npos) {
      settings.push_back({boost::replace_all_copy(std::string(argument.substr(0, equals)), "-", "_"),
                          std::string(argument.substr(equals + 1))});
    }
  }
  return settings;
}

}  // namespace

void FitInFrame(Inventory& inventory) {
  const size_t size = EncodeInventory(inventory).size();
  if (size <= kMaxInventoryBytes) return;
  SettingValues all = inventory.settings;
  all.merge(std::exchange(inventory.restricted_settings, {}));
  const auto largest = std::ranges::max_element(all, {}, [](const auto& one) { return one.second.size(); });
  inventory.changed_settings.clear();
  inventory.settings_trouble =
      fmt::format("they make the inventory {} bytes long, and its limit is {}", size, kMaxInventoryBytes);
  inventory.settings_cure = fmt::format(
      "move large or many custom settings to ALTER DATABASE ... SET, which has no limit. The largest is {}",
      largest == all.end() ? "none" : largest->first);
  std::erase_if(inventory.settings,
                [](const auto& one) { return IsCustom(one.first) || one.second.size() > kLongestKept; });
}

std::string SettingsGrants(std::string_view role) {
  return fmt::format(
      "GRANT pg_read_all_settings, {1} TO {0}; "
      "GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO {0}",
      role, kOrdinaryRole);
}

PlantSettings::PlantSettings(std::string conninfo, std::stop_token stop, Path names_file)
    : conninfo_(std::move(conninfo)), stop_(std::move(stop)), names_file_(std::move(names_file)) {}

Result<bool> PlantSettings::Outdated(Connection& sql) const {
  return TRY(OnlyRow(TRY(sql.Query(kStamp, {kOrdinaryRole})), 3)) != stamp_;
}

Result<> PlantSettings::AddTo(Inventory& inventory, Connection& sql,
                              const std::set<std::string>& read_by_sql) {
  // Taken first, so that a reload while we read is noticed next time.
  const Row stamp = TRY(OnlyRow(TRY(sql.Query(kStamp, {kOrdinaryRole})), 3));
  const bool granted = stamp[0] == "t";
  if (stamp != stamp_ || read_by_sql != read_by_sql_) {
    stamp_.clear();
    read_by_sql_ = read_by_sql;
    TRY(Read(sql, granted));
    stamp_ = stamp;
  }

  inventory.preloaded_libraries = preloaded_.value_or("");
  if (!preloaded_) inventory.unseen.insert(kPreloadSettings[0]);
  if (!inventory.unseen.empty() && !inventory.preloaded_libraries.empty()) {
    for (const Row& row : TRY(sql.Query("SELECT name FROM pg_available_extensions()"))) {
      if (inventory.Preloads(row.at(0))) inventory.possible_extensions.insert(row[0]);
    }
  }
  const std::vector<std::string> loaded = inventory.LibrariesToPreload();
  for (const auto& [name, setting] : settings_) {
    if (!setting.restricted) {
      inventory.settings[name] = setting.value;
    } else if (IsCustom(name) && std::ranges::count(loaded, name.substr(0, name.find('.'))) > 0) {
      inventory.restricted_settings[name] = setting.value;
    } else {
      continue;
    }
    if (setting.changed) inventory.changed_settings.insert(name);
  }
  if (unlisted_) {
    inventory.settings_trouble = unlisted_->message;
    inventory.settings_cure = unlisted_->hint;
  }
  if (!granted) {
    inventory.settings_trouble = fmt::format("role {} lacks the grants to see them", stamp[1]);
    inventory.settings_cure =
        fmt::format("as a superuser in database {}, run {}", stamp[2], SettingsGrants(stamp[1]));
  }
  return {};
}

Result<> PlantSettings::Read(Connection& sql, bool granted) {
  std::set<std::string> named = Recall();
  for (const auto& [name, setting] : settings_) {
    if (IsCustom(name)) named.insert(Folded(name));
  }
  for (const std::string& name : read_by_sql_) named.insert(Folded(name));
  // Names are bytes. Reading the files makes a session believe in every custom setting that they hold, so it
  // is another that looks for those in effect.
  ConnectOptions options = PlantSessionBeside(sql);
  options.keywords["client_encoding"] = "SQL_ASCII";
  SettingValues written;
  unlisted_.reset();
  if (granted) {
    Connection reader = TRY(OpenPlantSession(conninfo_, options, Need::kOptional, stop_));
    Result<Rows> in_files = QueryInPieces(reader, kNamed, 2);
    if (!in_files && in_files.error().code == kDenied) {
      unlisted_ = TRY(LackOfSchema(sql));
      in_files = Rows();
    }
    Rows rows = TRY(std::move(in_files));
    std::ranges::copy(SettingsIn(TRY(FindLocalServer(sql)).command), std::back_inserter(rows));
    for (const Row& row : rows) written[*named.insert(Folded(row.at(0))).first] = row.at(1);
  }
  Settings settings =
      TRY(List(TRY(OpenPlantSession(conninfo_, options, Need::kOptional, stop_)), named, granted));

  // A blank, since libpq would take an empty one from the environment.
  options = {.keywords = sql.ServerKeywords()};
  options.keywords.insert({{"options", " "}, {"client_encoding", ""}, {"target_session_attrs", "any"}});
  Connection replication = TRY(OpenReplication(conninfo_, options, stop_));
  SettingValues shown;
  for (const Row& row : TRY(replication.Query("SHOW ALL"))) shown[row.at(0)] = row.at(1);
  shown["application_name"] = written["application_name"];  // Every connection of ours overrides it.
  for (auto at = settings.begin(); at != settings.end();) {
    const Result<std::string> value =
        shown.contains(at->first) ? Result<std::string>(shown[at->first]) : Show(replication, at->first);
    constexpr std::string_view kUndefined = "42704";  // Only our own role or database has it.
    if (!value && value.error().code != kUndefined) return Fail(value.error());
    if (value) at->second.value = at->second.real ? Unrounded(*value, written[Folded(at->first)]) : *value;
    at = value ? std::next(at) : settings.erase(at);
  }
  // Unless it is set, each database has its own.
  if (shown["client_encoding"] == "SQL_ASCII" && !named.contains("client_encoding"))
    settings.erase("client_encoding");

  preloaded_.reset();
  if (shown.contains(kPreloadSettings[0])) {
    std::vector<std::string> lists;
    for (const char* name : kPreloadSettings) {
      if (!shown[name].empty()) lists.push_back(shown[name]);
    }
    preloaded_ = boost::join(lists, ",");
  }
  if (const Result<> saved = granted ? Remember(settings) : Result<>(); !saved)
    spdlog::warn("{}", saved.error().Text());
  settings_ = std::move(settings);
  return {};
}

// Without their values.
Result<PlantSettings::Settings> PlantSettings::List(Connection sql, const std::set<std::string>& named,
                                                    bool granted) const {
  Settings settings;
  std::set<std::string> unlisted = named;
  for (const Row& row : TRY(sql.Query(kListed))) {
    const std::string& name = row.at(0);
    unlisted.erase(Folded(name));
    const bool wanted = granted ? row.at(3) == "t" || read_by_sql_.contains(name)
                                : row.at(2) == "user" && !IsCustom(name);  // None of those is restricted.
    if (wanted)
      settings[name] = {.restricted = granted, .changed = row.at(1) == "t", .real = row.at(4) == "t"};
  }
  if (!granted) return settings;

  TRY(sql.Query(fmt::format("SET ROLE {}", kOrdinaryRole)));
  for (const Row& row : TRY(sql.Query("SELECT name FROM pg_settings"))) {
    if (const auto found = settings.find(row.at(0)); found != settings.end())
      found->second.restricted = false;
  }
  for (const std::string& name : unlisted) {
    if (!IsCustom(name)) continue;
    // An extension can hide a setting of its own from the list, and does so with its secrets.
    const Result<std::string> exists = sql.QueryValue("SELECT current_setting($1, true) IS NOT NULL", {name});
    if (!exists && exists.error().code != kDenied) return Fail(exists.error());
    if (!exists || *exists == "t") settings[name] = {.restricted = !exists, .changed = true};
  }
  return settings;
}

std::set<std::string> PlantSettings::Recall() const {
  std::set<std::string> names;
  if (!names_file_.empty())
    boost::split(names, RealDisk().ReadFile(names_file_).value_or(""), [](char c) { return c == '\n'; });
  // A damaged file must not make every query fail.
  std::erase_if(names, [](const std::string& name) {
    return !IsCustom(name) || std::ranges::any_of(name, [](char c) { return c <= ' ' || c > '~'; });
  });
  return names;
}

Result<> PlantSettings::Remember(const Settings& settings) const {
  std::string text;
  for (const auto& [name, setting] : settings) {
    if (IsCustom(name)) text += Folded(name) + '\n';
  }
  if (names_file_.empty() || RealDisk().ReadFile(names_file_).value_or("") == text) return {};
  return RealDisk().ReplaceFile(names_file_, text);
}

}  // namespace pgdiode
