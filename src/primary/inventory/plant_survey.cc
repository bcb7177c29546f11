#include "primary/inventory/plant_survey.h"

#include "primary/inventory/collations.h"
#include "primary/inventory/format_digests.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

// Each refusal is a line in the plant's log.
constexpr auto kRetryRefusedDatabase = 10min;
// New and changed databases beyond these wait for the next pass, so that the heartbeat is not held up for
// long.
constexpr auto kTimeForNewDatabases = 1s;
constexpr auto kHeadStartOfChanged = 10min;
constexpr size_t kMostUnseenNamed = 10;  // An inventory must fit in a frame.
// Together with a caller's second, these find an overwritten zone file within a minute. One that is
// replaced, as by a package manager, changes its directory and is found at once.
constexpr Duration kZoneFilesInterval = 20s;
constexpr Duration kZoneFilesAge = 30s;
// Zones whose files may be hidden from us are asked for this often, and this many in turn. That takes a new
// session, which costs both sides more than all the rest of a pass. A round takes 100 s at most.
constexpr Duration kUnseenZonesLife = 19s;
constexpr size_t kUnseenZonesInTurn = 150;

// The custom settings that functions, views and row-security policies read by name. Printing a policy would
// lock its table, so the name is taken from its stored form: the bytes of a constant, after a header of four.
constexpr const char* kSettingsRead = R"(
    SELECT name FROM (
        SELECT m[1] FROM pg_proc, regexp_matches(prosrc, 'current_setting\s*[(]\s*''([^'']+)', 'gi') m
        WHERE oid >= 16384 AND strpos(lower(prosrc), 'current_setting') > 0
        UNION SELECT (SELECT string_agg(chr(greatest(byte::int, 1)), '') FROM string_to_table(m[1], ' ') byte)
        FROM (SELECT polqual::text FROM pg_policy UNION SELECT prosqlbody::text FROM pg_proc WHERE oid >= 16384
              UNION SELECT ev_action::text FROM pg_rewrite
              WHERE oid >= 16384 AND ev_action::text LIKE ANY ('{%:funcid 2077 %,%:funcid 3294 %}')) trees (tree),
            regexp_matches(tree,
            ':funcid (?:2077|3294) [^{]*[{]CONST [^[]*[[] (?:-?\d+ ){4}([\d ]*\d) []]', 'g') m) names (name)
    WHERE name ~ '^[\w$]+([.][\w$]+)+$')";

void AddCollations(Inventory& inventory, const CollationUsers& users) {
  constexpr int64_t kTemplate = 1;  // What it uses is the whole server's.
  constexpr size_t kMostListed = 10;
  for (const auto& [collation, databases] : users) {
    inventory.collations.insert(collation);
    if (!databases.contains(kTemplate) && databases.size() <= kMostListed)
      inventory.collation_users[collation.Key()] = databases;
  }
}

void DropUnusedPackages(Inventory& inventory) {
  inventory.all_packages = false;
  std::erase_if(inventory.extension_packages, [&](const auto& package) {
    return std::ranges::count(inventory.extensions, package.first, &Inventory::Extension::name) == 0;
  });
}

Result<std::map<std::string, int64_t>> ReadNumbers(Connection& sql, const char* query) {
  std::map<std::string, int64_t> numbers;
  for (const Row& row : TRY(sql.Query(query))) numbers[row.at(0)] = TRY(ParseInteger(row.at(1)));
  return numbers;
}

Result<> ReadPackages(Inventory& inventory, Connection& sql) {
  // plpgsql is part of the server.
  const Result<Rows> rows =
      sql.Query("SELECT name, default_version FROM pg_available_extensions() WHERE name <> 'plpgsql'");
  // One control file that is malformed or forbidden fails the list, and is no reason to stop mirroring.
  if (!rows && (rows.error().code.starts_with("42") || rows.error().code.starts_with("22") ||
                rows.error().code.starts_with("58")))
    return {};
  // Mirrors thus compare an extension before the plant creates it.
  for (const Row& row : TRY(rows)) inventory.extension_packages[row.at(0)] = row.at(1);
  inventory.all_packages = true;
  return {};
}

Result<Inventory> ReadServerFacts(Connection& sql) {
  Inventory inventory;
  inventory.version = sql.server_version();
  inventory.sender_version = PGDIODE_VERSION;
  inventory.superuser =
      TRY(sql.QueryValue("SELECT rolname FROM pg_roles WHERE rolsuper OR oid = 10 ORDER BY NOT (rolsuper AND "
                         "rolcanlogin), oid LIMIT 1"));
  inventory.machine = TRY(sql.QueryValue("SELECT substring(version() FROM ' on ([^-, ]+)')"));
  inventory.limits = TRY(ReadNumbers(sql, R"(
      SELECT name, setting FROM pg_settings WHERE name IN ('max_connections', 'max_worker_processes',
          'max_wal_senders', 'max_prepared_transactions', 'max_locks_per_transaction',
          'max_replication_slots', 'max_active_replication_origins'))"));
  // The size of a segment travels with the WAL.
  inventory.architecture = TRY(ReadNumbers(sql, R"(
      SELECT key, CASE value WHEN 'true' THEN '1' WHEN 'false' THEN '0' ELSE value END
      FROM pg_control_init() facts, jsonb_each_text(to_jsonb(facts))
      WHERE key <> 'bytes_per_wal_segment')"));
  inventory.tablespaces = TRY(ReadNumbers(sql,
                                          "SELECT spcname, oid FROM pg_tablespace WHERE spcname !~ "
                                          "'^pg_(default|global)$' ORDER BY oid LIMIT 10"));
  return inventory;
}

}  // namespace

PlantSurvey::PlantSurvey(const std::string& conninfo, const std::stop_token& stop, const Path& names_file)
    : conninfo_(conninfo),
      stop_(stop),
      settings_(conninfo, stop, names_file),
      zones_(names_file.empty() ? Path() : names_file.parent_path() / "time-zones") {}

Result<> PlantSurvey::LookInto(Database& database, Connection& sql) {
  Database found{.name = database.name, .seen = true, .due = Now(), .read_at = Now()};
  found.collations = TRY(ReadCollationsInUse(sql));
  found.collation_digests = TRY(collation_digests_.Take(sql));
  for (const Row& row : TRY(sql.Query("SELECT extname, extversion FROM pg_extension"))) {
    found.extensions.insert({row.at(0), row.at(1)});
  }
  for (const Row& row : TRY(QueryInPieces(sql, kSettingsRead, 1))) found.settings_read.insert(row.at(0));
  database = std::move(found);
  return {};
}

void PlantSurvey::NoteChanged(int64_t oid) {
  const auto known = databases_.find(oid);
  if (known != databases_.end() && !known->second.refused) known->second.changed = true;
}

// A session that chooses a set of abbreviations reads its file afresh, with no reload.
bool PlantSurvey::NoteAbbreviationFiles() {
  if (dictionaries_.empty()) return false;
  Digests digests = abbreviation_files_.Take(dictionaries_.parent_path() / "timezonesets");
  if (digests == abbreviation_digests_) return false;
  abbreviation_digests_ = std::move(digests);
  zones_.ExpireAbbreviations();
  zones_hold_for_.reset();
  return true;
}

// An update renames files into that directory.
std::filesystem::file_time_type PlantSurvey::TimeOfPackages() const {
  if (dictionaries_.empty()) return {};
  std::error_code ignored;
  return last_write_time(dictionaries_.parent_path() / "extension", ignored);
}

Result<bool> PlantSurvey::PackagesOutdated(Connection& sql) const {
  if (sees_files_) return false;
  Inventory found;
  TRY(ReadPackages(found, sql));
  return found.extension_packages != packages_.extensions ||
         TRY(TakeFormatDigests(sql, packages_.locales)) != packages_.formats;
}

bool PlantSurvey::FilesOutdated() {
  bool zones_changed = NoteAbbreviationFiles() || zones_.Outdated();
  if (zones_hold_for_ && Now() >= zone_files_due_) {
    zone_files_due_ = Now() + kZoneFilesInterval;
    zones_changed |= zones_.Overwritten(kZoneFilesAge);
  }
  if (zones_changed) zones_hold_for_.reset();
  return zones_changed || TimeOfPackages() != time_of_packages_ ||
         dictionary_files_.Take(dictionaries_) != dictionary_digests_;
}

bool PlantSurvey::HasMoreToFind(Instant quiet_from) const {
  if (!zones_hold_for_ || Now() >= zones_expire_at_ || enter_from_->size() > databases_.size()) return true;
  return std::ranges::any_of(databases_, [&](const auto& entry) {
    return entry.second.read_at < quiet_from && entry.second.due <= Now();
  });
}

// Unless the pass is `routine`, a start or a change waits for it, so zones get their turn only if that is
// due.
Result<> PlantSurvey::AddZones(Inventory& inventory, Connection& sql, const LocalServer& local, bool routine,
                               const std::function<void()>& meanwhile) {
  const Rows settings = TRY(ZoneSettings(inventory, sql));
  const bool expired = Now() >= zones_expire_at_;
  if (settings != zones_hold_for_ || expired) {
    zones_hold_for_.reset();
    // A session keeps the rules that it has once read, so this takes a new one.
    ConnectOptions options = PlantSessionBeside(sql);
    options.waits_for_lock = [&] { return meanwhile(), false; };
    Connection fresh = TRY(OpenPlantSession(conninfo_, options, Need::kOptional, stop_));
    Inventory found{.settings = inventory.settings};
    const bool has_turn = routine || (expired && zones_expire_at_ != Instant());
    const bool catches_up = !sees_files_ && expired && has_turn;
    const Instant began = Now();
    const size_t in_turn = !has_turn ? 0 : catches_up ? kUnseenZonesInTurn : ZoneSurvey::kZonesAtOnce;
    TRY(zones_.AddTo(found, fresh, local.zones, in_turn, meanwhile));
    found.settings.clear();
    last_zones_ = std::move(found);
    if (zones_.complete()) zones_hold_for_ = settings;
    if (sees_files_ || catches_up || zones_expire_at_ == Instant())
      zones_expire_at_ = began + (sees_files_ ? kLongestLife : kUnseenZonesLife);
    zone_files_due_ = Now() + kZoneFilesAge;
  }
  inventory.zones = last_zones_.zones;
  inventory.zone_digests = last_zones_.zone_digests;
  inventory.zone_grids = last_zones_.zone_grids;
  inventory.rule_zones = last_zones_.rule_zones;
  inventory.unusual_zones = last_zones_.unusual_zones;
  inventory.abbreviations = last_zones_.abbreviations;
  return {};
}

Result<Inventory> PlantSurvey::Take(Connection& sql, const std::function<void()>& meanwhile,
                                    Instant quiet_from) {
  Inventory inventory = TRY(ReadServerFacts(sql));

  std::map<int64_t, Database> current;
  std::set<int64_t> unseen;
  const auto note_unseen = [&](int64_t oid, const std::string& name) {
    unseen.insert(oid);
    if (unseen.size() <= kMostUnseenNamed) inventory.unseen.insert("database " + name);
    inventory.unnamed_unseen += unseen.size() > kMostUnseenNamed;
  };
  std::map<int64_t, Instant> enter_from;
  // A limit of -2 marks what is left of an interrupted DROP DATABASE.
  for (const Row& row : TRY(QueryInPieces(sql,
                                          "SELECT oid, datname, has_database_privilege(oid, 'CONNECT')"
                                          " FROM pg_database WHERE datallowconn AND datconnlimit <> -2",
                                          3))) {
    const int64_t oid = TRY(ParseInteger(row.at(0)));
    if (row.at(2) == "t") {
      enter_from[oid] =
          enter_from_ ? enter_from_->try_emplace(oid, Now() + kLeaveNewDatabase).first->second : Instant();
      if (Now() < enter_from[oid]) continue;
      current[oid] = databases_[oid];
      current[oid].name = row[1];
    } else {
      note_unseen(oid, row[1]);
    }
  }
  databases_ = std::move(current);
  enter_from_ = std::move(enter_from);

  const std::set<int64_t> locked = TRY(LockedDatabases(sql));
  const Instant began = Now();
  while (true) {
    const auto due = [&](const auto& entry) {
      if (locked.contains(entry.first) || entry.second.read_at >= quiet_from) return began;
      // Of those that have changed, the one that has waited longest comes first.
      return entry.second.changed ? entry.second.due - kHeadStartOfChanged : entry.second.due;
    };
    const auto next = std::ranges::min_element(databases_, {}, due);
    if (next == databases_.end() || due(*next) >= began) break;
    Database& database = next->second;
    const bool out_of_turn = std::exchange(database.changed, false) || database.due == Instant();
    const Result<> looked = Visit(
        conninfo_, sql, next->first, VisitBeside(sql, database.name),
        [&](Connection& visit) { return LookInto(database, visit); }, stop_, meanwhile);
    // A database that will not let us in keeps what was last seen of it, and is no reason to stop mirroring.
    if (!looked) {
      if (looked.error().code == kStopped) return Fail(looked.error());
      database.due = Now();
      if (looked.error().code != kGaveWay) {
        database.due += database.seen ? 1min : kRetryRefusedDatabase;
        database.refused = true;
      }
    }
    if (!out_of_turn || Now() - began > kTimeForNewDatabases) break;
  }

  std::set<std::string> settings_read;
  std::map<std::string, Instant> digests_read_at;  // The latest counts.
  CollationUsers users = TRY(ReadDefaultCollations(sql));
  for (const auto& [oid, database] : databases_) {
    settings_read.insert(database.settings_read.begin(), database.settings_read.end());
    for (const Inventory::Collation& collation : database.collations) users[collation].insert(oid);
    for (const auto& [definition, digest] : database.collation_digests) {
      if (!digests_read_at.contains(definition) && digests_read_at.size() == kMostCollationDigests) continue;
      if (database.read_at < digests_read_at[definition]) continue;
      digests_read_at[definition] = database.read_at;
      inventory.collation_digests[definition] = digest;
    }
    inventory.extensions.insert(database.extensions.begin(), database.extensions.end());
    if (database.seen) continue;
    note_unseen(oid, database.name);
    inventory.survey_unfinished |= !database.refused;
  }
  inventory.collators = TRY(ReadCollators(sql));
  // A database that we cannot look into may use any collation.
  for (const int64_t oid : unseen) {
    for (const Inventory::Collation& collator : inventory.collators) users[collator].insert(oid);
  }
  AddCollations(inventory, users);
  TRY(settings_.AddTo(inventory, sql, settings_read));
  const LocalServer local = TRY(FindLocalServer(sql));
  dictionaries_ = local.dictionaries;
  NoteAbbreviationFiles();
  sees_files_ = local.same_files && !local.zones.empty();
  time_of_packages_ = TimeOfPackages();
  TRY(ReadPackages(inventory, sql));
  TRY(AddZones(inventory, sql, local, quiet_from != Instant::max(), meanwhile));
  dictionary_digests_ = dictionary_files_.Take(dictionaries_);
  inventory.dictionary_digests = PackDigests(dictionary_digests_);
  inventory.format_digests = TRY(TakeFormatDigests(sql, inventory.settings));
  packages_.extensions = inventory.extension_packages;
  packages_.formats = inventory.format_digests;
  packages_.locales = inventory.settings;
  std::erase_if(packages_.locales, [](const auto& setting) { return !setting.first.starts_with("lc_"); });
  if (EncodeInventory(inventory).size() > kMaxInventoryBytes) {
    DropUnusedPackages(inventory);
    FitInFrame(inventory);
  }
  return inventory;
}

}  // namespace pgdiode
