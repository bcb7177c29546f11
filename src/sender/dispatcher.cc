#include "sender/dispatcher.h"

#include "codec/coding/reed_solomon.h"
#include "sender/spare_run.h"

namespace pgdiode {
namespace {

using Use = MemoryBudget::Use;

// Repair and copies give way to a flood for this long before they insist on their floors.
constexpr double kForbearanceSeconds = 1;
// Repair gives way to another historian's flood, but not to a storm, nor until its blends are late.
constexpr Duration kStorm = 2s;
constexpr Duration kStarvationMemory = 10s;
constexpr Duration kAfterTakeover = 12s;  // Three visits to the spare's newest WAL, and their waves.
// A copy whose frames have had no end for this long is held up by the link. It counts as such for a while.
constexpr Duration kCopyBacklog = 500ms;
constexpr Duration kCopyBacklogMemory = 2s;
// What the logs leave goes to a base copy before further strands, so that the copy ends soon. Repair that is
// late on a link that cannot afford it still gets most. A copy's owed repair counts as the copy.
constexpr double kCopyWeight = 20;
constexpr double kLogRepairWeight = 2;
constexpr double kShortRepairWeight = 40;
// The parts of a historian's share that flows keep under any load.
constexpr double kSmallRepairFloor = 0.015;
constexpr double kRepairFloor = 0.03;
constexpr double kCopyFloor = 0.04;
constexpr double kSurplusFloor = 0.005;      // So that a visit which has begun comes to an end.
constexpr double kSmallRepairWeight = 1000;  // The Repairer rations it.
constexpr Duration kLatestEarlyWave = 30ms;  // The next wave is then as near.
// The link's thread is not woken for a wave until it is this late, so that most leave with something else.
constexpr Duration kSecondWavePatience = 1ms;
constexpr Duration kEarlyWavePatience = 4ms;
constexpr Duration kPatience = 20ms;  // For third waves, repair and copies.
// A spare sends this much of its share at once. That keeps it within twice the share over any 10 ms.
constexpr Duration kSparesBatch = 8ms;
// From this many bytes a second on, the link's thread runs short before the link does.
constexpr double kFastLink = 125e6;

// For a counter that one thread alone writes.
void Count(std::atomic<uint64_t>& counter, uint64_t more) {
  counter.store(counter.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

}  // namespace

Dispatcher::Dispatcher(Hatch& hatch, const SymbolPool& pool, const LinkBudget& budget, Planner planner,
                       const KeyRing& link_key, const SessionId& session, Instant now)
    : hatch_(hatch),
      pool_(pool),
      memory_(budget.historians),
      planner_(std::move(planner)),
      sealer_(
          link_key, session,
          budget.bytes_per_second >= kFastLink ? PacketSealer::Trim::kLoneSymbols : PacketSealer::Trim::kAll),
      spares_rate_(kSparesShare * budget.bytes_per_second),
      live_{hatch.sent.live_bytes},
      second_waves_{hatch.sent.live_bytes},
      early_waves_{hatch.sent.live_bytes},
      third_waves_{hatch.sent.live_bytes},
      small_repair_{hatch.sent.log_repair_bytes},
      log_repair_{hatch.sent.log_repair_bytes},
      visits_{hatch.sent.log_repair_bytes},
      copy_{hatch.sent.copy_bytes, kCopyFloor, kCopyWeight, Claim::kBulk},
      copy_repair_{hatch.sent.copy_repair_bytes},
      asked_at_(now),
      floor_base_(budget.bytes_per_second),
      drained_at_(now),
      copy_drained_at_(now) {
  hatch_.asked_at = now;
  hatch_.frame_interval = planner_.frame_interval();
}

// The flag is cleared first, so whatever this misses sets it again.
void Dispatcher::Collect() {
  if (hatch_.changed && hatch_.changed.exchange(false)) {
    if (WaveBlock* const beacon = hatch_.beacon.exchange(nullptr)) {
      if (WaveBlock* const older = std::exchange(beacon_, beacon)) Return(*older);
    }
    for (BlockLine lent = hatch_.lent.TakeAll(); WaveBlock* const block = lent.Pop();) Book(*block);
    if (const uint64_t offered = hatch_.offered_wire_bytes; offered != offered_wire_bytes_)
      planner_.NoteFrame(offered - std::exchange(offered_wire_bytes_, offered), hatch_.offered_at);
  }
  for (BlockLine* frames : {&log_frames_, &copy_frames_}) {
    while (frames->front() && frames->front()->start == WaveBlock::Start::kWithdrawn) Return(*frames->Pop());
  }
  pool_lent_ = pool_.lent_bytes();
  // What it has just sent counts against no share, so it must not meet the first batch on the link.
  if (!std::exchange(muted_, hatch_.muted)) spare_may_send_at_ = asked_at_ + 2 * kSparesBatch;
  waiting_wire_bytes_ = hatch_.waiting_wire_bytes;
}

// Gives each flow of repair the claim that its present work has.
void Dispatcher::Rank() {
  const auto owed = [&](Errand errand) { return hatch_.owed[static_cast<size_t>(errand)].load(); };
  const auto rank = [&](Flow& flow, Claim claim, double weight, double floor) {
    if (muted_) std::tie(claim, weight) = std::pair(Claim::kBulk, kLogRepairWeight);
    if (std::exchange(flow.claim, claim) != claim) flow.served = 0;
    std::tie(flow.weight, flow.floor) = std::pair(weight, floor);
  };
  // Blends of several strands that are on time can give way: if they fall late, they need only one.
  const bool is_short = hatch_.log_repair_is_short;
  const bool needed = affords_blend_ && (is_short || extras_.strands == 1 || owed(Errand::kLog));
  const double weight = is_short ? kShortRepairWeight : kLogRepairWeight;
  rank(log_repair_, needed ? Claim::kRepair : Claim::kBulk, weight, kRepairFloor);
  // They are meant to overtake large blocks, but are an extra all the same.
  rank(small_repair_, extras_.third_wave ? log_repair_.claim : Claim::kSurplus, kSmallRepairWeight,
       kSmallRepairFloor);
  if (muted_) muted_at_ = asked_at_;
  // What the other sender lost as it failed is in no blend of this one, and mirrors wait for it.
  const bool took_over = muted_at_ != Instant() && asked_at_ < muted_at_ + kAfterTakeover;
  owed(Errand::kVisit) ? rank(visits_, took_over ? log_repair_.claim : Claim::kBulk, weight, kRepairFloor)
                       : rank(visits_, Claim::kSurplus, kLogRepairWeight, kSurplusFloor);
  copy_repair_is_owed_ = owed(Errand::kCopy) || hatch_.copy_waits_for_repair;
  copy_repair_is_owed_ ? rank(copy_repair_, Claim::kBulk, kCopyWeight, kCopyFloor)
                       : rank(copy_repair_, Claim::kSurplus, kLogRepairWeight, 2 * kSurplusFloor);
}

void Dispatcher::Book(WaveBlock& block) {
  if (block.type == PacketType::kExpress) return express_.Push(block);
  if (block.type == PacketType::kFragment) return (block.of_copy ? copy_frames_ : log_frames_).Push(block);
  if (!block.joined.empty()) return second_waves_.waves.Add(block.main, block.main.due);
  Flow& repair = FlowOf(block.errand);
  const bool is_new = block.main.sent == 0;
  repair.new_blocks += is_new;
  // NoteStall() could not reach one whose wave was being loaded.
  repair.waves.Add(block.main, block.main.due + (is_new ? 0s : held_ - block.spilled.held_before));
}

void Dispatcher::ShowRepair() {
  for (size_t errand = 0; errand < kBookedErrands; ++errand) {
    const Flow& flow = FlowOf(static_cast<Errand>(errand));
    Hatch::Repair& shown = hatch_.repair[errand];
    shown.due.store(flow.waves.due(), std::memory_order_relaxed);
    shown.bytes.store(flow.waves.bytes(), std::memory_order_relaxed);
    shown.spilled_bytes.store(flow.waves.spilled_bytes(), std::memory_order_relaxed);
    shown.new_blocks.store(flow.new_blocks, std::memory_order_release);
  }
}

void Dispatcher::Return(WaveBlock& block) {
  block.symbols.ReleaseFrom(0);
  hatch_.returned.Post(block);
}

Dispatcher::Wants Dispatcher::wants(Instant now) {
  if (now - copy_drained_at_ > kCopyBacklog) copy_waits_until_ = now + kCopyBacklogMemory;
  const CopyWork copy = muted_                                            ? CopyWork::kNone
                        : now < copy_waits_until_ || copy_repair_is_owed_ ? CopyWork::kWaiting
                        : copy_frames_.front()                            ? CopyWork::kSending
                        : copy_repair_.waves.due() != Instant::max()      ? CopyWork::kFurtherRound
                                                                          : CopyWork::kNone;
  return {planner_.wants(now), hatch_.log_repair_is_short, copy, now - drained_at_ > kStorm, hatch_.frugal};
}

void Dispatcher::SetShare(const Share& share) {
  planner_.SetShare(share.attainable);
  planner_.SetCrowding(share.load, share.extras.third_wave);
  const LogCost cost = planner_.wants(asked_at_).recent;
  floor_base_ = std::max(share.equal, std::min(share.attainable, cost.wave + cost.burst_wave));
  // On a link with room, late blends wait only for those of other logs, which have the same right.
  if (const Instant late = hatch_.blends_late_at; share.overloaded && late != Instant())
    starved_until_ = std::max(starved_until_, late + kStarvationMemory);
  if (share.beside_storm) starved_until_ = asked_at_ + kStarvationMemory;
  if (hatch_.log_repair_is_short) planner_.NoteLateBlends();
  planner_.AllowJointWaves(hatch_.joint_waves_pay && !muted_);
  extras_ = share.extras;
  affords_blend_ = planner_.AffordsBlend();
  hatch_.strands.store(extras_.strands, std::memory_order_relaxed);
  hatch_.needed_blend_bytes.store(affords_blend_ ? planner_.BlendsInFlight(cost.blend) : 0,
                                  std::memory_order_relaxed);
}

Instant Dispatcher::NextWave(const Flow& flow) const {
  const bool paced = muted_ && flow.weight > 0 && &flow != &copy_;
  return paced ? std::max(flow.waves.due(), spare_may_send_at_) : flow.waves.due();
}

bool Dispatcher::HasWork(const Flow& flow, Instant now) const {
  return NextWave(flow) <= now ||
         (&flow == &copy_ && copy_frames_.front() && flow.waves.bytes() < MemoryBudget::kMostBooked &&
          memory_.Allows(Use::kCopy, flow.waves.bytes(), pool_lent_));
}

Dispatcher::Flow* Dispatcher::LeastServed(Claim claim, Instant now) {
  Flow* least_served = nullptr;
  for (Flow* flow : Background()) {
    if (flow->claim != claim || !HasWork(*flow, now)) continue;
    flow->served = std::max(flow->served, served_[static_cast<size_t>(claim)]);  // Idle time earns nothing.
    if (!least_served || flow->served < least_served->served) least_served = flow;
  }
  return least_served;
}

Dispatcher::Choice Dispatcher::Pick(Instant now) {
  if (beacon_ || express_.front()) return {nullptr, Claim::kLive};
  // A spare's frames go nowhere, so they must not keep its repair from its share.
  if (Flow* const repair = muted_ ? LeastServed(Claim::kBulk, now) : nullptr) return {repair, Claim::kBulk};
  if (live_.waves.due() <= now) return {&live_, Claim::kLive};
  if (second_waves_.waves.due() <= now - kMaxLateness) return {&second_waves_, Claim::kLive};
  while (third_waves_.waves.due() <= now - kMaxLateness) FinishLive(third_waves_.waves.Take().block);
  while (early_waves_.waves.due() <= now - kLatestEarlyWave) early_waves_.waves.Take();
  for (Flow* flow : Background()) {
    if (flow->credit > flow->floor * floor_base_ * kForbearanceSeconds && HasWork(*flow, now))
      return {flow, Claim::kLive};
  }
  if (log_frames_.front() && flying_bytes_ < planner_.window() &&
      memory_.Allows(Use::kLive, live_.waves.bytes() + second_waves_.waves.bytes(), pool_lent_))
    return {&live_, Claim::kLive};
  if (second_waves_.waves.due() <= now) return {&second_waves_, Claim::kLive};
  if (Flow* const needed = LeastServed(Claim::kRepair, now))
    return {needed, now < starved_until_ ? Claim::kLive : Claim::kRepair};
  if (early_waves_.waves.due() <= now) return {&early_waves_, Claim::kSpareWave};
  if (third_waves_.waves.due() <= now) return {&third_waves_, Claim::kSpareWave};
  for (const Claim claim : {Claim::kBulk, Claim::kSurplus}) {
    if (Flow* const least_served = LeastServed(claim, now)) return {least_served, claim};
  }
  return {};
}

// Waves that left late must not come closer to the next ones, or one burst could take both.
void Dispatcher::NoteStall(Duration length, std::optional<Instant> holding) {
  stalled_ += length;
  if (!holding) return;
  held_ += length;
  for (Flow* flow : {&live_, &second_waves_, &third_waves_}) flow->waves.Postpone(*holding, length);
  for (Flow* flow : Background()) flow->waves.Postpone(*holding, length);
}

Dispatcher::Need Dispatcher::Ask(Instant now, Instant idle_at) {
  Collect();
  Rank();
  const double waited = Seconds(now - std::max(asked_at_, idle_at));
  asked_at_ = now;
  hatch_.asked_at.store(now, std::memory_order_relaxed);
  if (!log_frames_.front()) drained_at_ = now;
  if (!copy_frames_.front()) copy_drained_at_ = now;
  // A frame that waits for memory gets no signal when another historian frees some.
  Instant due = log_frames_.front() || copy_frames_.front() ? now + kPatience : Instant::max();
  Instant holds_until = due;
  const auto wake_for = [&](const Flow& flow, Duration patience) {
    const Instant next = NextWave(flow);
    if (next > now) holds_until = std::min(holds_until, next);
    due = std::min(due - patience, next) + patience;
  };
  wake_for(live_, 0s);
  wake_for(second_waves_, kSecondWavePatience);
  wake_for(early_waves_, kEarlyWavePatience);
  wake_for(third_waves_, kPatience);
  for (Flow* flow : Background()) {
    wake_for(*flow, muted_ ? kSparesBatch * 3 / 4 : kPatience);
    const double rate = flow->floor * floor_base_;
    if (HasWork(*flow, now))
      flow->credit = std::min(flow->credit + rate * waited, rate * 2 * kForbearanceSeconds);
  }
  ShowRepair();
  return {Pick(now).claim, due, holds_until};
}

size_t Dispatcher::Send(Claim claim, size_t bytes, Pacer& pacer, const Fresh& fresh, Instant now,
                        Datagrams& out) {
  // Nothing new is collected meanwhile, so a snapshot that is taken from here on can only seal the same
  // again, or stop sooner.
  sealer_.Renew(fresh());
  size_t sent = 0;
  while (sent <= bytes && pacer.Ready(now)) {
    const Choice choice = Pick(now);
    if (choice.claim != claim) break;
    if (choice.flow) served_[static_cast<size_t>(choice.flow->claim)] = choice.flow->served;
    if (choice.flow && choice.flow->waves.due() > now && !StartFrame(*choice.flow, now)) break;
    const size_t wire_bytes = choice.flow ? Emit(*choice.flow, now, out) : EmitUrgent(out);
    pacer.Sent(wire_bytes, now);
    sent += wire_bytes;
  }
  return sent;
}

// Returns false if the frame has been withdrawn.
bool Dispatcher::StartFrame(Flow& flow, Instant now) {
  BlockLine& frames = &flow == &live_ ? log_frames_ : copy_frames_;
  WaveBlock& block = *frames.front();
  block.started_at = now;
  if (!block.Become(WaveBlock::Start::kStarted)) return false;
  frames.Pop();
  if (&flow == &live_) {
    hatch_.waiting_wire_bytes -= block.wire_bytes;
    waiting_wire_bytes_ -= block.wire_bytes;
    const Duration overdue = now - std::min(now, second_waves_.waves.due());
    block.main.waves = planner_.Live(block.range.count, waiting_wire_bytes_, overdue, now);
    block.main.distinct = block.main.waves.DistinctSymbols();
    hatch_.frame_interval.store(planner_.frame_interval(), std::memory_order_relaxed);
    block.spread_from = now;
    block.stalled_before = stalled_;
    flying_.Push(block);
    flying_bytes_ += block.range.bytes();
  }
  flow.waves.Add(block.main, now);
  return true;
}

Packet Dispatcher::Peek(const Booking& booking) {
  const WaveBlock& block = booking.block;
  const SymbolRange& range = block.range;
  if (block.recipes_left > 0) return {PacketType::kRecipe, range, 0, block.payload};
  const uint32_t number = booking.sent % booking.distinct;
  if (number < block.symbols.end())
    return {block.type, range, block.first_id + number, block.symbols[number]};
  MoreParity& more = more_parity_;
  if (more.range != range || number < more.first || number >= more.end) {
    const uint32_t wave_left = booking.waves.size - booking.sent % booking.waves.size;
    const uint32_t count = std::min({MoreParity::kAtOnce, wave_left, booking.distinct - number});
    std::tie(more.range, more.first, more.end) = std::tuple(range, number, number + count);
    std::array<const uint8_t*, kMaxReedSolomonSymbols> source;
    std::array<uint8_t*, MoreParity::kAtOnce> parity;
    for (uint32_t i = 0; i < range.count; ++i) source[i] = block.symbols[i].data();
    for (uint32_t i = 0; i < count; ++i) parity[i] = more.symbols[i].data();
    ReedSolomonEncode(std::span(source).first(range.count), range.symbol_size, number,
                      std::span(parity).first(count));
  }
  return {block.type, range, number, ByteView(more.symbols[number - more.first]).first(range.symbol_size)};
}

// Returns the bytes of the link that it takes.
size_t Dispatcher::Seal(const Packet& packet, std::atomic<uint64_t>& wire_bytes, Datagrams& out) {
  if (muted_ && packet.type != PacketType::kFountain)
    return packet.payload.size() + kPacketOverhead + kFramingBytes;
  // It was booked before this sender took over, and the new run has the same WAL.
  if (packet.type == PacketType::kFragment && IsSpareRun(packet.range.segment.run)) return 0;
  const size_t bytes = out.sizes.emplace_back(sealer_.Seal(packet, out.bytes)) + kFramingBytes;
  Count(hatch_.sent.packets, 1);
  Count(wire_bytes, bytes);
  if (muted_) {
    spare_may_send_at_ = std::max(spare_may_send_at_, asked_at_ - kSparesBatch) +
                         FromSeconds(static_cast<double>(bytes) / spares_rate_);
  }
  return bytes;
}

size_t Dispatcher::EmitUrgent(Datagrams& out) {
  WaveBlock* const block = beacon_ ? std::exchange(beacon_, nullptr) : express_.Pop();
  if (block == nullptr) return 0;
  const size_t bytes =
      Seal({block->type, block->range, block->first_id, block->payload}, hatch_.sent.urgent_bytes, out);
  Return(*block);
  return bytes;
}

size_t Dispatcher::Emit(Flow& flow, Instant now, Datagrams& out) {
  Booking& booking = flow.waves.first();
  WaveBlock& block = booking.block;
  const size_t bytes = Seal(Peek(booking), flow.wire_bytes, out);
  if (flow.weight > 0) {
    flow.credit = std::max(flow.credit - static_cast<double>(bytes), 0.0);
    flow.served += static_cast<double>(bytes) / flow.weight;
  }
  if (block.recipes_left > 0) {
    --block.recipes_left;
  } else if (++booking.sent % booking.waves.size == 0) {
    if (booking.sent <= 2 * booking.waves.size) block.recipes_left = block.recipe_copies;
    Rebook(flow, flow.waves.Take(), now);
  }
  return bytes;
}

// Stalls can spread a live frame's waves so far that two bursts fit among them. One more wave makes up for
// the second, which would otherwise leave a hole until repair.
void Dispatcher::CoverStall(WaveBlock& block, Instant now) const {
  Waves& waves = block.main.waves;
  if (waves.count == 1 || (waves.whole && waves.count > 2) ||
      now - block.spread_from <= planner_.one_burst_span() ||
      stalled_ - block.stalled_before < waves.gap / 3) {
    return;
  }
  block.spread_from = now;
  ++waves.count;
  block.main.distinct = waves.DistinctSymbols();
}

// One of its waves has left.
void Dispatcher::Rebook(Flow& flow, Booking& booking, Instant now) {
  WaveBlock& block = booking.block;
  const Waves waves = booking.waves;
  const uint32_t done = booking.sent / waves.size;
  if (&flow == &early_waves_) {
    if (done < waves.count) flow.waves.Add(booking, now + waves.gap - kEarlyWavePatience / 2);
    return;
  }
  booking.last_wave = now;
  booking.due = now + waves.gap - (done == 1 ? waves.haste : 0s);
  if (block.type != PacketType::kFragment || block.of_copy) {
    if (block.releases_waves) block.symbols.ReleaseBefore(booking.sent);
    block.finished = done == waves.count || (done + 1 == waves.count && now < block.spare_before);
    block.spilled.held_before = held_;
    return block.finished || block.AwaitsLoad() ? Return(block) : flow.waves.Add(booking, booking.due);
  }
  if (done == waves.count) CoverStall(block, now);
  if (done == booking.waves.count) return FinishLive(block);
  Flow& next = !waves.whole ? flow : done == 1 || done == waves.count ? second_waves_ : third_waves_;
  const bool has_room = memory_.Allows(Use::kSpareWave, third_waves_.waves.bytes(), pool_lent_);
  if (&next == &third_waves_ && !has_room) return FinishLive(block);
  if (&next == &second_waves_ && done == 1) BookEarlyWaves(block, now);
  next.waves.Add(booking, booking.due);
}

void Dispatcher::BookEarlyWaves(WaveBlock& block, Instant now) {
  const EarlyWaves early = planner_.Early(block.range.count, block.main.waves, extras_.early_waves);
  if (early.waves.count == 0) return;
  block.early.waves = early.waves;
  block.early.distinct = early.waves.size;
  early_waves_.waves.Add(block.early, now + early.after - kEarlyWavePatience / 2);
}

void Dispatcher::FinishLive(WaveBlock& block) {
  if (block.early.queued) early_waves_.waves.Remove(block.early);
  block.symbols.ReleaseFrom(0);
  block.finished = true;
  while (flying_.front() && flying_.front()->finished) {
    flying_bytes_ -= flying_.front()->range.bytes();
    Return(*flying_.Pop());
  }
}

}  // namespace pgdiode
