#include "postgres/standby/readers/rebuild_guard.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/standby/access/data_directory.h"
#include "postgres/standby/readers/catalog_deadlocks.h"

namespace pgdiode {
namespace {

constexpr Duration kNoteInterval = 20ms;
constexpr size_t kMostNotes = 100'000;
constexpr int kWaitShare = 5;  // In a storm of them, a live mirror waits a fifth of the time at most.
constexpr Duration kBeforeDeadlock = 1s;
constexpr Duration kPatience = 300ms;  // For an answer, while a catalog is locked.
constexpr Duration kBeforeWarning = 5s;
// A cancel does not end a transaction that is idle, or that has a savepoint.
constexpr Duration kBeforeTerminating = 100ms;

constexpr const char* kOlder = R"(
  SELECT pid, xact_start, wait_event_type IS NOT DISTINCT FROM 'Lock', pg_get_userbyid(usesysid),
    date_trunc('second', xact_start)
  FROM pg_stat_get_activity(NULL)
  WHERE client_addr IS NOT NULL AND $1::oid IN (0, datid) AND ($2 OR backend_xmin IS NOT NULL)
    AND xact_start <= now() - $3 * interval '1 microsecond'
  ORDER BY 3, 2)";

}  // namespace

bool RebuildGuard::MaySend(const Rebuild& rebuild) {
  return shared_.With([&](Shared& shared) {
    if (!shared.guarding) shared.unguarded_until = std::max(shared.unguarded_until, rebuild.end);
    if (!shared.guarding || rebuild.end <= shared.cleared) return true;
    if (!std::exchange(shared.held, rebuild)) wake_.Notify();
    return false;
  });
}

Result<> RebuildGuard::Tend(Connection& session, Lsn replayed) {
  NoteReplayed(replayed);
  const std::optional<Rebuild> held = shared_.With([](Shared& shared) {
    shared.guarding = true;
    return shared.held;
  });
  if (!held || replayed < held->safe_from) return {};
  const Rows older = TRY(FindOlder(session, *held));
  answered_ = Now();
  if (older.empty()) return Clear(*held), Result<>();

  const Row& first = older.front();
  const Instant now = Now();
  if (waiting_.Over(0s)) spent_until_ += kWaitShare * (now - looked_);
  if (!waiting_.Over(0s)) spent_until_ = std::max(spent_until_, now);
  looked_ = now;
  waiting_.Set(true);
  deadlocked_.Set(first[2] == "t");
  if (waiting_.Over(kBeforeWarning)) {
    warning_ = fmt::format("replay waits for the transaction that {} began at {} in process {}", first[3],
                           first[4], first[0]);
  }
  const Duration patience = ConflictPatience(StandbyConfig::kLive);
  if (audit_ ? !deadlocked_.Over(kBeforeDeadlock)
             : spent_until_ < now + (kWaitShare - 1) * patience && !ending_.Over(0s))
    return ending_.Set(false), Result<>();
  if (!ending_.Over(0s))
    spdlog::info("cancelling {} transactions: the plant has rebuilt a table or an index since they began",
                 older.size());
  const bool terminate = ending_.Over(kBeforeTerminating);
  if (!terminate && ending_.Over(0s)) return {};
  ending_.Set(true);
  for (const Row& row : older)
    kill(static_cast<pid_t>(TRY(ParseInteger(row[0]))), terminate ? SIGTERM : SIGINT);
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
  const auto identity = [](const Row& row) { return Row{row[0], row[1]}; };
  if (older_) std::erase_if(rows, [&](const Row& row) { return !older_->contains(identity(row)); });
  older_.emplace();
  for (const Row& row : rows) older_->insert(identity(row));
  return rows;
}

void RebuildGuard::Clear(const Rebuild& rebuild) {
  older_.reset();
  warning_.reset();
  for (Spell* spell : {&waiting_, &deadlocked_, &ending_, &unanswered_}) spell->Set(false);
  shared_.With([&](Shared& shared) {
    shared.cleared = rebuild.end;
    shared.held.reset();
  });
}

}  // namespace pgdiode
