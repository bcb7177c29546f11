#include "postgres/standby/readers/rebuild_guard.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/standby/access/data_directory.h"
#include "postgres/standby/readers/catalog_deadlocks.h"

namespace pgdiode {
namespace {

constexpr Duration kNoteInterval = 20ms;
constexpr size_t kMostNotes = 100'000;
constexpr Duration kStorm = 1s;  // Waits that are further apart leave replay time to catch up.
constexpr Duration kLull = 30ms;
// One command can make thousands in a row, which would each wait for a whole round of the Watch.
constexpr Duration kNextInRun = 2ms;
constexpr Duration kLongestRun = 20ms;
constexpr Duration kBeforeDeadlock = 1s;
constexpr Duration kPatience = 300ms;  // For an answer, while a catalog is locked.
constexpr Duration kBeforeWarning = 5s;
// A conflict does not end a session whose client has stopped reading.
constexpr Duration kBeforeTerminating = 300ms;

// With track_activities off, a transaction has no start, and only its lock on itself tells it from the next.
constexpr const char* kOlder = R"(
  SELECT pid, identity, wait_event_type IS NOT DISTINCT FROM 'Lock', pg_get_userbyid(usesysid),
    date_trunc('second', coalesce(xact_start, backend_start))
  FROM pg_stat_get_activity(NULL) a, coalesce(xact_start::text, CASE WHEN state = 'disabled' THEN (
    SELECT virtualtransaction FROM pg_lock_status() l WHERE l.pid = a.pid AND virtualxid = virtualtransaction) END) identity
  WHERE client_addr IS NOT NULL AND $1::oid IN (0, datid) AND ($2 OR backend_xmin IS NOT NULL)
    AND identity IS NOT NULL AND coalesce(xact_start, backend_start) <= now() - $3 * interval '1 microsecond'
  ORDER BY 3, 5, 2)";

}  // namespace

bool RebuildGuard::MaySend(const Rebuild& rebuild) {
  return shared_.With([&](Shared& shared) {
    if (!shared.guarding) shared.unguarded_until = std::max(shared.unguarded_until, rebuild.end);
    if (!shared.guarding || rebuild.end <= shared.cleared) return true;
    if (!std::exchange(shared.held, rebuild)) wake_.Notify();
    return false;
  });
}

Result<> RebuildGuard::Tend(Connection& session, Lsn replayed, Lsn at_hand) {
  const Instant began = Now();
  TRY(Look(session, replayed, at_hand));
  while (!audit_ && Now() < std::min(began + kLongestRun, last_cleared_ + kNextInRun))
    TRY(Look(session, TRY(ParseLsn(TRY(session.QueryValue("SELECT pg_last_wal_replay_lsn()")))), at_hand));
  return {};
}

Result<> RebuildGuard::Look(Connection& session, Lsn replayed, Lsn at_hand) {
  NoteReplayed(replayed);
  const std::optional<Rebuild> held = shared_.With([](Shared& shared) {
    shared.guarding = true;
    return shared.held;
  });
  const bool due = held && replayed >= held->safe_from;
  const Rows older = due ? TRY(FindOlder(session, *held)) : Rows();
  if (!audit_) TakeTurns(replayed, at_hand, held.has_value(), !older.empty());
  if (!due) return {};
  answered_ = Now();
  if (older.empty()) return Clear(*held), Result<>();

  const Row& first = older.front();
  waiting_.Set(true);
  deadlocked_.Set(first[2] == "t");
  if (waiting_.Over(kBeforeWarning)) {
    warning_ = fmt::format("replay waits for the transaction that {} began at {} in process {}", first[3],
                           first[4], first[0]);
  }
  const Duration patience = ConflictPatience(StandbyConfig::kLive);
  if (audit_ ? !deadlocked_.Over(kBeforeDeadlock)
             : !waiting_.Over(patience) && !turn_.Over(patience) && !ending_.Over(0s))
    return ending_.Set(false), Result<>();
  if (!ending_.Over(0s))
    spdlog::info("cancelling {} transactions: the plant has rebuilt a table or an index since they began",
                 older.size());
  const bool terminate = ending_.Over(kBeforeTerminating);
  if (!terminate && ending_.Over(0s)) return {};
  ending_.Set(true);
  const sigval stale{.sival_int = held->plans ? StandbyBoard::kStalePlans : StandbyBoard::kStaleSnapshot};
  for (const Row& row : older) {
    sigqueue(static_cast<pid_t>(TRY(ParseInteger(row[0]))),
             terminate ? SIGTERM : StandbyBoard::kConflictSignal, stale);
  }
  return {};
}

void RebuildGuard::GiveWay(const Path& pgdata, Lsn replayed) {
  const std::optional<Rebuild> held = shared_.Get().held;
  unanswered_.Set(held && replayed >= held->after && Now() > answered_ + kPatience);
  if (!unanswered_.Over(kPatience)) return;
  const Waits waits = ReadWaits(pgdata);
  if (audit_ && !waits.working.empty()) return;
  // One that has the signal sends no more rows.
  for (const auto& readers : {waits.working, waits.readers}) {
    for (const pid_t pid : readers) kill(pid, SIGTERM);
  }
  Clear(*held);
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

// Those that can go on come first, and the oldest first among them.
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

void RebuildGuard::TakeTurns(Lsn replayed, Lsn at_hand, bool held, bool held_up) {
  const Instant now = Now();
  if (held) last_held_ = now;
  // Only our patience makes the next turn longer, so none lasts over a second.
  const bool patient = !turn_.Over(ConflictPatience(StandbyConfig::kLive));
  turns_.Observe({.replayed = replayed,
                  .at_hand = at_hand,
                  .held_up = held_up && now<last_wait_ + kStorm, .idle = now> last_held_ + kLull,
                  .oldest = held_up && patient ? std::optional<Duration>(0s) : std::nullopt},
                 now);
  turn_.Set(turns_.newcomers_wait());
  KeepNewcomersWaiting(board_, turns_);
}

void RebuildGuard::Clear(const Rebuild& rebuild) {
  last_cleared_ = Now();
  if (waiting_.Over(0s)) last_wait_ = last_cleared_;
  older_.reset();
  warning_.reset();
  for (Spell* spell : {&waiting_, &deadlocked_, &ending_, &unanswered_}) spell->Set(false);
  shared_.With([&](Shared& shared) {
    shared.cleared = rebuild.end;
    shared.held.reset();
  });
}

}  // namespace pgdiode
