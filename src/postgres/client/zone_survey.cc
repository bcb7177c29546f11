#include "postgres/client/zone_survey.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <sstream>

namespace pgdiode {
namespace {

constexpr size_t kZonesAtOnce = 30;
constexpr size_t kMostCarried = 4;  // Each takes up to 3,500 bytes.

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

constexpr const char* kZonesOfRoles = R"(
    SELECT substr(setting, 10) FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setting ILIKE 'timezone=%' GROUP BY 1 ORDER BY min(setrole), 1)";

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

ZoneSurvey::ZoneSurvey(Path memory) : memory_(std::move(memory)) {
  std::istringstream lines(memory_.empty() ? "" : RealDisk().ReadFile(memory_).value_or(""));
  std::string name;
  for (uint32_t digest = 0; lines >> name >> digest;) digests_[name] = digest;
}

Result<> ZoneSurvey::AddTo(Inventory& inventory, Connection& sql) {
  const Digests before = digests_;
  if (to_do_.empty()) TRY(ListZones(sql));
  const std::vector<std::string> turn(to_do_.end() - std::min<ptrdiff_t>(std::ssize(to_do_), kZonesAtOnce),
                                      to_do_.end());
  to_do_.resize(to_do_.size() - turn.size());
  TRY(Digest(sql, turn));
  inventory.zone_digests = PackDigests(digests_);
  if (!memory_.empty() && digests_ != before) {
    std::string text;
    for (const auto& [name, digest] : digests_) text += fmt::format("{} {}\n", name, digest);
    if (const Result<> saved = RealDisk().ReplaceFile(memory_, text); !saved)
      spdlog::warn("{}", saved.error().Text());
  }

  Rows used = TRY(sql.Query(kZonesOfRoles));
  if (const auto own = inventory.settings.find("TimeZone"); own != inventory.settings.end())
    used.insert(used.begin(), {own->second});
  for (const Row& row : used) {
    // One that is not listed is written out in full, as "EST5" is.
    const auto zone = std::ranges::find_if(digests_, [&](const auto& one) {
      return boost::iequals(one.first, row.at(0)) || boost::iequals("posix/" + one.first, row.at(0));
    });
    if (zone != digests_.end() && inventory.zones.size() < kMostCarried)
      inventory.zones[zone->first] = EncodeZone(TRY(AskZone(sql, row[0])));
  }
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
  return Digest(sql, fresh);
}

Result<> ZoneSurvey::Digest(Connection& sql, const std::vector<std::string>& names) {
  for (auto from = names.begin(), to = from; from != names.end(); from = to) {
    to += std::min<ptrdiff_t>(names.end() - from, kZonesAtOnce);
    for (const auto& [name, rules] : TRY(AskZones(sql, {from, to}, kGridForDigests)))
      digests_[name] = DigestOf(name, EncodeZone(rules));
  }
  return {};
}

}  // namespace pgdiode
