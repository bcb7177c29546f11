#include "primary/inventory/zone_survey.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <sstream>

#include "base/crypto/sha256.h"
#include "base/interned.h"
#include "base/thread.h"
#include "primary/inventory/usual_zones.h"

namespace pgdiode {
namespace {

constexpr size_t kChangedAtOnce = 120;  // The heartbeat waits meanwhile.
constexpr size_t kMostCarried = 4;      // Each takes up to 3,500 bytes.

constexpr const char* kGridsKey = ":grids";      // In the file of digests. No zone has this name.
constexpr std::string_view kSignKey = ":sign:";  // There too, before a zone's name.
constexpr size_t kMostUnusual = 60;
constexpr size_t kMostSets = 6;
constexpr std::string_view kNoSuchValue = "22023";
constexpr std::string_view kZoneOfSetMissing = "F0000";  // The server can then list none of that set.

// pg_timezone_names gives nothing if one entry of its directory dangles, is forbidden, or loops.
constexpr std::array<std::string_view, 3> kBadEntry = {"58P01", "42501", "XX000"};
// It leaves out the files that dpkg and rpm have yet to rename, and rules that are written out.
constexpr const char* kListable = R"(name !~ '^posix/|[:;,<\s]|[.]dpkg-')";

// $1 has the zones' names, and the others are a ZoneGrid. Each zone is made the session's own, since AT TIME
// ZONE would take a name such as CET for an abbreviation. This gives the steps in which the offset changes.
constexpr const char* kStepsWithChange = R"(
    SELECT s - $4::int8 s, was FROM (SELECT *, lag(now) OVER (ROWS 1 PRECEDING) was FROM (
        SELECT s, date_part('timezone', to_timestamp(s)) now FROM (SELECT generate_series(
            $2::int8 + 0 * length(set_config('timezone', name, true)), $3::int8, $4::int8)::float8 s) grid
        OFFSET 0) offsets) steps WHERE was <> now)";
// One subquery for each halving takes the server half as long as a recursive query does.
constexpr const char* kHalving = R"(
    SELECT s + {0} * (date_part('timezone', to_timestamp(s + {0})) = was)::int s, was FROM ({1} OFFSET 0) h)";
// A zone's periods come as lines of one value, which costs the sender far less than a row for each. They are
// left out if they have the hash that $5 gives for that zone.
constexpr const char* kPeriods = R"(
    SELECT name, lines FROM unnest(string_to_array($1, ':'), string_to_array($5, ':')) zones (name, known), LATERAL (
        SELECT string_agg(concat(since, ' ', date_part('timezone', to_timestamp(since))::int, ' ',
            to_char(to_timestamp(since), 'TZ')), chr(10)) lines
        FROM unnest($2::int8 || ARRAY(SELECT s::int8 + 1 FROM ({}) found ORDER BY s)) since OFFSET 0) periods
    WHERE left(encode(sha256(textsend(lines)), 'hex'), 32) IS DISTINCT FROM known)";

// As MeaningAsFound(). The arguments are a ZoneGrid.
constexpr const char* kAbbreviations = R"(
    SELECT abbrev, CASE WHEN min(east) < max(east) THEN '#' || sum(east * i * i)::text
                        ELSE min(east)::text || CASE WHEN is_dst THEN ' D' ELSE '' END END
    FROM pg_timezone_abbrevs, generate_series($1::int8, $2::int8, $3::int8) WITH ORDINALITY grid (s, i),
        LATERAL (SELECT date_part('epoch', timezone(abbrev, to_timestamp(s)))::int8 - s east OFFSET 0) offsets
    GROUP BY abbrev, is_dst)";

// What roles and databases set $1 to. Each value is in the encoding of the database where it was set.
constexpr const char* kValuesOfRoles = R"(
    SELECT substr(item, length($1) + 2)
    FROM pg_db_role_setting, unnest(setconfig) setting, encode(textsend(setting), 'escape') item
    WHERE lower(split_part(item, '=', 1) COLLATE "C") = lower($1 COLLATE "C")
    GROUP BY 1 ORDER BY min(setrole), 1 LIMIT 50)";

constexpr const char* kLoadTime = "SELECT extract(epoch FROM pg_conf_load_time())";

// The server's first.
Result<std::vector<std::string>> ValuesInUse(const char* setting, const Inventory& inventory,
                                             Connection& sql) {
  std::vector<std::string> values;
  if (const auto own = inventory.settings.find(setting); own != inventory.settings.end())
    values.push_back(own->second);
  for (const Row& row : TRY(sql.Query(kValuesOfRoles, {setting}))) values.push_back(row.at(0));
  return values;
}

// A row of kPeriods for each zone, unless `hashes` has the hash of its lines in the same place.
Result<Rows> AskPeriods(Connection& sql, const std::vector<std::string>& names, const ZoneGrid& grid,
                        const std::vector<std::string_view>& hashes = {}) {
  std::string search = kStepsWithChange;
  for (int64_t half = grid.step / 2; half > 0; half /= 2) search = fmt::format(kHalving, half, search);
  return sql.Query(fmt::format(kPeriods, search),
                   {fmt::to_string(fmt::join(names, ":")), std::to_string(grid.from), std::to_string(grid.to),
                    std::to_string(grid.step), fmt::to_string(fmt::join(hashes, ":"))});
}

Result<ZoneRules> ParsePeriods(std::string_view lines) {
  const auto field = [&](char end) {
    const std::string_view text = lines.substr(0, lines.find(end));
    lines.remove_prefix(std::min(lines.size(), text.size() + 1));
    return text;
  };
  ZoneRules rules;
  while (!lines.empty()) {
    const int64_t since = TRY(ParseInteger(field(' ')));
    const int64_t seconds = TRY(ParseInteger(field(' ')));
    rules.push_back({since, static_cast<int32_t>(seconds), std::string(field('\n'))});
  }
  return rules;
}

struct FoundZone {
  std::string hash;     // Of its lines. We make it ourselves, so no plant can speak for another.
  std::string encoded;  // As by EncodeZone().
};
using FoundZones = std::map<std::string, std::shared_ptr<const FoundZone>>;

// Most plants have the same rules, and keep them. So the process remembers what it last found of each zone,
// and a plant sends only what differs from that.
Result<FoundZones> AskZones(Connection& sql, const std::vector<std::string>& names, const ZoneGrid& grid) {
  static Guarded<std::map<std::array<int64_t, 3>, FoundZones>> by_grid;
  const std::array key = {grid.from, grid.to, grid.step};
  FoundZones zones;
  std::vector<std::string_view> hashes;
  by_grid.With([&](auto& all) {
    const FoundZones& last = all[key];
    for (const std::string& name : names) {
      const auto found = last.find(name);
      hashes.push_back(found == last.end() ? std::string_view("-") : found->second->hash);
      if (found != last.end()) zones.insert(*found);
    }
  });
  for (const Row& row : TRY(AskPeriods(sql, names, grid, hashes))) {
    Sha256 hash;
    hash.Add(AsBytes(row.at(1)));
    const Sha256::Value value = hash.value();
    const auto zone = zones[row[0]] =
        std::make_shared<FoundZone>(FoundZone{fmt::format("{:02x}", fmt::join(ByteView(value).first(16), "")),
                                              EncodeZone(TRY(ParsePeriods(row[1])))});
    by_grid.With([&](auto& all) { all[key][row[0]] = zone; });
  }
  return zones;
}

// A row for each of the zones that the server has, with its own spelling of the name.
Result<Rows> TryZones(Connection& sql, const std::vector<std::string>& names) {
  const std::string query = fmt::format(
      "SELECT name FROM string_to_table($1, ':') tried, set_config('timezone', tried, true) name WHERE {}",
      kListable);
  std::set<Row> found;
  for (std::vector<std::span<const std::string>> batches = {names}; !batches.empty();) {
    const std::span batch = batches.back();
    batches.pop_back();
    const Result<Rows> rows = sql.Query(query, {fmt::to_string(fmt::join(batch, ":"))});
    if (rows) {
      found.insert(rows->begin(), rows->end());
    } else if (rows.error().code != kNoSuchValue) {
      return Fail(rows.error());
    } else if (const size_t half = batch.size() / 2; half > 0) {
      batches.insert(batches.end(), {batch.first(half), batch.subspan(half)});
    }
  }
  return Rows(found.begin(), found.end());
}

// At least a year each way. It moves once in 388 days.
ZoneGrid NearestYears() {
  constexpr int64_t kStride = 1 << 25;
  const int64_t from = (WallNow().time_since_epoch() / 1s / kStride - 1) * kStride;
  return {from, from + 3 * kStride, kGridsForDigests[0].step};
}

std::filesystem::file_time_type TimeOfChange(const Path& directory) {
  std::error_code ignored;
  return std::filesystem::last_write_time(directory, ignored);
}

}  // namespace

Result<ZoneRules> AskZone(Connection& sql, const std::string& name) {
  return ParsePeriods(TRY(OnlyRow(TRY(AskPeriods(sql, {name}, kGridForRules)), 2))[1]);
}

Result<Abbreviations> AskAbbreviations(Connection& sql, const std::string& name, const ZoneGrid& grid) {
  // From version 18 on, those of the session's zone come first. Naming the session's own set would read the
  // file again, which may have been edited since the last reload.
  TRY(sql.Query(
      "SELECT set_config('timezone', '0', false), CASE WHEN current_setting('timezone_abbreviations') <> $1 "
      "THEN set_config('timezone_abbreviations', $1, false) END",
      {name}));
  const auto [from, to, step] = grid;
  const Result<Rows> rows =
      sql.Query(kAbbreviations, {std::to_string(from), std::to_string(to), std::to_string(step)});
  TRY(sql.Query("RESET timezone; RESET timezone_abbreviations"));
  Abbreviations set;
  for (const Row& row : TRY(rows)) set[row.at(0)] = row.at(1);
  return set;
}

Result<Rows> ZoneSettings(const Inventory& inventory, Connection& sql) {
  return Rows{TRY(ValuesInUse("TimeZone", inventory, sql)),
              TRY(ValuesInUse("timezone_abbreviations", inventory, sql)),
              {TRY(sql.QueryValue(kLoadTime))}};
}

ZoneSurvey::ZoneSurvey(Path memory) : memory_(std::move(memory)) {
  std::istringstream lines(memory_.empty() ? "" : RealDisk().ReadFile(memory_).value_or(""));
  std::string name;
  for (uint32_t digest = 0; lines >> name >> digest;)
    (name.starts_with(kSignKey) ? signs_when_asked_[name.substr(kSignKey.size())] : digests_[name]) = digest;
  if (const auto grids = digests_.extract(kGridsKey); !grids || grids.mapped() != kGridsForDigests.size())
    digests_.clear();
  PutTablesAway();
}

void ZoneSurvey::PutTablesAway() {
  tables_ = Interned(Tables{std::exchange(digests_, {}), std::exchange(listed_, {}),
                            std::exchange(signs_, {}), std::exchange(signs_when_asked_, {})});
}

void ZoneSurvey::Remember() const {
  if (memory_.empty()) return;
  std::string text = fmt::format("{} {}\n", kGridsKey, kGridsForDigests.size());
  for (const auto& [name, digest] : digests_) text += fmt::format("{} {}\n", name, digest);
  for (const auto& [name, sign] : signs_when_asked_) text += fmt::format("{}{} {}\n", kSignKey, name, sign);
  if (const Result<> saved = RealDisk().ReplaceFile(memory_, text); !saved)
    spdlog::warn("{}", saved.error().Text());
}

bool ZoneSurvey::Outdated() const {
  return signs_unheeded_ || std::ranges::any_of(directories_, [](const auto& one) {
           return TimeOfChange(one.first) != one.second;
         });
}

Result<> ZoneSurvey::AddTo(Inventory& inventory, Connection& sql, const Path& directory, size_t in_turn,
                           const std::function<void()>& meanwhile) {
  directory_ = directory;
  digests_ = tables_->digests;
  listed_ = tables_->listed;
  signs_ = tables_->signs;
  signs_when_asked_ = tables_->signs_when_asked;
  Result<> surveyed = Survey(inventory, sql, in_turn, meanwhile);
  PutTablesAway();
  return surveyed;
}

Result<> ZoneSurvey::Survey(Inventory& inventory, Connection& sql, size_t in_turn,
                            const std::function<void()>& meanwhile) {
  const Tables& before = *tables_;
  in_use_ = TRY(ValuesInUse("TimeZone", inventory, sql));
  in_use_.emplace_back("localtime");  // It differs between machines, and pg_timezone_names lists it.
  if (session_ != sql.server_pid()) TRY(ReadSigns(sql));
  session_ = sql.server_pid();
  if (to_do_ == 0) TRY(ListZones(sql));
  TRY(Digest(sql, TRY(ChooseZones(sql, in_turn)), meanwhile));
  if (digests_ != before.digests) abbreviations_as_of_.clear();  // Some follow a zone.
  inventory.zone_digests = PackDigests(digests_);
  // With one that no mirror has, each refuses the zones that we missed, and its own list.
  if (list_refused_) inventory.zone_digests += PackDigests({{"", 0}});
  inventory.zone_grids = kGridsForDigests.size();
  if (digests_ != before.digests || signs_when_asked_ != before.signs_when_asked) Remember();

  for (const auto& [name, digest] : digests_) {
    if (IsAlsoRule(name)) inventory.rule_zones.insert(name);
    if (!UsualZones().contains(name) && inventory.unusual_zones.size() < kMostUnusual)
      inventory.unusual_zones.insert(name);
  }
  for (const std::string& name : in_use_) {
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
  as_of.push_back(TRY(sql.QueryValue(kLoadTime)));
  // A session that chooses a set reads its file afresh, which we may be unable to watch.
  ZoneGrid seasons = NearestYears();
  seasons.step = kGridForAbbreviations.step;
  for (const auto& [name, text] : abbreviations_) {
    const Result<Abbreviations> set = AskAbbreviations(sql, name, seasons);
    as_of.push_back(set ? EncodeAbbreviations(*set, {}) : "");
  }
  if (as_of != abbreviations_as_of_) {
    std::map<std::string, std::string> found;
    Abbreviations base;
    for (const std::string& name : sets) {
      const Result<Abbreviations> set = AskAbbreviations(sql, name);
      if (set) found[name] = EncodeAbbreviations(*set, base);
      if (set && name == kDefaultSet) base = *set;
      if (set || set.error().code == kNoSuchValue) continue;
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

Result<> ZoneSurvey::ReadSigns(Connection& sql) {
  directories_.clear();
  if (!directory_.empty()) directories_[directory_] = TimeOfChange(directory_);
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator at(directory_, error), end; !error && at != end;
       at.increment(error)) {
    if (std::error_code ignored; at->is_directory(ignored)) directories_[*at] = TimeOfChange(*at);
  }
  const auto before = std::exchange(file_digests_, RecentDigests(directory_, 0s));
  const auto same_name = [](const auto& a, const auto& b) { return a.first == b.first; };
  if (to_do_ == 0 || !std::ranges::equal(*before, *file_digests_, same_name)) TRY(ListZones(sql));

  auto zones = AskZones(sql, listed_, NearestYears());
  if (!zones && zones.error().code == kNoSuchValue) {
    TRY(ListZones(sql));
    zones = AskZones(sql, listed_, NearestYears());
  }
  signs_ = *file_digests_;
  for (const auto& [name, zone] : TRY(std::move(zones))) signs_[name] ^= DigestOf(name, zone->encoded);
  return {};
}

Result<std::vector<std::string>> ZoneSurvey::ChooseZones(Connection& sql, size_t in_turn) {
  // The postmaster keeps this one's rules, so they change with a restart and not with the file.
  const std::string kept = TRY(sql.QueryValue("SHOW log_timezone"));
  std::set<std::string> chosen;
  size_t changed = 0;
  for (const std::string& name : listed_) {
    if (!digests_.contains(name) || name == kept ||
        (signs_[name] != signs_when_asked_[name] && ++changed <= kChangedAtOnce))
      chosen.insert(name);
  }
  signs_unheeded_ = changed > kChangedAtOnce;
  for (size_t i = 0; i < in_turn && to_do_ > 0; ++i) chosen.insert(listed_[--to_do_]);
  return std::vector(chosen.begin(), chosen.end());
}

// Those that the server had, those that it uses, and those of this machine.
Result<Rows> ZoneSurvey::TryLikelyZones(Connection& sql) const {
  // A mirror that knew nothing of these might read them as rules.
  std::set<std::string> names = {"EST5EDT", "CST6CDT", "MST7MDT", "PST8PDT"};
  for (const auto& [name, digest] : digests_) names.insert(name);
  for (const std::string& name : in_use_) {
    if (!IsAlsoRule(name)) names.insert(name);
  }
  for (const Path& place : {directory_, Path("/usr/share/zoneinfo")}) {
    FileDigests zones([](const std::string& file) {
      return file.starts_with("TZif") ? std::optional<std::string>("") : std::nullopt;
    });
    for (const auto& [name, digest] : zones.Take(place)) names.insert(name);
  }
  std::erase_if(names, [](const std::string& name) { return name.find(':') != std::string::npos; });
  return TryZones(sql, {names.begin(), names.end()});
}

// Begins a round.
Result<> ZoneSurvey::ListZones(Connection& sql) {
  const Result<Rows> list = sql.Query(fmt::format("SELECT name FROM pg_timezone_names WHERE {}", kListable));
  const bool refused = !list && std::ranges::count(kBadEntry, list.error().code) > 0;
  if (refused && !list_refused_)
    spdlog::warn("the plant cannot list its time zones, so mirrors refuse pg_timezone_names too: {}",
                 list.error().Text());
  const Rows rows = TRY(refused ? TryLikelyZones(sql) : list);
  list_refused_ = refused;
  listed_.clear();
  listed_.reserve(rows.size());
  Digests digests;
  Digests signs;
  for (const Row& row : rows) {
    listed_.push_back(row.at(0));
    digests.insert(digests_.extract(row[0]));
    signs.insert(signs_when_asked_.extract(row[0]));
  }
  to_do_ = listed_.size();
  digests_ = std::move(digests);
  signs_when_asked_ = std::move(signs);
  abbreviations_as_of_.clear();
  return {};
}

Result<> ZoneSurvey::Digest(Connection& sql, const std::vector<std::string>& names,
                            const std::function<void()>& meanwhile) {
  for (auto from = names.begin(), to = from; from != names.end(); from = to) {
    if (from != names.begin()) meanwhile();
    to += std::min<ptrdiff_t>(names.end() - from, kZonesAtOnce);
    std::map<std::string, std::string> found;
    for (const ZoneGrid& grid : kGridsForDigests) {
      for (const auto& [name, zone] : TRY(AskZones(sql, {from, to}, grid))) found[name] += zone->encoded;
    }
    for (const auto& [name, text] : found) {
      digests_[name] = DigestOf(name, text);
      signs_when_asked_[name] = signs_[name];
    }
  }
  return {};
}

}  // namespace pgdiode
