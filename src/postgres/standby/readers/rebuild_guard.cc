#include "postgres/standby/readers/rebuild_guard.h"

#include <fmt/format.h>

#include "postgres/standby/readers/catalog_deadlocks.h"

namespace pgdiode {
namespace {

constexpr Duration kNoteInterval = 20ms;
constexpr size_t kMostNotes = 100'000;
// What replay has yet to reach takes at most three quarters of the list.
constexpr uint64_t kMostAhead = RebuildList::kEntries / 2;
constexpr size_t kMostRelations = RebuildList::kEntries / 4;
constexpr Duration kLongestQueue = 1s;
constexpr Duration kQueueInterval = 200ms;
constexpr Duration kPatience = 300ms;  // For an answer, while a catalog is locked.
constexpr Duration kBeforeWarning = 5s;

// With track_activities off, a transaction has no start, and only its lock on itself tells it from the next.
constexpr const char* kOlder = R"(
  SELECT pid, identity, pg_get_userbyid(usesysid),
    date_trunc('second', coalesce(xact_start, backend_start))
  FROM pg_stat_get_activity(NULL) a, coalesce(xact_start::text, CASE WHEN state = 'disabled' THEN (
    SELECT virtualtransaction FROM pg_lock_status() l WHERE l.pid = a.pid AND virtualxid = virtualtransaction) END) identity
  WHERE client_addr IS NOT NULL AND $1::oid IN (0, datid) AND ($2 OR backend_xmin IS NOT NULL)
    AND identity IS NOT NULL AND coalesce(xact_start, backend_start) <= now() - $3 * interval '1 microsecond'
  ORDER BY 4, 2)";

constexpr const char* kQueue = R"(
  SELECT FROM pg_lock_status() WHERE NOT granted AND locktype = 'relation' AND mode <> 'AccessExclusiveLock' LIMIT 1)";

}  // namespace

RebuildGuard::RebuildGuard(bool audit, StandbyBoard& board, Signal& wake)
    : audit_(audit), list_(board.rebuilds), wake_(wake) {
  list_.posted = 0;
}

bool RebuildGuard::MaySend(const Rebuild& rebuild) {
  return shared_.With([&](Shared& shared) {
    if (!shared.guarding) shared.unguarded_until = std::max(shared.unguarded_until, rebuild.end);
    if (rebuild.end <= std::max(shared.unguarded_until, shared.posted)) return true;
    if (audit_ && rebuild.safe_from != 0 && rebuild.end > shared.cleared) {
      if (!shared.held) shared.held = rebuild, wake_.Notify();
      return false;
    }
    if (!Post(rebuild, shared)) return false;
    shared.posted = rebuild.end;
    return true;
  });
}

bool RebuildGuard::Post(const Rebuild& rebuild, const Shared& shared) {
  RebuildList::Entry entry{};
  if (list_.posted >= kMostAhead && list_.Read(list_.posted - kMostAhead, entry) &&
      entry.after > shared.replayed)
    return false;
  const bool any = rebuild.relations.empty() || rebuild.relations.size() > kMostRelations;
  // A large object that is open has a snapshot of its own.
  const bool plans = rebuild.plans || any;
  entry = {.after = rebuild.after,
           .latest = rebuild.latest,
           .must_see = rebuild.must_see,
           .safe_from = shared.older_remain && rebuild.tablespace == 0 ? rebuild.safe_from : 0,
           .author = plans ? 0 : rebuild.author,
           .database = rebuild.database,
           .relation = 0,
           .tablespace = rebuild.tablespace,
           .locked_from = 0,
           .locked_after = 0,
           .locked_file = 0,
           .only_copies = rebuild.only_copies};
  if (any) return list_.Post(entry), true;
  for (const uint32_t relation : rebuild.relations) {
    const FileUnderLock file =
        rebuild.locked_out.contains(relation) ? rebuild.locked_out.at(relation) : FileUnderLock();
    entry.relation = relation;
    entry.locked_from = file.created.position;
    entry.locked_after = file.created.commit;
    entry.locked_file = file.number;
    list_.Post(entry);
  }
  return true;
}

Result<> RebuildGuard::Tend(Connection& session, Lsn replayed) {
  const std::optional<Rebuild> held = shared_.With([&](Shared& shared) {
    shared.guarding = true;
    shared.replayed = replayed;
    return shared.held;
  });
  if (audit_) NoteReplayed(replayed);
  if (!held || replayed < held->safe_from) return {};
  const Rows older = TRY(FindOlder(session, *held));
  answered_ = Now();
  if (older.empty()) return Clear(*held, /*older_remain=*/false), Result<>();

  waiting_.Set(true);
  if (waiting_.Over(kBeforeWarning)) {
    const Row& first = older.front();
    warning_ = fmt::format("replay waits for the transaction that {} began at {} in process {}", first[2],
                           first[3], first[0]);
  }
  // What was sent before may yet release the lock.
  if (replayed < held->after || Now() < next_look_at_queue_) return {};
  queue_.Set(!TRY(session.Query(kQueue)).empty());
  if (queue_.Over(kLongestQueue)) return Clear(*held, /*older_remain=*/true), Result<>();
  next_look_at_queue_ = Now() + kQueueInterval;
  return {};
}

void RebuildGuard::GiveWay(const Path& pgdata, Lsn replayed) {
  const std::optional<Rebuild> held = shared_.With([&](Shared& shared) {
    shared.replayed = std::max(shared.replayed, replayed);
    return shared.held;
  });
  unanswered_.Set(held && replayed >= held->after && Now() > answered_ + kPatience);
  if (unanswered_.Over(kPatience) && ReadWaits(pgdata).working.empty()) Clear(*held, /*older_remain=*/true);
}

void RebuildGuard::NoteReplayed(Lsn replayed) {
  const Instant now = Now();
  if (passed_.empty() || now > passed_.rbegin()->second + kNoteInterval) passed_.try_emplace(replayed, now);
  if (passed_.size() > kMostNotes) passed_.erase(passed_.begin());
  // The standby tells the age of a transaction by the wall clock, and it must never seem younger than it is.
  const Duration offset = WallNow().time_since_epoch() - now.time_since_epoch();
  const Duration setback = std::exchange(clock_offset_, offset).value_or(offset) - offset;
  if (setback > 100ms) clock_setbacks_ += setback;
}

// The oldest come first.
Result<Rows> RebuildGuard::FindOlder(Connection& session, const Rebuild& rebuild) {
  const auto passed = passed_.lower_bound(rebuild.safe_from);
  const Duration age = (passed != passed_.end() && !older_ ? Now() - passed->second : 0s) - clock_setbacks_;
  Rows rows = TRY(session.Query(
      kOlder, {std::to_string(rebuild.database), rebuild.plans ? "t" : "f", std::to_string(age / 1us)}));
  if (older_) std::erase_if(rows, [&](const Row& row) { return !older_->contains(row[1]); });
  older_.emplace();
  for (const Row& row : rows) older_->insert(row[1]);
  return rows;
}

void RebuildGuard::Clear(const Rebuild& rebuild, bool older_remain) {
  older_.reset();
  warning_.reset();
  waiting_.Set(false);
  unanswered_.Set(false);
  if (!older_remain) queue_.Set(false);
  shared_.With([&](Shared& shared) {
    shared.cleared = rebuild.end;
    shared.older_remain = older_remain;
    shared.held.reset();
  });
}

}  // namespace pgdiode
