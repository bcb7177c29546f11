#include "standby/readers/lock_room.h"

#include <fmt/format.h>

namespace pgdiode {
namespace {

// For logins, for readers' locks that replay moves into the table, and for what they take in the meantime.
constexpr uint64_t kMargin = 4096;
constexpr uint64_t kMaxInFlight = 20'000;  // Beyond this, replay takes those first.
constexpr uint64_t kMaxNeeded = 65'536;    // A checkpoint lists all the plant's locks again, in one record.
constexpr uint64_t kSpareCredit = 1000;
constexpr Duration kCreditLife = 100ms;
constexpr uint32_t kFewLocks = 64;  // A query on a few tables is no burden.

// The largest holders, until so many locks are free.
Terminations ChooseLargestHolders(const Observation& seen, uint64_t locks) {
  std::vector<Backend> holders = seen.Readers([](const Backend& reader) { return reader.locks > kFewLocks; });
  std::ranges::stable_sort(holders, std::greater(), &Backend::locks);
  Terminations ended;
  for (uint64_t freed = 0; const Backend& holder : holders) {
    if (freed >= locks) break;
    freed += holder.locks;
    ended.push_back({holder.pid, fmt::format("it holds {} locks, and replay needs room", holder.locks)});
  }
  return ended;
}

}  // namespace

bool LockRoom::MaySend(const WalFilter::Piece& piece) {
  if (piece.locks == 0) return true;
  return shared_.With([&](Shared& shared) {
    if (shared.guarding && (piece.locks > shared.credit || Now() > shared.credit_until)) {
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

uint64_t LockRoom::needed() const {
  const Shared now = shared_.Get();
  return std::min(kMargin + now.in_flight + now.wanted + kSpareCredit, kMaxNeeded);
}

Terminations LockRoom::Decide(const Observation& seen) {
  const Shared now = shared_.With([&](Shared& shared) {
    shared.guarding = true;
    if (seen.replayed >= shared.in_flight_until) shared.in_flight = 0;
    return shared;
  });
  const uint64_t credit = now.wanted > 0 && now.in_flight <= kMaxInFlight ? now.wanted + kSpareCredit : 0;
  const uint64_t needed = std::min(kMargin + now.in_flight + credit, kMaxNeeded);
  if (seen.free_locks < needed) {
    // Until the last ones are gone, their locks still count.
    const bool ending =
        seen.at < ended_at_ + 1s && std::ranges::any_of(ended_, [&](const Termination& ended) {
          return seen.Find(ended.pid) != nullptr;
        });
    if (ending || !seen.locks_counted) return {};
    // Twice as many, since those that had to wait for room will want it too.
    if (Terminations holders = ChooseLargestHolders(seen, 2 * needed); !holders.empty()) {
      ended_at_ = seen.at;
      return ended_ = std::move(holders);
    }
  }
  if (credit == 0) return {};
  shared_.With([&](Shared& shared) {
    shared.wanted = 0;
    shared.credit = credit;
    shared.credit_until = seen.at + kCreditLife;
  });
  return {};
}

std::optional<std::string> LockRoom::warning() const {
  if (ended_.empty() || Now() >= ended_at_ + 1min) return std::nullopt;
  return "readers fill the table of locks, so those that hold the most are being disconnected: have them end "
         "their transactions sooner, or restart this mirror if the plant has gained many tables since its "
         "start";
}

}  // namespace pgdiode
