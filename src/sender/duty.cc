#include "sender/duty.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr Duration kReadySilence = 700ms;
// One that cannot ship gives way to one that can. It has longer at first, to read again what was shipped.
constexpr Duration kYieldAfter = 1s;
constexpr Duration kFirstYieldAfter = 10s;
// The silence of its stream counts towards that time, once the other has heard the primary alone for this
// long. After a stall of the plant, either may be the first to hear it again.
constexpr Duration kHeardAloneFor = 250ms;
// To give way is to give up a copy. Two busy machines whose streams each stall more often than a copy takes
// would never finish one, so each does that only once for a silence shorter than this.
constexpr Duration kSilenceInCopy = 10s;
// For this long, no beacon is better than one without a primary, which makes every mirror stale.
constexpr Duration kHush = 600ms;
// A spare that has lost the plant for this long cannot count on the other sender, which may have died with
// it.
constexpr Duration kAloneAfter = 3s;
constexpr Duration kMissedAfter = 5s;   // A spare may restart without an alarm.
constexpr Duration kGoneAfter = 10min;  // Its machine may restart, and it then goes on repairing its copy.

// A notice that stands still is that of a frozen server process. By now its sender has given that up, or will
// before it acts.
constexpr Duration kIgnoreAfter = Roster::kGiveUpAfter + 1s;
static_assert(Roster::kGiveUpAfter < SenderNotice::kCounts * Duty::kInterval);
// The time to get as far as the other. One that works counts its frames only when their last waves have left.
constexpr Duration kSparesChase = 2s, kWorkersChase = 4s;
constexpr Duration kTendsCopyFor = 10min;  // From then on, the other would repeat it. See CopySchedule.

constexpr const char* kOtherKey =
    "the two senders sign with different keys. Hint: copy the newer key file to the other machine";

int Rank(bool ready, bool unfit) { return !ready ? 0 : unfit ? 1 : 2; }

enum class KeyMatch { kSame, kEarlier, kUnknown };

KeyMatch MatchKey(const SenderNotice& other, const Signer& signer) {
  const std::vector<KeyId> ids = signer.ids();
  const auto is_its = [&](KeyId id) { return other.key == id % SenderNotice::kKeyTags; };
  if (is_its(ids.back())) return KeyMatch::kSame;
  return std::ranges::any_of(ids, is_its) ? KeyMatch::kEarlier : KeyMatch::kUnknown;
}

// The unbroken WAL that a sender can send again, before what has been sent.
struct Depth {
  Lsn from = 0;
  uint64_t bytes = 0;  // Of its runs.
};

Depth DepthOf(const Spool& spool, const Ledger& ledger) {
  const std::optional<Ledger::Log>& log = ledger.log;
  if (!log) return {};
  const std::vector<RunSummary> runs = spool.Runs();
  Intervals held = HeldLog(runs, log->system_id);
  if (!ledger.owed.floods.empty()) held += Interval(ledger.owed.from, ledger.owed.floods.back().to);
  const auto last = held.find(log->sent - 1);
  Depth depth{last == held.end() ? log->sent : last->lower()};
  for (const RunSummary& run : runs) {
    if (!run.facts.is_copy && !run.held.empty() && run.held.rbegin()->upper() > depth.from)
      depth.bytes += spool.RunBytes(run.run);
  }
  return depth;
}

// Whether a copy is on its way, or has left so lately that it may need repair. A patch has no date.
bool TendsACopy(const Spool& spool, const Board& board) {
  const Ledger& ledger = board.ledger;
  const bool recent = ledger.copies.patch_since != 0 || ledger.clock - ledger.last_copy_clock < kTendsCopyFor;
  return board.copy.run != 0 || (recent && Holds(spool.Held(ledger.last_copy), 0));
}

// A spare's trickle cannot heal a long outage of a busy plant, and a mirror may lack any WAL. But spools that
// are full differ only by chance, and a copy would have to begin again.
bool RepairsLess(const Shipyard& yard, const SenderNotice& spare) {
  const Board board = yard.board.Get();
  if (TendsACopy(yard.spool, board)) return false;
  const Depth own = DepthOf(yard.spool, board.ledger);
  return spare.holds_from() < own.from && own.from <= spare.sent && own.bytes < yard.quota / 2;
}

}  // namespace

Duty::Duty(Sender& sender, Link& link, Instant now)
    : sender_(sender), link_(link), has_past_(sender.yard().spool.bytes() > 0), lease_until_(now) {
  link_.SetLease(lease_until_);
}

Bytes Duty::Notice(Instant now) {
  const Board board = sender_.yard().board.Get();
  const Ledger& ledger = board.ledger;
  const bool silent = board.plant && now - board.plant_heard >= kReadySilence;
  const bool ready = board.plant && !silent && !sender_.transmitter().Broken(board.log_run);
  const Lsn sent = ledger.log ? ledger.log->sent : 0;
  const uint64_t depth = sent - DepthOf(sender_.yard().spool, ledger).from;
  const std::lock_guard lock(mutex_);
  silent_ = silent;
  // With a failing disk, each new run is ready until its first write.
  rank_ = Rank(ready && std::exchange(ready_run_, board.log_run) == board.log_run, unfitness_.has_value());
  if (!place_) return {};
  return SenderNotice{
      .place = *place_,
      .ready = ready,
      .owes_copy = ledger.copy_owed,
      .asks_for_copy = leads_ ? !ledger.owed.floods.empty() : asks_for_copy_,
      .sent = sent,
      .last_copy = ledger.last_copy,
      .last_copy_time = ledger.last_copy_time,
      .copy_pays_from = first_since_ ? ledger.copies.whole_start + ledger.copies.whole_bytes : sent + depth,
      .unfit = unfitness_.has_value(),
      .skipped = ledger.skipped_to != 0,
      .count = ++count_,
      .key = static_cast<uint16_t>(sender_.yard().signer.ids().back() % SenderNotice::kKeyTags),
      .machine = spare_ && !first_since_ ? machine_ : 0}
      .Encode();
}

Duty::Line Duty::LineOf(const Roster::Reading& reading, Instant asked, Instant now) {
  Line line;
  std::map<int, Sighting> before = std::exchange(sightings_, {});
  for (const Roster::Entry& entry : reading.others) {
    Sighting& sighting = sightings_[entry.pid] = std::move(before[entry.pid]);
    if (sighting.notice != entry.notice) sighting = {entry.notice, now};
    const auto notice = SenderNotice::Parse(entry.notice);
    if (notice && asked - sighting.first_seen < kIgnoreAfter) line[{notice->place, entry.pid}] = *notice;
  }
  return line;
}

// Whether what the other says it has sent need not be sent again. Its key may have been revoked since.
bool Duty::Counts(const SenderNotice& other) const {
  return other.ready && !other.skipped && (!other.unfit || unfitness_) &&
         MatchKey(other, sender_.yard().signer) != KeyMatch::kEarlier;
}

void Duty::Chase(std::optional<Lsn> goal, Lsn sent, Instant now) {
  if (!goal || !goal_) behind_ = goal && spare_ && sent < *goal;
  if (!goal) return goal_.reset();
  if (!goal_) goal_ = {*goal, now};
  const bool late = now - goal_->set_at > (spare_ ? kSparesChase : kWorkersChase);
  behind_ |= late;
  if (sent < std::min(goal_->lsn, *goal)) return;
  behind_ = late;
  goal_ = {*goal, now};
}

void Duty::Compare(const SenderNotice* other, Instant now) {
  const auto [sent, skipped_to] = sender_.yard().board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (other && other->sent >= ledger.skipped_to) ledger.skipped_to = 0;
    return std::pair(ledger.log ? ledger.log->sent : board.log_start, ledger.skipped_to);
  });
  skips_ = other && other->sent != 0 && skipped_to != 0;
  Chase(other && (spare_ || leads_) && Counts(*other) ? std::optional(other->sent) : std::nullopt, sent, now);
  const auto unfit = [&](State state, std::string why) {
    unfitness_ = {state, kUnreadyCause, std::move(why)};
  };
  unfitness_.reset();
  if (leads_ && other && other->ready && !other->unfit && RepairsLess(sender_.yard(), *other))
    unfit(State::kCatchingUp, "the other sender can repair older WAL");
  if (behind_) unfit(State::kCatchingUp, "it has yet to read all that the other sender has sent");
  if (skips_ && other->ready) unfit(State::kCatchingUp, "it lacks WAL that the other sender has yet to send");
  if (other && MatchKey(*other, sender_.yard().signer) == KeyMatch::kUnknown) unfit(State::kStale, kOtherKey);
  for (const Result<>& sound : {way_out_, sender_.DiskAnswers(now)}) {
    if (!sound) unfit(State::kStale, sound.error().Text());
  }
}

bool Duty::GivesWay(int its_rank, Instant now) {
  if (rank_ > 0) yield_at_ = std::min(rank_ < its_rank ? yield_at_ : Instant::max(), now + kYieldAfter);
  if (!silent_ || its_rank < Rank(true, false)) heard_alike_at_ = now;
  const Duration waited = now - heard_alike_at_ >= kHeardAloneFor ? kReadySilence - kInterval : 0s;
  if (!leads_ || rank_ >= its_rank || now + waited < yield_at_) return false;
  const auto [copy, last_copy, heard] = sender_.yard().board.With([](const Board& board) {
    return std::tuple(board.copy.run, board.ledger.last_copy, board.plant_heard);
  });
  if (copy == 0 || !silent_) return true;
  const bool again = std::exchange(gave_up_copy_after_, last_copy) == last_copy;
  return !again || now - heard >= kSilenceInCopy || !way_out_ || !sender_.DiskAnswers(now);
}

Instant Duty::Take(const Roster::Reading& reading, Instant asked, Instant now) {
  const std::lock_guard lock(mutex_);
  read_at_ = now;
  const Line line = LineOf(reading, asked, now);
  const auto best = std::ranges::max_element(
      line, {}, [](const auto& each) { return Rank(each.second.ready, each.second.unfit); });
  const SenderNotice* other = line.empty() ? nullptr : &best->second;
  const int its_rank = other ? Rank(other->ready, other->unfit) : 0;
  Compare(other, now);
  if ((other && other->ready && !other->unfit) || !place_) backed_at_ = now;
  sender_.yard().board.With([&](Board& board) { board.has_partner = now - backed_at_ < kGoneAfter; });
  std::string missed = "no other sender is ready to take over";
  if (other && MatchKey(*other, sender_.yard().signer) != KeyMatch::kSame)
    missed += std::string(": ") + kOtherKey;
  sender_.troubles().Set("spare", leads_ && now - backed_at_ > kMissedAfter ? missed : "");
  const bool yields = GivesWay(its_rank, now);
  if (yields) spdlog::info("this sender gives way: {}", unfitness_ ? unfitness_->reason : "it cannot ship");
  // A place only ever moves back. If the numbers run out, those of the sessions give the order.
  if (!place_ || yields) {
    place_ = line.empty() ? 0 : std::min(line.rbegin()->first.first + 1, SenderNotice::kLastPlace);
    first_since_.reset();
    leads_ = false;
    return now;
  }
  if (!line.empty() && line.begin()->first < std::pair(*place_, reading.own_pid)) {
    Follow(line.begin()->second, now);
    return now + kInterval;
  }
  const Instant next = Lead(asked, now);
  const bool wanted = std::ranges::any_of(line, [](const auto& other) { return other.second.asks_for_copy; });
  asks_for_copy_ = false;
  if (!leads_) return next;
  sender_.yard().board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    board.spare_machine = other ? other->machine : 0;
    if (wanted && !ledger.copy_owed) board.OweCopy();
    // A spare that has heard of an order owes a whole copy. Until then, its next one might be a patch.
    if (ledger.ordered_after && other && other->owes_copy && ledger.skipped_to == 0)
      ledger.ordered_after = ledger.last_copy_time;
  });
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
    stood_by_ = false;
    has_past_ = true;
    yield_at_ = now + kFirstYieldAfter;
    sender_.transmitter().Unmute();
    BeginTerm(false);
  }
  return now + kInterval;
}

void Duty::Follow(const SenderNotice& first, Instant now) {
  first_since_.reset();
  leads_ = false;
  if (!spare_) {
    spdlog::info("another sender is first in line, so this one is the spare");
    stood_by_ = true;
    BeginTerm(true);
    followed_from_ = 0;
    sender_.transmitter().Mute(0);
    link_.SetLease(Instant::max());
    Compare(&first, now);
  }
  if (has_past_ && followed_from_ == 0) sender_.transmitter().Mute(followed_from_ = first.sent);
  // An order stays with us until the other has sent a copy for it, since the other may die first.
  asks_for_copy_ = !first.owes_copy && sender_.yard().board.With([&](Board& board) {
    std::optional<WallTime>& after = board.ledger.ordered_after;
    const bool unmet = after && first.last_copy_time <= ceil<std::chrono::seconds>(*after);
    after = unmet ? std::optional(first.last_copy_time) : std::nullopt;
    return unmet;
  });
  if (first.skipped) return;  // Nor is the copy that it owes needed, if our log has no such gap.
  const bool counts = Counts(first);
  if (counts) sender_.transmitter().PassTo(first.sent, now);
  sender_.yard().board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (first.owes_copy) board.OweCopy();  // The notice does not say whether a patch would do.
    // One that has just started may not work yet, and then says nothing of it.
    if (counts || first.owes_flood()) board.partner_owes_flood = first.owes_flood();
    if (!counts) return;
    board.partner_sent = first.sent;
    if (ledger.ordered_after || first.machine != 0) return;
    // The other's copy will do for us only if our log would go on from its, with no gap.
    if (first.owes_copy || !board.plant || !ledger.log || ledger.log->sent > first.sent) return;
    ledger.copy_owed = false;
    if (std::exchange(ledger.last_copy, first.last_copy) != first.last_copy) {
      ledger.last_copy_clock = ledger.clock;
      ledger.copies.last_passes.clear();
    }
    ledger.last_copy_time = first.last_copy_time;
    ledger.copies = {.last_passes = ledger.copies.last_passes,
                     .needed_at = ledger.copies.needed_at,
                     .whole_start = first.copy_pays_from,
                     .redo = ledger.copies.redo};
  });
}

// A broken run counts as sent no further, and the next begins from where it did count.
void Duty::BeginTerm(bool spare) {
  spare_ = spare;
  goal_.reset();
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
  goal_.reset();
  sender_.yard().board.With([](Board& board) { board.partner_sent = 0; });
}

void Duty::NoteWayOut(const Result<>& way) {
  const std::lock_guard lock(mutex_);
  way_out_ = way;
}

std::optional<Health> Duty::unfitness() const {
  const std::lock_guard lock(mutex_);
  return unfitness_;
}

Duty::Role Duty::role(Instant now) const {
  const std::lock_guard lock(mutex_);
  return spare_ ? Role::kSpare : now < lease_until_ ? Role::kWorking : Role::kCutOff;
}

bool Duty::stood_by() const {
  const std::lock_guard lock(mutex_);
  return stood_by_;
}

void Duty::Announce(Instant now, WallTime wall, const BootInfo& boot) {
  const std::lock_guard lock(mutex_);
  machine_ = boot.machine;
  if (spare_ && now - read_at_ > kAloneAfter &&
      !sender_.yard().board.With([](const Board& board) { return board.plant.has_value(); })) {
    spdlog::info("this spare has lost the primary, so it repairs the WAL that it holds");
    link_.SetLease(lease_until_);
    sender_.transmitter().Unmute();
    BeginTerm(false);
  }
  // Mirrors would halt on a gap that the other is about to fill.
  if (spare_ || (skips_ && now < began_at_ + kFirstYieldAfter)) return;
  Beacon beacon = sender_.Describe(now, wall);
  const bool leased = now < lease_until_;
  if (!leased || sender_.transmitter().Broken(beacon.run)) beacon.plant.reset();
  // One that has yet to work may turn out to be the spare.
  const Duration hush = began_at_ == Instant{} ? kAloneAfter : kHush;
  if (!beacon.plant && now < (leased ? began_at_ : lease_until_) + hush) return;
  // Receivers follow a run at once only if they hear it from its start.
  if (std::exchange(announced_, beacon.run) != beacon.run) sender_.CountBeaconsAnew();
  sender_.Announce(std::move(beacon), now, boot);
}

void Duty::RequestCopy(Lsn since) { sender_.RequestCopy(since, false); }

}  // namespace pgdiode
