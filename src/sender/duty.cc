#include "sender/duty.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr Duration kReadySilence = 700ms;
// One that cannot ship gives way to one that can. It has longer at first, to read again what was shipped.
constexpr Duration kYieldAfter = 1s;
constexpr Duration kFirstYieldAfter = 10s;
// For this long, no beacon is better than one without a primary, which makes every mirror stale.
constexpr Duration kHush = 600ms;
constexpr Duration kMissedAfter = 5s;  // A spare may restart without an alarm.

}  // namespace

Duty::Duty(Sender& sender, Link& link, Instant now) : sender_(sender), link_(link), lease_until_(now) {
  link_.SetLease(lease_until_);
}

Bytes Duty::Notice(Instant now) {
  const Board board = sender_.yard().board.Get();
  const Ledger& ledger = board.ledger;
  const bool ready =
      board.plant && now - board.plant_heard < kReadySilence && !sender_.transmitter().Broken(board.log_run);
  const std::lock_guard lock(mutex_);
  // With a failing disk, each new run is ready until its first write.
  if (ready && std::exchange(ready_run_, board.log_run) == board.log_run) yield_at_ = now + kYieldAfter;
  if (!place_) return {};
  return SenderNotice{*place_,
                      ready,
                      ledger.copy_owed,
                      asks_for_copy_,
                      ledger.log ? ledger.log->sent : 0,
                      ledger.last_copy,
                      ledger.last_copy_time,
                      ledger.copies.whole_start + ledger.copies.whole_bytes}
      .Encode();
}

Instant Duty::Take(const Roster::Reading& reading, Instant asked, Instant now) {
  const std::lock_guard lock(mutex_);
  std::map<std::pair<uint16_t, int>, SenderNotice> line;
  for (const Roster::Entry& entry : reading.others) {
    if (const auto notice = SenderNotice::Parse(entry.notice)) line[{notice->place, entry.pid}] = *notice;
  }
  const bool backed = std::ranges::any_of(line, [](const auto& other) { return other.second.ready; });
  if (backed || !place_) backed_at_ = now;
  sender_.troubles().Set(
      "spare", leads_ && now - backed_at_ > kMissedAfter ? "no other sender is ready to take over" : "");
  // A place only ever moves back. If the numbers run out, those of the sessions give the order.
  if (!place_ || (leads_ && backed && now >= yield_at_)) {
    place_ = line.empty() ? 0 : std::min(line.rbegin()->first.first + 1, SenderNotice::kLastPlace);
    first_since_.reset();
    leads_ = false;
    return now;
  }
  if (!line.empty() && line.begin()->first < std::pair(*place_, reading.own_pid)) {
    Follow(line.begin()->second);
    return now + kInterval;
  }
  const Instant next = Lead(asked, now);
  const bool wanted = std::ranges::any_of(line, [](const auto& other) { return other.second.asks_for_copy; });
  if (leads_ && (std::exchange(asks_for_copy_, false) || wanted)) {
    sender_.yard().board.With([](Board& board) {
      if (!board.ledger.copy_owed) board.OweCopy();
    });
  }
  return next;
}

Instant Duty::Lead(Instant asked, Instant now) {
  if (!first_since_) first_since_ = now;
  // Nobody else can have begun while our own lease has held, even if our session had to be replaced.
  const bool unbroken = !spare_ && now < lease_until_;
  if (!leads_ && !unbroken && asked < *first_since_ + kLease)
    return std::min(now + kInterval, *first_since_ + kLease);
  lease_until_ = asked + kLease;
  link_.SetLease(lease_until_);
  if (!std::exchange(leads_, true) && !unbroken) {
    spdlog::info("this sender is first in line, and works");
    began_at_ = now;
    yield_at_ = now + kFirstYieldAfter;
    sender_.transmitter().Mute(false);
    BeginTerm(false);
  }
  return now + kInterval;
}

void Duty::Follow(const SenderNotice& first) {
  first_since_.reset();
  leads_ = false;
  if (!spare_) {
    spdlog::info("another sender is first in line, so this one is the spare");
    BeginTerm(true);
    sender_.transmitter().Mute(true);
    link_.SetLease(Instant::max());
  }
  if (first.owes_copy) asks_for_copy_ = false;
  sender_.yard().board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    ledger.copy_owed |= first.owes_copy;
    if (!first.ready) return;
    board.partner_sent = first.sent;
    // The other's copy will do for us only if our log would go on from its, with no gap.
    if (first.owes_copy || !board.plant || !ledger.log || ledger.log->sent > first.sent) return;
    ledger.copy_owed = false;
    if (std::exchange(ledger.last_copy, first.last_copy) != first.last_copy)
      ledger.last_copy_clock = ledger.clock;
    ledger.last_copy_time = first.last_copy_time;
    ledger.copies = {.whole_start = first.copy_pays_from, .redo = ledger.copies.redo};
  });
}

// A broken run counts as sent no further, and the next begins from where it did count.
void Duty::BeginTerm(bool spare) {
  spare_ = spare;
  const auto [log, copy] = sender_.yard().board.With([&](Board& board) {
    board.spare = spare;
    board.ledger.copies.resumable &= !spare;  // Receivers turn to the other's copy.
    return std::pair(board.log_run, board.copy.run);
  });
  terms_.Notify();
  sender_.transmitter().Break(Lane::kLog, log);
  sender_.transmitter().Break(Lane::kCopy, copy);
}

void Duty::Leave() {
  const std::lock_guard lock(mutex_);
  place_.reset();
  first_since_.reset();
  leads_ = false;
  sender_.yard().board.With([](Board& board) { board.partner_sent = 0; });
}

Duty::Role Duty::role(Instant now) const {
  const std::lock_guard lock(mutex_);
  return spare_ ? Role::kSpare : now < lease_until_ ? Role::kWorking : Role::kCutOff;
}

void Duty::Announce(Instant now, WallTime wall, const BootInfo& boot) {
  const std::lock_guard lock(mutex_);
  if (spare_) return;
  Beacon beacon = sender_.Describe(now, wall);
  const bool leased = now < lease_until_;
  if (!leased || sender_.transmitter().Broken(beacon.run)) beacon.plant.reset();
  if (!beacon.plant && now < (leased ? began_at_ : lease_until_) + kHush) return;
  // Receivers follow a run at once only if they hear it from its start.
  if (std::exchange(announced_, beacon.run) != beacon.run) sender_.CountBeaconsAnew();
  sender_.Announce(std::move(beacon), now, boot);
}

void Duty::RequestCopy(Lsn since) {
  sender_.RequestCopy(since);
  const std::lock_guard lock(mutex_);
  asks_for_copy_ = !leads_;
}

}  // namespace pgdiode
