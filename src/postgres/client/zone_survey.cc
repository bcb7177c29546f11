#include "postgres/client/zone_survey.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <sstream>

namespace pgdiode {
namespace {

constexpr size_t kZonesAtOnce = 30;
constexpr size_t kMostCarried = 4;  // Each takes up to 3,500 bytes.

constexpr const char* kGridsKey = ":grids";  // In the file of digests. No zone has this name.
constexpr size_t kMostSets = 6;
constexpr std::string_view kNoSuchSet = "22023";
constexpr std::string_view kZoneOfSetMissing = "F0000";  // The server can then list none of that set.

// $1 has the zones' names, and the others are a ZoneGrid. Each zone is made the session's own, since AT TIME
// ZONE would take a name such as CET for an abbreviation.
constexpr const char* kPeriods = R"(
    SELECT name, since, seconds, abbreviation FROM string_to_table($1, ':') name, LATERAL (
        WITH RECURSIVE grid AS (
            SELECT s, date_part('timezone', to_timestamp(s)) was FROM generate_series(
                $2::int8 + 0 * length(set_config('timezone', name, true)), $3::int8, $4::int8) s),
        search (s, width, was) AS (
            SELECT s, $4::int8, was FROM (SELECT *, lead(was) OVER () later FROM grid) steps WHERE was <> later
            UNION ALL SELECT s + width / 2 * (date_part('timezone', to_timestamp(s + width / 2)) = was)::int,
                width / 2, was FROM search WHERE width > 1)
        SELECT since, date_part('timezone', to_timestamp(since))::int seconds,
            to_char(to_timestamp(since), 'TZ') abbreviation
        FROM unnest($2::int8 || ARRAY(SELECT s + 1 FROM search WHERE width = 1 ORDER BY s)) since OFFSET 0) periods)";

// As MeaningAsFound(). The arguments are a ZoneGrid.
constexpr const char* kAbbreviations = R"(
    SELECT abbrev, CASE WHEN min(east) < max(east) THEN '#' || sum(east * i * i)
                        ELSE min(east) || CASE WHEN is_dst THEN ' D' ELSE '' END END
    FROM pg_timezone_abbrevs, generate_series($1::int8, $2::int8, $3::int8) WITH ORDINALITY grid (s, i),
        LATERAL (SELECT date_part('epoch', timezone(abbrev, to_timestamp(s)))::int8 - s east OFFSET 0) offsets
    GROUP BY abbrev, is_dst)";

// What roles and databases set $1 to. Each value is in the encoding of the database where it was set.
constexpr const char* kValuesOfRoles = R"(
    SELECT substr(item, length($1) + 2)
    FROM pg_db_role_setting, unnest(setconfig) setting, encode(textsend(setting), 'escape') item
    WHERE lower(split_part(item, '=', 1) COLLATE "C") = lower($1 COLLATE "C")
    GROUP BY 1 ORDER BY min(setrole), 1 LIMIT 50)";

// The server's first.
Result<std::vector<std::string>> ValuesInUse(const char* setting, const Inventory& inventory,
                                             Connection& sql) {
  std::vector<std::string> values;
  if (const auto own = inventory.settings.find(setting); own != inventory.settings.end())
    values.push_back(own->second);
  for (const Row& row : TRY(sql.Query(kValuesOfRoles, {setting}))) values.push_back(row.at(0));
  return values;
}

Result<std::map<std::string, ZoneRules>> AskZones(Connection& sql, const std::vector<std::string>& names,
                                                  const ZoneGrid& grid) {
  std::map<std::string, ZoneRules> zones;
  for (const Row& row :
       TRY(sql.Query(kPeriods, {fmt::to_string(fmt::join(names, ":")), std::to_string(grid.from),
                                std::to_string(grid.to), std::to_string(grid.step)}))) {
    zones[row.at(0)].push_back(
        {TRY(ParseInteger(row.at(1))), static_cast<int32_t>(TRY(ParseInteger(row.at(2)))), row.at(3)});
  }
  return zones;
}

}  // namespace

Result<ZoneRules> AskZone(Connection& sql, const std::string& name) {
  return TRY(AskZones(sql, {name}, kGridForRules))[name];
}

Result<Abbreviations> AskAbbreviations(Connection& sql, const std::string& name) {
  // From version 18 on, those of the session's zone come first. Naming the session's own set would read the
  // file again, which may have been edited since the last reload.
  TRY(sql.Query(
      "SELECT set_config('timezone', '0', false), CASE WHEN current_setting('timezone_abbreviations') <> $1 "
      "THEN set_config('timezone_abbreviations', $1, false) END",
      {name}));
  const auto [from, to, step] = kGridForAbbreviations;
  const Result<Rows> rows =
      sql.Query(kAbbreviations, {std::to_string(from), std::to_string(to), std::to_string(step)});
  TRY(sql.Query("RESET timezone; RESET timezone_abbreviations"));
  Abbreviations set;
  for (const Row& row : TRY(rows)) set[row.at(0)] = row.at(1);
  return set;
}

ZoneSurvey::ZoneSurvey(Path memory) : memory_(std::move(memory)) {
  std::istringstream lines(memory_.empty() ? "" : RealDisk().ReadFile(memory_).value_or(""));
  std::string name;
  for (uint32_t digest = 0; lines >> name >> digest;) digests_[name] = digest;
  if (const auto grids = digests_.extract(kGridsKey); !grids || grids.mapped() != kGridsForDigests.size())
    digests_.clear();
}

Result<> ZoneSurvey::AddTo(Inventory& inventory, Connection& sql) {
  const Digests before = digests_;
  if (to_do_.empty()) TRY(ListZones(sql));
  const std::vector<std::string> turn(to_do_.end() - std::min<ptrdiff_t>(std::ssize(to_do_), kZonesAtOnce),
                                      to_do_.end());
  to_do_.resize(to_do_.size() - turn.size());
  TRY(Digest(sql, turn));
  inventory.zone_digests = PackDigests(digests_);
  inventory.zone_grids = kGridsForDigests.size();
  if (!memory_.empty() && digests_ != before) {
    std::string text = fmt::format("{} {}\n", kGridsKey, kGridsForDigests.size());
    for (const auto& [name, digest] : digests_) text += fmt::format("{} {}\n", name, digest);
    if (const Result<> saved = RealDisk().ReplaceFile(memory_, text); !saved)
      spdlog::warn("{}", saved.error().Text());
  }

  for (const auto& [name, digest] : digests_) {
    if (IsAlsoRule(name)) inventory.rule_zones.insert(name);
  }
  std::vector<std::string> used = TRY(ValuesInUse("TimeZone", inventory, sql));
  used.emplace_back("localtime");  // It differs between machines, and pg_timezone_names lists it.
  for (const std::string& name : used) {
    // One that is not listed is written out in full, as "EST5" is.
    const auto zone = std::ranges::find_if(digests_, [&](const auto& one) {
      return boost::iequals(one.first, name) || boost::iequals("posix/" + one.first, name);
    });
    if (zone != digests_.end() && inventory.zones.size() < kMostCarried &&
        !inventory.zones.contains(zone->first))
      inventory.zones[zone->first] = EncodeZone(TRY(AskZone(sql, name)));
  }
  return AddAbbreviations(inventory, sql);
}

Result<> ZoneSurvey::AddAbbreviations(Inventory& inventory, Connection& sql) {
  std::vector<std::string> sets = {kDefaultSet, "Australia", "India"};  // PostgreSQL comes with these.
  for (const std::string& name : TRY(ValuesInUse("timezone_abbreviations", inventory, sql))) {
    if (std::ranges::count(sets, name) == 0 && sets.size() < kMostSets) sets.push_back(name);
  }
  std::vector<std::string> as_of = sets;
  as_of.push_back(TRY(sql.QueryValue("SELECT extract(epoch FROM pg_conf_load_time())")));
  if (as_of != abbreviations_as_of_) {
    std::map<std::string, std::string> found;
    Abbreviations base;
    for (const std::string& name : sets) {
      const Result<Abbreviations> set = AskAbbreviations(sql, name);
      if (set) found[name] = EncodeAbbreviations(*set, base);
      if (set && name == kDefaultSet) base = *set;
      if (set || set.error().code == kNoSuchSet) continue;
      if (set.error().code != kZoneOfSetMissing) return Fail(set.error());
      found.clear();
      break;
    }
    abbreviations_ = std::move(found);
    abbreviations_as_of_ = std::move(as_of);
  }
  inventory.abbreviations = abbreviations_;
  return {};
}

// Begins a round, and looks at new zones at once.
Result<> ZoneSurvey::ListZones(Connection& sql) {
  Digests kept;
  std::vector<std::string> fresh;
  for (const Row& row : TRY(sql.Query("SELECT name FROM pg_timezone_names WHERE name !~ '^posix/|[:\\s]'"))) {
    to_do_.push_back(row.at(0));
    if (!kept.insert(digests_.extract(row[0])).inserted) fresh.push_back(row[0]);
  }
  digests_ = std::move(kept);
  abbreviations_as_of_.clear();
  return Digest(sql, fresh);
}

Result<> ZoneSurvey::Digest(Connection& sql, const std::vector<std::string>& names) {
  for (auto from = names.begin(), to = from; from != names.end(); from = to) {
    to += std::min<ptrdiff_t>(names.end() - from, kZonesAtOnce);
    std::map<std::string, std::string> found;
    for (const ZoneGrid& grid : kGridsForDigests) {
      for (const auto& [name, rules] : TRY(AskZones(sql, {from, to}, grid))) found[name] += EncodeZone(rules);
    }
    for (const auto& [name, text] : found) digests_[name] = DigestOf(name, text);
  }
  return {};
}

}  // namespace pgdiode
