#include "postgres/standby/readers/lock_room.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/standby/access/tcp_sessions.h"

namespace pgdiode {
namespace {

// For logins, for readers' locks that replay moves into the table, and for what they take in the meantime.
constexpr uint64_t kMargin = 4096;
constexpr uint64_t kMaxInFlight = 20'000;  // Beyond this, replay takes those first.
constexpr uint64_t kMaxMeasured = 65'536;  // A checkpoint lists all the plant's locks again, in one record.
constexpr uint64_t kSpareCredit = 1000;
constexpr Duration kCreditLife = 100ms;
constexpr Duration kLookInterval = 1s;
// With a catalog locked, a guard that has had no answer for this long will get none.
constexpr Duration kPatience = 100ms;
constexpr const char* kOutOfMemory = "53200";

constexpr const char* kTakeLocks =
    "SELECT count(pg_try_advisory_xact_lock_shared(1885824105, n)) FROM generate_series(1, $1::int) n";

// The largest holders, until $1 locks are free. It takes no lock itself. A query on a few tables is no
// burden.
constexpr const char* kLargestHolders = R"(
  SELECT pid, locks FROM (
    SELECT pid, locks, sum(locks) OVER (ORDER BY locks DESC, pid) - locks AS before
    FROM (SELECT (entry).pid, count(*) AS locks FROM (SELECT pg_lock_status() AS entry) entries GROUP BY 1) holders
    WHERE locks > 64 AND pid IN (SELECT pid FROM pg_stat_get_activity(NULL) WHERE client_addr IS NOT NULL)) ranked
  WHERE before < $1)";

}  // namespace

bool LockRoom::MaySend(const WalFilter::Piece& piece, bool catalog_locked) {
  if (piece.locks == 0) return true;
  return shared_.With([&](Shared& shared) {
    const bool unanswered = catalog_locked && Now() > shared.tended + kPatience;
    if (shared.guarding && !unanswered && (piece.locks > shared.credit || Now() > shared.credit_until)) {
      if (std::exchange(shared.wanted, piece.locks) == 0) wake_.Notify();
      return false;
    }
    shared.wanted = 0;
    shared.credit -= std::min<uint64_t>(shared.credit, piece.locks);
    shared.in_flight += piece.locks;
    shared.in_flight_until = piece.record_end;
    return true;
  });
}

Result<> LockRoom::Tend(Connection& session, Lsn replayed) {
  const Shared seen = shared_.With([&](Shared& shared) {
    shared.guarding = true;
    if (shared.wanted == 0) shared.tended = Now();
    if (replayed >= shared.in_flight_until) shared.in_flight = 0;
    return shared;
  });
  const uint64_t credit = seen.wanted > 0 && seen.in_flight <= kMaxInFlight ? seen.wanted + kSpareCredit : 0;
  // Replay may have found the table full after all, and be waiting for room.
  if (credit == 0 && Now() < looked_ + (seen.in_flight > 0 ? kCreditLife : kLookInterval)) return {};

  const uint64_t needed = std::min(kMargin + seen.in_flight + credit, kMaxMeasured);
  if (const Result<Rows> taken = session.Query(kTakeLocks, {std::to_string(needed)}); !taken) {
    if (taken.error().code != kOutOfMemory) return Fail(taken.error());
    // Twice as many, since those that had to wait for room will want it too.
    if (TRY(Shed(session, 2 * needed))) return {};
  }
  looked_ = Now();
  if (credit == 0) return {};
  shared_.With([&](Shared& shared) {
    shared.wanted = 0;
    shared.tended = Now();
    shared.credit = credit;
    shared.credit_until = Now() + kCreditLife;
  });
  return {};
}

Result<bool> LockRoom::Shed(Connection& session, uint64_t locks) {
  const Rows holders = TRY(session.Query(kLargestHolders, {std::to_string(locks)}));
  std::vector<pid_t> pids;
  for (const Row& row : holders) {
    spdlog::warn("ending the session in process {}: it holds {} locks, and replay needs room", row[0],
                 row[1]);
    pids.push_back(static_cast<pid_t>(TRY(ParseInteger(row[0]))));
    EndSession(pids.back());
    warn_until_ = Now() + 1min;
  }
  // Until they are gone, another look would pick others as well.
  const Instant deadline = Now() + 1s;
  for (const pid_t pid : pids) {
    while (kill(pid, 0) == 0 && Now() < deadline) Sleep(1ms, {});
  }
  return !pids.empty();
}

std::optional<std::string> LockRoom::warning() const {
  if (Now() >= warn_until_) return std::nullopt;
  return "readers fill the table of locks, so those that hold the most are being disconnected: have them end "
         "their transactions sooner, or restart this mirror if the plant has gained many tables since its "
         "start";
}

}  // namespace pgdiode
