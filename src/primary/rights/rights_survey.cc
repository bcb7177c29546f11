#include "primary/rights/rights_survey.h"

#include <fmt/ranges.h>

#include "base/thread.h"
#include "pgformat/commit_record.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/rights/rights_queries.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

// A commit is in the WAL a moment before other sessions see it.
constexpr Duration kUntilVisible = 50ms;
// Each failure to read a database is a line in the plant's log. A refusal lasts, so it is tried seldom. Any
// other trouble may end at any moment, so the wait is a small share of how long it has lasted.
constexpr std::array<Duration, 3> kRetries = {2s, 1min, 10min};
constexpr int kRetryShare = 20;
constexpr int kSearchShare = 20;
// A database that cannot be read for this long counts as one that refuses the sender, unless it is only
// locked.
constexpr Duration kUntilUnseen = 30s;
// Retention often detaches a partition just before it drops it, which must end no audit.
constexpr Duration kUntilDropped = 5s;
// Nor must a view that is made again, and gets its grants in a later commit. A drop waits as long for that.
constexpr Duration kUntilGranted = 3s;

// No reader can enter a database in which no role is named. A limit of -2 marks an interrupted DROP DATABASE.
constexpr const char* kDatabases = R"(
  SELECT oid, datname, has_database_privilege(oid, 'CONNECT') FROM pg_database
  WHERE datallowconn AND datconnlimit <> -2 AND oid IN (
    SELECT CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END FROM pg_shdepend))";

// A transaction holds this lock until its commit is visible, also while it waits for a synchronous standby.
constexpr const char* kInProgress = R"(
  SELECT unnest(ARRAY[transactionid, CASE WHEN pid IS NULL THEN '0' ELSE transactionid END])
  FROM pg_locks WHERE locktype = 'transactionid')";

// Those among some databases that a reader may enter, and the sender's role. Mirrors may name another group.
constexpr const char* kUnseenWithReaders = R"(
  SELECT quote_ident(current_user), quote_ident(current_database()), string_agg(quote_ident(datname), ', ' ORDER BY datname)
  FROM pg_database d WHERE oid = ANY ('{{{}}}') AND EXISTS (
    SELECT FROM pg_roles r, (SELECT DISTINCT refobjid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
      AND d.oid = CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END) named
    WHERE rolcanlogin AND NOT rolsuper AND pg_has_role(r.oid, to_regrole('pgdiode_readers')::oid, 'MEMBER')
      AND pg_has_role(r.oid, refobjid, 'MEMBER') AND has_database_privilege(r.oid, d.oid, 'CONNECT')))";

Result<std::optional<Error>> FindLackingGrants(Connection& sql, const std::set<Oid>& unseen,
                                               bool sees_versions) {
  if (unseen.empty() && sees_versions) return std::nullopt;
  const Row row = TRY(OnlyRow(TRY(sql.Query(fmt::format(kUnseenWithReaders, fmt::join(unseen, ",")))), 3));
  std::vector<std::string> costs;
  std::vector<std::string> cures;
  if (!sees_versions) {
    costs.emplace_back(
        "the sender cannot see whether a password has changed, so a mirror at a gap admits nobody");
    cures.push_back(
        fmt::format("in the database {}, run GRANT SELECT (oid, xmin) ON pg_authid TO {}", row[1], row[0]));
  }
  if (!row[2].empty()) {
    costs.push_back(
        fmt::format("the sender cannot enter {}, so a mirror whose replay lags admits nobody there", row[2]));
    cures.push_back(
        fmt::format("run GRANT CONNECT ON DATABASE {} TO {}, and admit it in pg_hba.conf", row[2], row[0]));
  }
  if (costs.empty()) return std::nullopt;
  return Error{fmt::to_string(fmt::join(costs, "; ")), fmt::to_string(fmt::join(cures, "; "))};
}

// A wait in a reading that succeeds counts as the plant's work, and so puts off the next.
ConnectOptions Impatient(ConnectOptions options) {
  options.settings["lock_timeout"] = "100ms";
  return options;
}

}  // namespace

void RightsSurvey::Database::NoteFailure(const Error& error) {
  if (failures == 0) failing_since = Now();
  const bool refused = error.message.find("pg_hba.conf") != std::string::npos;  // In any language.
  retry_at = Now() + (refused ? kRetries[std::min<size_t>(failures, kRetries.size() - 1)]
                              : std::clamp((Now() - failing_since) / kRetryShare, kRetries[0], kRetries[1]));
  unseen |= refused || (error.code != "55P03" && Now() > failing_since + kUntilUnseen);
  ++failures;
}

RightsSurvey::RightsSurvey(std::string conninfo, ServerLife server, std::stop_token stop)
    : conninfo_(std::move(conninfo)), server_(std::move(server)), stop_(std::move(stop)) {}

bool RightsSurvey::due() const {
  return repeating_ || !vanished_.empty() || std::ranges::any_of(databases_, [](const auto& database) {
           return (database.second.search_owed && Now() >= database.second.search_at) ||
                  ((database.second.failures > 0 || database.second.put_off) &&
                   Now() >= database.second.retry_at);
         });
}

// Afterwards `relations` are those that were looked for.
Result<RightsReport> RightsSurvey::ReadGrants(Connection& sql, Oid oid, std::set<Oid>& relations) const {
  for (const Securable& securable : fresh_) {
    if (securable.database == oid && securable.kind == Securable::kRelation)
      AddRelations(relations, {securable.oid});
  }
  if (!relations.contains(kAnyRelation)) {
    RightsReport report = TRY(ReadChangedRights(sql, oid, relations));
    // Each relation's entry says who may use its schema.
    const auto changes_schema = [&](const auto& entry) {
      return entry.first.kind == Securable::kSchema && known_.contains(entry.first) &&
             known_.at(entry.first).rights != entry.second.rights;
    };
    if (std::ranges::none_of(report, changes_schema)) return report;
    relations = {kAnyRelation};
  }
  return ReadObjectRights(sql, oid);
}

Result<RightsReport> RightsSurvey::ReadInside(Connection& sql, Oid oid, Database& database) {
  RightsReport report = TRY(ReadGrants(sql, oid, database.relations));
  const Instant began = Now();
  database.search_owed = began < database.search_at;
  if (database.search_owed) return report;
  report.merge(TRY(ReadLargeObjectOwners(sql, oid)));
  const Duration took = Now() - began;
  searching_ += took;
  database.search_at = began + kSearchShare * took;
  return report;
}

Result<RightsReport> RightsSurvey::Enter(Oid oid, const std::string& name, Connection& peer,
                                         Database& database) {
  RightsReport report;
  const auto read = [&](Connection& sql) -> Result<> {
    report = TRY(ReadInside(sql, oid, database));
    return {};
  };
  TRY(Visit(conninfo_, peer, oid, Impatient(VisitBeside(peer, name)), read, stop_));
  return report;
}

void RightsSurvey::ReadAgain(const Securable& relation) {
  fresh_.insert(relation);
  databases_[relation.database].changed = true;
  repeating_ = true;
}

// A mirror forgets an entry once it has replayed that far, but needs these to judge a new membership.
void RightsSurvey::RepeatRestrictions() {
  for (const auto& [securable, holders] : known_) {
    if (holders.RestrictsByName()) ReadAgain(securable);
  }
}

void RightsSurvey::PutOffDetachment(const Securable& table, const Holders& before, Holders& now) {
  bool put_off = false;
  for (const Right& right : before.rights) {
    if (right.kind == Right::kParent && !now.rights.contains(right) &&
        Now() < detached_.try_emplace(table, Now()).first->second + kUntilDropped) {
      now.rights.insert(right);
      put_off = true;
    }
  }
  if (!put_off) detached_.erase(table);
}

void RightsSurvey::PutOffName(const Securable& view, Holders& now) {
  const auto name = std::ranges::find(now.rights, Right::kViewName, &Right::kind);
  if (name == now.rights.end()) return;
  if (!known_.empty() && !known_.contains(view)) new_views_.try_emplace(view, Now());
  const auto seen = new_views_.find(view);
  if (seen == new_views_.end()) return;
  if (Now() < seen->second + kUntilGranted) {
    now.rights.erase(name);
  } else {
    new_views_.erase(seen);
  }
}

RightsReport RightsSurvey::TakeDrops(Lsn position) {
  RightsReport drops;
  std::erase_if(vanished_, [&](const auto& entry) {
    const auto& [object, since] = entry;
    if (Now() < since + kUntilGranted) return false;
    Holders& drop = drops[{object.database, Securable::kDrop, object.oid}];
    drop.at = position;
    drop.rights.insert(Listing(object));
    return true;
  });
  return drops;
}

// A list also tells of what was dropped while no sender ran.
void RightsSurvey::ListObjects(const std::set<Oid>& databases, RightsReport& found) const {
  std::map<Oid, std::set<Right>> lists;
  for (const auto& entry : found) {
    const Securable& object = entry.first;
    if (IsListed(object)) lists[object.database].insert(Listing(object));
  }
  for (const auto& entry : vanished_) lists[entry.first.database].insert(Listing(entry.first));
  for (const Oid oid : databases) found[{oid, Securable::kObjects, oid}].rights = std::move(lists[oid]);
}

Result<RightsReport> RightsSurvey::Read(const ChangedRelations& changed) {
  for (auto& [oid, database] : databases_) {
    if (Now() >= database.search_at && std::exchange(database.search_owed, false)) database.changed = true;
    for (const Oid which : {oid, kAnyDatabase}) {
      if (!changed.contains(which)) continue;
      database.changed = true;
      AddRelations(database.relations, changed.at(which));
    }
  }
  Connection sql = TRY(OpenPlantSession(conninfo_, Impatient(PlantSession(server_)), Need::kOptional, stop_));
  major_version_ = sql.server_version() / 10000;
  const Instant began = Now();
  const Row first = TRY(OnlyRow(TRY(sql.Query("SELECT pg_current_wal_insert_lsn(), current_database()")), 2));
  const Lsn position = TRY(ParseLsn(first[0]));
  Sleep(kUntilVisible, stop_);

  in_progress_.clear();
  for (const Row& row : TRY(sql.Query(kInProgress))) in_progress_.insert(TRY(ParseInteger(row.at(0))));
  const std::set<int64_t> locked = TRY(LockedDatabases(sql));
  Duration waited = kUntilVisible;
  searching_ = {};
  RightsReport found;
  std::map<Oid, Database> current;
  std::set<Oid> unseen;
  std::set<Oid> whole;           // All relations have been read in these.
  std::set<Oid> unread;          // What was last found in these stands.
  ChangedRelations partly_read;  // And so does that of the other relations in these.
  for (const Row& row : TRY(QueryInPieces(sql, kDatabases, 3))) {
    const auto oid = static_cast<Oid>(TRY(ParseInteger(row.at(0))));
    Database& database = current[oid];
    if (row.at(2) != "t") {
      unseen.insert(oid);
      continue;
    }
    const bool is_new = !known_.empty() && !databases_.contains(oid);
    database = databases_[oid];
    if (database.changed && row[1] != first[1] && (is_new || locked.contains(oid))) {
      database.put_off = true;
      database.retry_at = std::max(database.retry_at, Now() + (is_new ? kLeaveNewDatabase : kRetries[0]));
    } else if (database.changed && Now() >= database.retry_at) {
      const Instant tried = Now();
      Result<RightsReport> read =
          row[1] == first[1] ? ReadInside(sql, oid, database) : Enter(oid, row[1], sql, database);
      if (read) {
        found.merge(*read);
        if (database.relations.contains(kAnyRelation)) {
          whole.insert(oid);
        } else {
          partly_read[oid] = database.relations;
        }
        database = {.changed = false,
                    .relations = {},
                    .search_owed = database.search_owed,
                    .search_at = database.search_at};
        continue;
      }
      database.NoteFailure(read.error());
      if (read.error().code != "57014") waited += Now() - tried;  // Only a statement's timeout means work.
    }
    unread.insert(oid);
    if (database.unseen) unseen.insert(oid);
  }
  found.merge(TRY(ReadSharedRights(sql)));
  const Lsn after = TRY(ParseLsn(TRY(sql.QueryValue("SELECT pg_current_wal_insert_lsn()"))));
  lacking_grants_ = TRY(FindLackingGrants(sql, unseen, !found[kAllRoleVersions].rights.empty()));
  for (const Oid oid : unseen) {
    const Securable insight{oid, Securable::kInsight, oid};
    found[insight] = {};
    if (changed.contains(oid) || changed.contains(kAnyDatabase)) fresh_.insert(insight);
  }
  // Nobody may connect to a database that has been dropped. Its entry stays, for mirrors that are far behind.
  for (const auto& entry : known_) {
    if (entry.first.kind == Securable::kConnect) found.try_emplace(entry.first);
  }
  cost_ = Now() - began - waited - searching_;

  databases_ = std::move(current);
  repeating_ = false;
  read_whole_ = !whole.empty();
  // Whether the reading has covered an entry, so that it is gone unless it was found.
  const auto covers = [&](const Securable& securable) {
    const Oid oid = securable.database;
    if (!IsInOwnDatabase(securable.kind) || !databases_.contains(oid)) return true;
    if (unread.contains(oid)) return false;
    if (securable.kind == Securable::kLargeObjectOwners) return !databases_.at(oid).search_owed;
    if (!partly_read.contains(oid)) return true;
    return securable.kind == Securable::kRelation ? partly_read.at(oid).contains(securable.oid)
                                                  : securable.kind != Securable::kObjects;
  };
  for (const auto& entry : known_) {
    const Securable& securable = entry.first;
    if (!whole.contains(securable.database) && !partly_read.contains(securable.database)) continue;
    if (found.contains(securable) || !covers(securable)) continue;
    if (IsListed(securable)) vanished_.try_emplace(securable, Now());
    if (securable.kind == Securable::kLargeObjectOwners) found.try_emplace(securable);
  }
  std::erase_if(vanished_, [&](const auto& entry) { return found.contains(entry.first); });
  RightsReport news = TakeDrops(position);
  ListObjects(whole, found);
  bool regrouped = false;
  for (auto& [securable, holders] : found) {
    holders.at = position;
    const auto before = known_.find(securable);
    if (before != known_.end()) PutOffDetachment(securable, before->second, holders);
    PutOffName(securable, holders);
    const bool differs = before == known_.end() || before->second.rights != holders.rights;
    // After a fork, the earlier position may be beyond the plant's.
    if (securable.kind == Securable::kRoleVersion && securable != kAllRoleVersions)
      holders.at = differs ? after : std::min(before->second.at, after);
    if (fresh_.erase(securable) > 0 || differs) news[securable] = holders;
    if (differs) fresh_.insert(securable);
    regrouped |= differs && securable.kind == Securable::kMemberships;
  }
  std::erase_if(known_, [&](const auto& entry) { return covers(entry.first); });
  for (auto& [securable, holders] : found) known_[securable] = std::move(holders);
  std::erase_if(fresh_, [&](const Securable& securable) { return !known_.contains(securable); });
  for (auto* put_off : {&detached_, &new_views_}) {
    std::erase_if(*put_off, [&](const auto& entry) { return !known_.contains(entry.first); });
    for (const auto& entry : *put_off) ReadAgain(entry.first);
  }
  if (regrouped) RepeatRestrictions();
  news[kEndOfReport].at = position;
  return news;
}

}  // namespace pgdiode
