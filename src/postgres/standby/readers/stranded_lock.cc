#include "postgres/standby/readers/stranded_lock.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace pgdiode {
namespace {

using State = LockLoan::State;

constexpr Duration kLongestWait = 3s;
constexpr Duration kLookInterval = 1s;

// The lowest is the likeliest to be a table that was there before.
constexpr const char* kLocksOfReplay = R"(
  SELECT relation, database, pid, EXISTS (
    SELECT FROM pg_lock_status() WHERE NOT granted AND locktype = 'relation' AND relation >= $1)
  FROM pg_lock_status() WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation' AND granted ORDER BY relation)";

}  // namespace

bool StrandedLock::MaySend(const WalFilter::Piece& piece) {
  return shared_.With([&](Shared& shared) {
    if (loan_.state != State::kNone) {
      if (!std::exchange(shared.wal_waits, true)) wake_.Notify();
      return false;
    }
    shared = {.sent = std::max(shared.sent, piece.record_end)};
    return true;
  });
}

void StrandedLock::Settle(bool may_recall) {
  if (loan_.state == State::kLent && recalling() && may_recall) loan_.state = State::kRecalled;
  // To PostgreSQL it only says to look for messages.
  if (const State state = loan_.state; state == State::kAsked || state == State::kRecalled)
    kill(replay_, SIGUSR1);
}

Result<> StrandedLock::Tend(Connection& session, const Sight& sight) {
  starved_.Set(sight.starved);
  if (!sight.starved) warning_.reset();
  if ((!starved_.Over(kLongestWait) && !sight.behind_audit) || Now() < next_look_) return {};
  next_look_ = Now() + kLookInterval;
  return Lend(session, sight.replayed);
}

Result<> StrandedLock::Lend(Connection& session, Lsn replayed) {
  const Rows locks = TRY(session.Query(kLocksOfReplay, {std::to_string(kFirstUserOid)}));
  warning_.reset();
  if (locks.empty()) return {};
  const Row& first = locks.front();
  if (starved_.Over(kLongestWait) && TRY(ParseInteger(first[0])) < kFirstUserOid) {
    warning_ = fmt::format(
        "the WAL ends within a transaction that has locked relation {} of database {} (by OID), a catalog, "
        "so "
        "queries that need it wait until its commit arrives",
        first[0], first[1]);
  }
  if (first[3] != "t" || loan_.state != State::kNone) return {};
  replay_ = static_cast<pid_t>(TRY(ParseInteger(first[2])));
  loan_.count = 0;
  for (const Row& lock : locks) {
    const auto oid = static_cast<uint32_t>(TRY(ParseInteger(lock[0])));
    if (oid >= kFirstUserOid && loan_.count < LockLoan::kMost)
      loan_.relations.at(loan_.count++) = {static_cast<uint32_t>(TRY(ParseInteger(lock[1]))), oid};
  }
  shared_.With([&](Shared& shared) {
    if (replayed < shared.sent) return;
    shared.wal_waits = false;
    loan_.state = State::kAsked;
    spdlog::info("readers may pass {} of the plant's locks until replay goes on", loan_.count);
  });
  return {};
}

}  // namespace pgdiode
