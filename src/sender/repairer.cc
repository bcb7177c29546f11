#include "sender/repairer.h"

#include "codec/coding/raptorq.h"

namespace pgdiode {
namespace {

// The log's visits may take this part of the link: 3 MB/s of 800 Mbit/s, or about 0.01 core. A quiet
// historian needs less, and the credit pays for every visit to a flood of some tens of megabytes.
constexpr double kVisitShare = 0.03;
// More historians than this divide as much among them. A busy one then earns visits to a part of its log as
// well, which is about what a lone historian has at peak.
constexpr size_t kMostWithFullShare = 4;
constexpr double kEarnedVisits = 0.5;
constexpr double kSpareVisitShare = 0.25;  // It lasts only until the spare's runs have been evicted.
// A small visit that is this late overtakes other repair, whose blocks can hold the link for seconds.
constexpr Duration kSmallPatience = 250ms;
constexpr Duration kSmallCredit = 2s;
constexpr int kGapsOfThreeBursts = 11;  // A blend whose waves take that long gets its spare wave.
constexpr double kCreditBytes = 400e6;
constexpr double kMostCreditSeconds = 16;  // Of the link.
// By then the link has heard of the other logs, and has said how many strands it affords.
constexpr Duration kBeforeFirstBlend = 300ms;
constexpr Duration kEarlierRateSpan = 16s;
constexpr double kBlendsPerOrderedVisit = 3;  // On the least link that heals, this holds one strand.
constexpr Duration kUnorderedAfterTakeover = 8s;

// The oldest piece has no time for its start.
double LatestRate(std::span<const SentLog::Piece> pieces) {
  uint64_t bytes = 0;
  Duration span{};
  for (size_t i = pieces.size(); i > 1 && span < kEarlierRateSpan; --i) {
    bytes += pieces[i - 1].bytes;
    span = pieces.back().last - pieces[i - 2].last;
  }
  return span < 1s ? 0 : static_cast<double>(bytes) / Seconds(span);
}

}  // namespace

Repairer::Visits::Visits(double share, const LinkBudget& budget, Instant now)
    : allowance(budget.bytes_per_second * share),
      credit(FromSeconds(std::min(kCreditBytes / static_cast<double>(budget.historians),
                                  kMostCreditSeconds * budget.bytes_per_second) /
                         allowance)),
      paid_at(now) {}

// What is expedited does not wait for the allowance.
Instant Repairer::Visits::due() const {
  const Instant first = schedule.due();
  return first == RepairSchedule::kExpedited ? first : std::max(first, paid_at - credit);
}

Repairer::Repairer(Lane lane, Spool& spool, uint64_t spool_quota, const LinkBudget& budget,
                   const Planner& planner, SymbolPool& pool, uint64_t seed, Instant clock_origin, Instant now)
    : spool_(spool),
      planner_(planner),
      pool_(pool),
      clock_origin_(clock_origin),
      first_blend_at_(now + kBeforeFirstBlend),
      random_(seed),
      visits_(lane == Lane::kLog
                  ? kVisitShare * std::min(1.0, kMostWithFullShare / static_cast<double>(budget.historians))
                  : 1,
              budget, now),
      spare_visits_(kSpareVisitShare, budget, now) {
  std::vector<SentLog::Piece> pieces;
  for (const RunSummary& run : spool.Runs()) {
    if (run.facts.is_copy != (lane == Lane::kCopy)) continue;
    std::optional<Instant> before;
    for (const SegmentId& id : spool.Segments(run.run)) {
      const SegmentIndex index = spool.Index(id);
      const Instant sent = Resume(id, index, now);
      if (lane == Lane::kCopy) round_due_ = std::max(sent + kLeastRepairAge, round_due_.value_or(sent));
      if (index.stretches.empty() || IsOnlyRepaired(id.run)) continue;
      const uint64_t bytes = uint64_t{index.stretches.back().end} * index.symbol_size;
      const Instant last = std::max(sent, before.value_or(sent));
      pieces.push_back(
          {id.run, index.stretches.front().start, index.stop(), bytes, before.value_or(last), last});
      before = last;
    }
  }
  if (lane == Lane::kCopy) return;
  blender_.emplace(spool, planner.limits(), BlendReach(spool_quota), now);
  std::ranges::stable_sort(pieces, {}, &SentLog::Piece::last);
  for (const SentLog::Piece& piece : pieces) blender_->Add(piece);
  earlier_rate_ = LatestRate(pieces);
}

// Schedules what the spool holds of the segment, short of the frames that still wait their turn. Returns when
// it was sent.
Instant Repairer::Resume(const SegmentId& id, const SegmentIndex& index, Instant now) {
  const std::lock_guard lock(mutex_);
  if (index.stamps.sent == 0s) spool_.Stamp(id, {now - clock_origin_});
  const Instant sent = index.stamps.sent == 0s ? now : std::min(now, clock_origin_ + index.stamps.sent);
  std::optional<Instant> repaired;
  if (index.stamps.repaired > index.stamps.sent)
    repaired = std::min(now, clock_origin_ + index.stamps.repaired);
  const uint32_t limit = last_added_.segment == id ? last_added_.end() : kMaxSegmentSymbols;
  RepairSchedule& schedule = Of(id).schedule;
  schedule.Forget(id);
  withheld_.Forget(id);
  if (index.symbol_size > planner_.limits().symbol_size) return sent;
  for (const Interval& held : index.Symbols() & Interval(0, limit))
    schedule.Add(SymbolRange{id, 0, 0, index.symbol_size}.Part(held.lower(), held.upper()), sent, repaired);
  return sent;
}

void Repairer::Add(const FrameSpot& frame, Instant now) {
  if (blender_ && !IsOnlyRepaired(frame.place.segment.run))
    blender_->Add({frame.place.segment.run, frame.start, frame.end, frame.place.bytes(), now, now});
  const std::lock_guard lock(mutex_);
  const bool waits = muted_ && IsSpareRun(frame.place.segment.run) && frame.start >= repairs_to_;
  (waits ? withheld_ : Of(frame.place.segment).schedule).Add(frame.place, now);
  last_added_ = frame.place;
  if (blender_ && planner_.historians() > kMostWithFullShare)
    visits_.paid_at -=
        FromSeconds(kEarnedVisits * static_cast<double>(frame.place.bytes()) / visits_.allowance);
}

void Repairer::Forget(const SegmentId& id) {
  const std::lock_guard lock(mutex_);
  Of(id).schedule.Forget(id);
  withheld_.Forget(id);
}

void Repairer::Mute(Lsn repairs_to) {
  const std::lock_guard lock(mutex_);
  muted_ = true;
  repairs_to_ = repairs_to;
}

void Repairer::Unmute() {
  const std::lock_guard lock(mutex_);
  if (!muted_.exchange(false)) return;
  spare_visits_.schedule.Absorb(withheld_);
  started_ = false;
}

void Repairer::OweRound(Instant now) {
  const std::lock_guard lock(mutex_);
  round_due_ = now + kLeastRepairAge;
}

void Repairer::KeepUp(Instant now) {
  const bool skips = muted_ && blender_;
  if (skips) blender_->Skip(now);
  const std::lock_guard lock(mutex_);
  if (skips) muted_at_ = now;
  took_over_ = !skips && muted_at_ != Instant() && now < muted_at_ + kUnorderedAfterTakeover;
  if (!std::exchange(started_, true)) spare_visits_.schedule.Start(now);
  if (round_due_ && now >= *round_due_) visits_.schedule.HastenAll(*std::exchange(round_due_, std::nullopt));
}

void Repairer::Expedite(const SegmentId& id) {
  const std::lock_guard lock(mutex_);
  Of(id).schedule.Expedite(id);
}

Instant Repairer::VisitDue() const {
  const std::lock_guard lock(mutex_);
  return std::min(visits_.due(), spare_visits_.due());
}

Instant Repairer::Due(Errand errand) {
  if (errand == Errand::kLog)
    return Expedited() ? RepairSchedule::kExpedited : std::max(BlendDue(), first_blend_at_);
  if (errand != Errand::kVisit || !Expedited()) return VisitDue();
  const std::lock_guard lock(mutex_);
  return took_over_ ? spare_visits_.schedule.due(RepairSchedule::kUnexpedited) : Instant::max();
}

bool Repairer::Owes(Errand errand, Instant now) const {
  if (errand != Errand::kVisit) return Expedited();
  const std::lock_guard lock(mutex_);
  return spare_visits_.due() <= now;
}

std::unique_ptr<WaveBlock> Repairer::Encode(Errand errand, Instant now, int strands) {
  if (Due(errand) > now) return nullptr;
  if (errand == Errand::kVisit && Expedited()) return VisitUnordered(now);
  if (errand != Errand::kLog) return Visit(now);
  const bool blends = IsBlendsTurn(now);
  auto block = blends ? Blend(now, strands) : Visit(now);
  if (!block) return nullptr;
  if (blends && blend_credit_ > 0) blend_credit_ -= block->range.count;
  if (!blends && !IsBackfillRun(block->range.segment.run))
    blend_credit_ = std::min(blend_credit_, 0.0) + kBlendsPerOrderedVisit * block->range.count;
  return block;
}

// Blends take turns with the visits that pay for WAL before its eviction. If they waited, the WAL that they
// should pay for would need such visits too, without end. A flood's rounds carry all of it, so those go
// first.
bool Repairer::IsBlendsTurn(Instant now) {
  if (!Expedited()) return true;
  const Instant due = BlendDue();
  return blend_credit_ > 0 && due <= now && due > now - kLatestBlend;
}

std::unique_ptr<WaveBlock> Repairer::Blend(Instant now, int strands) {
  auto blend = blender_->Next(now, strands);
  if (!blend) return nullptr;
  for (const auto& [id, at] : blend->passed) NoteBlended(id, at);
  const Waves waves =
      planner_.BlendWaves(blend->symbols.size() / planner_.limits().symbol_size + kFountainMargin);
  auto block = Blend(blend->recipe, std::move(blend->symbols), waves);
  block->spare_before = now + kGapsOfThreeBursts * waves.gap;
  return block;
}

std::unique_ptr<WaveBlock> Repairer::EncodeJoint(const JointWaves::Group& group) {
  const uint32_t symbol_size = planner_.limits().symbol_size;
  Recipe recipe;
  Bytes sum(size_t{group.symbols} * symbol_size);
  for (const SymbolRange& frame : group.frames) {
    const auto read = spool_.ReadBlock(frame);
    if (!read || read->held.empty() || frame.symbol_size != symbol_size) continue;
    XorInto(sum, read->symbols);
    recipe.parts.push_back({frame});
  }
  if (recipe.parts.empty()) return nullptr;
  auto block = Blend(recipe, std::move(sum), planner_.JointWave(group.symbols));
  block->joined = group.frames;
  block->main.due = group.due;
  return block;
}

std::unique_ptr<WaveBlock> Repairer::Blend(const Recipe& recipe, Bytes symbols, const Waves& waves) {
  const uint32_t symbol_size = planner_.limits().symbol_size;
  const auto size = static_cast<uint32_t>(symbols.size() / symbol_size);
  const SymbolRange name{{std::max<RunId>(random_(), 1), 0}, 0, size, symbol_size};
  auto block = Fountain(PacketType::kBlend, name, std::move(symbols), waves);
  block->payload = recipe.Encode();
  // With no second wave to repeat it, the recipe must outlive random loss in the first.
  block->recipes_left = block->recipe_copies =
      waves.count == 1 ? planner_.Enough(1) : planner_.Cheapest(1).size;
  return block;
}

// A stamp costs a sync, so a tap makes one only if the age has doubled since the last, or pays the debt.
void Repairer::NoteBlended(const SegmentId& id, Instant at) {
  const Stamps stamps = spool_.Index(id).stamps;
  const Duration repaired = at - clock_origin_;
  const Duration last_age = stamps.repaired - stamps.sent;
  Duration worthwhile = std::max(kLeastRepairAge, 2 * last_age);
  if (const Duration owed = owed_age_; last_age < owed) worthwhile = std::min(worthwhile, owed);
  if (repaired - stamps.sent >= worthwhile) spool_.Stamp(id, {{}, repaired});
}

std::unique_ptr<WaveBlock> Repairer::Visit(Instant now) {
  std::unique_lock lock(mutex_);
  // What is in no blend has only its visits.
  const bool spare_first = spare_visits_.due() <= now && (spare_visits_.due() == RepairSchedule::kExpedited ||
                                                          visits_.due() != RepairSchedule::kExpedited);
  Visits& visits = spare_first ? spare_visits_ : visits_;
  const bool expedited = visits.due() == RepairSchedule::kExpedited;
  const auto range = visits.schedule.Begin(now);
  lock.unlock();
  return range ? Visit(visits, *range, expedited, now) : nullptr;
}

// After a takeover the spare's oldest WAL must be paid for, but mirrors are waiting for its newest.
std::unique_ptr<WaveBlock> Repairer::VisitUnordered(Instant now) {
  std::unique_lock lock(mutex_);
  const auto range =
      took_over_ ? spare_visits_.schedule.Begin(now, RepairSchedule::kUnexpedited) : std::nullopt;
  lock.unlock();
  return range ? Visit(spare_visits_, *range, false, now) : nullptr;
}

// They count against the allowance of visits, and may take half of it even when that is spent.
std::unique_ptr<WaveBlock> Repairer::EncodeSmall(Instant now) {
  if (!blender_ || muted_ || now < small_paid_at_ - kSmallCredit) return nullptr;
  std::unique_lock lock(mutex_);
  const auto range = visits_.schedule.BeginSmall(now, kSmallPatience);
  lock.unlock();
  auto block = range ? Visit(visits_, *range, false, now) : nullptr;
  if (!block) return nullptr;
  block->errand = Errand::kSmallVisit;
  small_paid_at_ = std::max(small_paid_at_, now) +
                   FromSeconds(2 * static_cast<double>(block->symbols.bytes()) / visits_.allowance);
  return block;
}

std::unique_ptr<WaveBlock> Repairer::Visit(Visits& visits, const SymbolRange& range, bool is_free,
                                           Instant now) {
  auto read = spool_.ReadBlock(range);
  std::unique_lock lock(mutex_);
  // A range that cannot be read twice running has had its turn, lest it hold up the others, and eviction.
  if (!read && std::exchange(unreadable_, range) == range) return visits.schedule.End(range), nullptr;
  lock.unlock();
  if (!read || read->held.size() != range.count) {
    Resume(range.segment, spool_.Index(range.segment), now);
    return nullptr;
  }
  unreadable_ = {};
  auto block = Fountain(PacketType::kFountain, range, std::move(read->symbols),
                        planner_.Cheapest(range.count + kFountainMargin));
  lock.lock();
  if (!is_free) {
    visits.paid_at = std::max(visits.paid_at, now) +
                     FromSeconds(static_cast<double>(block->symbols.bytes()) / visits.allowance);
  }
  return block;
}

// Fresh symbols for all the `waves`.
std::unique_ptr<WaveBlock> Repairer::Fountain(PacketType type, const SymbolRange& range, Bytes symbols,
                                              const Waves& waves) {
  // Random ids are fresh ones, with nothing to remember across a restart: of 16 million, few will meet.
  const uint32_t first_id = range.count + random_() % (kMaxRaptorQId - range.count - waves.symbols());
  const RaptorQEncoder encoder(symbols, range.symbol_size);
  symbols = Bytes();
  auto block = std::make_unique<WaveBlock>(type, range);
  block->first_id = first_id;
  block->symbols = Symbols(pool_, range.symbol_size, 0, waves.symbols());
  encoder.Encode(first_id, block->symbols.Each(0, waves.symbols()));
  block->Plan(waves);
  return block;
}

void Repairer::Finish(const WaveBlock& block) {
  if (block.type != PacketType::kFountain) return;
  const std::lock_guard lock(mutex_);
  RepairSchedule& schedule = Of(block.range.segment).schedule;
  const auto began = schedule.End(block.range);
  if (began && schedule.RepairedAt(block.range.segment, 0s))
    spool_.Stamp(block.range.segment, {{}, *began - clock_origin_});
}

void Repairer::Abandon(const WaveBlock& block, Instant now) {
  if (block.type == PacketType::kFountain)
    Resume(block.range.segment, spool_.Index(block.range.segment), now);
}

bool Repairer::RepairedAt(const SegmentId& id, Duration age) const {
  const std::lock_guard lock(mutex_);
  return Of(id).schedule.RepairedAt(id, age);
}

bool Repairer::Done(const SegmentId& id, Duration age) const {
  const Stamps stamps = spool_.Index(id).stamps;
  const std::lock_guard lock(mutex_);
  // While this sender was the spare, the other one repaired the same WAL, a little later than it was due.
  return muted_at_ - (clock_origin_ + stamps.sent) >= age * 3 / 2 || stamps.repaired - stamps.sent >= age ||
         (Of(id).schedule.RepairedAt(id, age) && withheld_.RepairedAt(id, age));
}

void Repairer::HastenFirstVisit(const SegmentId& id) {
  const std::lock_guard lock(mutex_);
  Of(id).schedule.Hasten(id, 0s);
}

void Repairer::Hasten(const SegmentId& id, Duration age, Instant now) {
  if (muted_ || now - clock_origin_ - spool_.Index(id).stamps.sent < age || Done(id, age)) return;
  const std::lock_guard lock(mutex_);
  Of(id).schedule.Hasten(id, age);
}

}  // namespace pgdiode
