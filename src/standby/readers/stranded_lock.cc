#include "standby/readers/stranded_lock.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace pgdiode {
namespace {

using State = LockLoan::State;

constexpr Duration kLongestWait = 3s;
constexpr Duration kBetweenLoans = 1s;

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

void StrandedLock::Decide(const Observation& seen, const Sight& sight) {
  starved_.Set(sight.starved, seen.at);
  warning_.reset();
  const bool stranded = starved_.Over(kLongestWait, seen.at);
  const Backend* const startup = seen.Find(Backend::Type::kStartup);
  if ((!stranded && !sight.behind_audit) || seen.replay_locks.empty() || startup == nullptr) return;
  if (const LockLoan::Relation& first = seen.replay_locks.front(); stranded && IsCatalog(first.oid)) {
    warning_ = fmt::format(
        "the WAL ends within a transaction that has locked relation {} of database {} (by OID), a catalog, "
        "so queries that need it wait until its commit arrives",
        first.oid, first.database);
  }
  const bool wanted =
      seen.Any([](const Backend& backend) { return backend.awaited_relation >= kFirstUserOid; });
  if (!wanted || loan_.state != State::kNone || seen.at < next_loan_) return;
  next_loan_ = seen.at + kBetweenLoans;
  replay_ = startup->pid;
  loan_.count = 0;
  for (const LockLoan::Relation& relation : seen.replay_locks) {
    if (!IsCatalog(relation.oid) && loan_.count < LockLoan::kMost)
      loan_.relations.at(loan_.count++) = relation;
  }
  shared_.With([&](Shared& shared) {
    if (seen.replayed < shared.sent) return;
    shared.wal_waits = false;
    loan_.state = State::kAsked;
    spdlog::info("readers may pass {} of the plant's locks until replay goes on", loan_.count);
  });
}

}  // namespace pgdiode
