#include "hub/fdw/session_settings.h"

#include <bit>
#include <utility>

#include "hub/fdw/history.h"
#include "hub/fdw/setting_check.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/sql_text.h"

extern "C" {
#include <utils/varlena.h>
}

namespace pgdiode::hub {
namespace {

constexpr SettingSet kTextSearch = SettingsNamed({"default_text_search_config"});

config_generic* FindSetting(const char* name) {
  for (config_generic* setting : EverySetting()) {
    if (strcmp(setting->name, name) == 0) return setting;
  }
  elog(ERROR, "there is no setting %s", name);
}

// Calls `visit` with each setting of `set`, as a set of one.
template <typename Visit>
void ForEachSetting(SettingSet set, const Visit& visit) {
  for (; set != 0; set &= set - 1) visit(set & -set);
}

bool IsSetBySession(SettingSet one) {
  static std::array<const config_generic*, kFollowedSettings.size()> found{};
  const config_generic*& setting = found[std::countr_zero(one)];
  if (setting == nullptr) setting = FindSetting(FirstSetting(one));
  return IsReaders(setting->source);
}

const char* HubsValue(SettingSet one) { return GetConfigOption(FirstSetting(one), false, false); }

// PostgreSQL completes "ISO", which JDBC and ODBC always send, to "ISO, MDY". So the values whose order the
// session has named are known by their addresses, which RESET and ROLLBACK bring back with them.
List* styles_with_order = NIL;
GucStringCheckHook complete_date_style = nullptr;

bool HasChosenDateOrder() { return list_member_ptr(styles_with_order, HubsValue(kDateStyle)); }

// The part of a value of DateStyle that is not its order.
const char* OutputStyle(const char* value) { return pnstrdup(value, strcspn(value, ",")); }

bool NoteDateOrder(char** value, void** extra, GucSource source) {
  bool chosen = HasChosenDateOrder();
  for (const char* order : {"DMY", "MDY", "YMD", "Euro", "US", "German"})
    chosen |= strcasestr(*value, order) != nullptr;
  if (!complete_date_style(value, extra, source)) return false;
  MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
  styles_with_order = list_delete_ptr(styles_with_order, *value);
  if (chosen && IsReaders(source)) styles_with_order = lappend(styles_with_order, *value);
  MemoryContextSwitchTo(caller);
  return true;
}

// The hub's path may name only its own schemas, so the plant's path follows it, for the plant's functions.
const char* SearchPathSql(const char* path) {
  return psprintf(
      "pg_catalog.btrim(pg_catalog.concat(%s, ',', pg_catalog.set_config('search_path', NULL, true)), ', ')",
      quote_literal_cstr(path));
}

// A mirror that lacks a text search configuration of the hub's SQL files gets null, and keeps the plant's.
const char* ChosenValueSql(SettingSet one) {
  const char* const value = HubsValue(one);
  if (one == kSearchPath) return SearchPathSql(value);
  if (one != kTextSearch || strchr(PlainSpelling(FirstSetting(one), value), '.') == nullptr)
    return quote_literal_cstr(value);
  return psprintf(
      "(SELECT name FROM pg_catalog.pg_ts_config, "
      "pg_catalog.format('%%s.%%I', cfgnamespace::pg_catalog.regnamespace, cfgname) name "
      "WHERE name OPERATOR(pg_catalog.=) %s)",
      quote_literal_cstr(value));
}

// Evaluates the objections with pg_catalog as the search path. A later call must put that back.
constexpr const char* kObjectionsSql =
    "pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true), pg_catalog.set_config('jit', 'off', "
    "true), "
    "CASE WHEN COALESCE(pg_catalog.current_setting('pgdiode.changes', true) OPERATOR(pg_catalog.<>) $2, "
    "true) "
    "THEN (SELECT word FROM pg_catalog.ts_stat($1) LIMIT 1) END AS objection, "
    "pg_catalog.set_config('jit', NULL, true)";

}  // namespace

std::span<config_generic*> EverySetting() {
#if PG_VERSION_NUM >= 160000
  int count = 0;
  config_generic** const all = get_guc_variables(&count);
  return {all, static_cast<size_t>(count)};
#else
  return {get_guc_variables(), static_cast<size_t>(GetNumConfigOptions())};
#endif
}

SettingSet SettingsIn(const char* names) {
  List* listed = NIL;
  SplitGUCList(pstrdup(names), ',', &listed);
  SettingSet set = 0;
  ForEachSetting(kAllSettings, [&](SettingSet one) { set |= IsOneOf(FirstSetting(one), listed) ? one : 0; });
  return set;
}

const char* FirstSetting(SettingSet set) { return kFollowedSettings[std::countr_zero(set)]; }

void InstallDateOrderWatch() {
#if PG_VERSION_NUM >= 190000
  config_string* const setting = &FindSetting("DateStyle")->_string;
#else
  auto* const setting = As<config_string>(FindSetting("DateStyle"));
#endif
  complete_date_style = std::exchange(setting->check_hook, NoteDateOrder);
}

SettingSet ChosenBySession(SettingSet among) {
  SettingSet chosen = 0;
  ForEachSetting(among, [&](SettingSet one) {
    if (one == kDateStyle ? HasChosenDateOrder() : IsSetBySession(one)) chosen |= one;
  });
  return chosen;
}

const char* PlainSpelling(const char* name, const char* value) {
  const auto without = [&](std::string_view prefix) {
    return std::string_view(value).starts_with(prefix) ? value + prefix.size() : value;
  };
  if (IsOneOf(name, {"TimeZone"}))
    return IsOneOf(without("Etc/"), {"UTC", "UCT", "Universal", "Zulu", "GMT"}) ? "UTC" : value;
  if (IsOneOf(name, {"default_text_search_config"})) return without("pg_catalog.");
  if (!std::string_view(name).starts_with("lc_")) return value;
  if (IsOneOf(value, {"POSIX"})) return "C";
  return psprintf("%s%s", pnstrdup(value, strcspn(value, ".@")), value + strcspn(value, "@"));
}

MirrorSettings MirrorSettings::For(SettingSet used, const char* objections, bool history) {
  // An earlier scan in the mirror's transaction may have set these, from a function with a SET clause.
  static SettingSet ever_passed = 0;
  const SettingSet chosen = ChosenBySession(kAllSettings) | SettingsIn(settings.chosen_settings);
  const SettingSet compared = used & ~chosen;
  SqlList calls;
  const char* objections_sql = nullptr;
  if (*objections != '\0') {
    calls.Add(kObjectionsSql);
    objections_sql = psprintf(
        "SELECT array_to_tsvector(ARRAY[word]) FROM (SELECT COALESCE(%s) OFFSET 0) o (word) WHERE word IS "
        "NOT NULL",
        objections);
    ever_passed |= kSearchPath;
  }
  ForEachSetting(kAllSettings, [&](SettingSet one) {
    const char* value_sql = nullptr;
    if ((chosen & one) != 0) {
      value_sql = ChosenValueSql(one);
    } else if (one == kDateStyle && IsSetBySession(one)) {
      value_sql = quote_literal_cstr(OutputStyle(HubsValue(one)));
    }
    if (value_sql != nullptr) ever_passed |= one;
    if (((ever_passed | compared) & one) == 0) return;
    calls.Add(psprintf(one == kSearchPath ? "pg_catalog.set_config('%s', %s, true)"
                                          : R"(pg_catalog.set_config('%1$s', %2$s, true) AS "%1$s")",
                       FirstSetting(one),
                       value_sql == nullptr ? "NULL" : value_sql));  // Null stands for the plant's value.
  });
  calls.Add(HistorySettingsSql(history));
  return {.sql = psprintf("SELECT %s", calls.sql()), .objections_sql = objections_sql, .compared = compared};
}

const char* MirrorSettings::Difference(const PGresult* result) const {
  for (int i = 0; i < PQnfields(result) && PQntuples(result) == 1; ++i) {
    const char* const name = PQfname(result, i);
    if (IsOneOf(name, {"objection"}) && PQgetisnull(result, 0, i) == 0)
      return pstrdup(PQgetvalue(result, 0, i));
    const SettingSet one = SettingsIn(name) & compared;
    if (one == 0) continue;
    const char* const plants = PQgetvalue(result, 0, i);
    if (strcmp(PlainSpelling(name, plants), PlainSpelling(name, HubsValue(one))) == 0) continue;
    if (one == kDateStyle && LacksDateOrder() && IsOneOf(OutputStyle(plants), {OutputStyle(HubsValue(one))}))
      continue;
    return psprintf(
        "the answer may depend on %s, which is '%s' for this reader on the plant and '%s' in this session. "
        "SET it, or connect again if the plant has just changed it",
        name, plants, HubsValue(one));
  }
  return nullptr;
}

}  // namespace pgdiode::hub
