#include "sender/repairer.h"

#include "codec/coding/raptorq.h"
#include "sender/spare_run.h"

namespace pgdiode {
namespace {

constexpr uint32_t kFountainMargin = 2;  // With two symbols more than its size, a solve fails once in 10^6.
// The log's visits may take this part of the link: 3 MB/s of 800 Mbit/s, or about 0.01 core. A quiet
// historian needs less, and the credit pays for every visit to a flood of some tens of megabytes.
constexpr double kVisitShare = 0.03;
constexpr double kCreditBytes = 400e6;
constexpr double kMostCreditSeconds = 16;  // Of the link.

}  // namespace

// A visit that fails still counts towards the next, but a blend that fails is lost, and the next tap comes
// much later. So a blend takes nine waves, of which any seven suffice. They span 2.6 s on the standard link,
// where three bursts take 3.7 s at least. If a flood holds them up for that long, a tenth follows.
constexpr uint32_t kWavesNeeded = 7;
constexpr int kGapsOfThreeBursts = 11;
Waves Repairer::BlendWaves(const Waves& cheapest) {
  if (cheapest.count == 1) return cheapest;
  return {kWavesNeeded + 3, (cheapest.size * (cheapest.count - 1) + kWavesNeeded - 1) / kWavesNeeded,
          cheapest.gap};
}

Repairer::Repairer(Lane lane, Spool& spool, uint64_t spool_quota, const LinkBudget& budget,
                   const Planner& planner, uint64_t seed, Instant clock_origin, Instant now)
    : spool_(spool),
      planner_(planner),
      clock_origin_(clock_origin),
      allowance_(budget.bytes_per_second * (lane == Lane::kLog ? kVisitShare : 1)),
      credit_(FromSeconds(std::min(kCreditBytes / static_cast<double>(budget.historians),
                                   kMostCreditSeconds * budget.bytes_per_second) /
                          allowance_)),
      random_(seed),
      paid_at_(now) {
  std::vector<SentLog::Piece> pieces;
  for (const RunSummary& run : spool.Runs()) {
    if (run.facts.is_copy != (lane == Lane::kCopy)) continue;
    std::optional<Instant> before;
    for (const SegmentId& id : spool.Segments(run.run)) {
      const SegmentIndex index = spool.Index(id);
      const Instant sent = Resume(id, index, now);
      if (index.stretches.empty() || IsSpareRun(id.run)) continue;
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
  schedule_.Forget(id);
  for (const Interval& held : index.Symbols() & Interval(0, limit))
    schedule_.Add(SymbolRange{id, 0, 0, index.symbol_size}.Part(held.lower(), held.upper()), sent, repaired);
  return sent;
}

void Repairer::Add(const FrameSpot& frame, Instant now) {
  if (blender_ && !IsSpareRun(frame.place.segment.run))
    blender_->Add({frame.place.segment.run, frame.start, frame.end, frame.place.bytes(), now, now});
  const std::lock_guard lock(mutex_);
  schedule_.Add(frame.place, now);
  last_added_ = frame.place;
}

void Repairer::Forget(const SegmentId& id) {
  const std::lock_guard lock(mutex_);
  schedule_.Forget(id);
}

void Repairer::Expedite(const SegmentId& id) {
  const std::lock_guard lock(mutex_);
  schedule_.Expedite(id);
}

// What an operator asks for does not wait for the allowance.
Instant Repairer::VisitDue() const {
  const std::lock_guard lock(mutex_);
  const Instant due = schedule_.due();
  return due == RepairSchedule::kExpedited ? due : std::max(due, paid_at_ - credit_);
}

Instant Repairer::due() { return std::min(VisitDue(), blender_ ? blender_->due() : Instant::max()); }

std::optional<WaveBlock> Repairer::Encode(Instant now, bool copy_waits) {
  // When the link is short, only blends can keep up with the log, so they go first.
  auto blend = !blender_ || Expedited() ? std::nullopt : blender_->Next(now, copy_waits);
  const bool thrifty = copy_waits && Short(now);
  if (!blend) return Expedited() || (VisitDue() <= now && !thrifty) ? Visit(now) : std::nullopt;
  const uint32_t symbol_size = planner_.limits().symbol_size;
  const auto size = static_cast<uint32_t>(blend->symbols.size() / symbol_size);
  const SymbolRange name{{std::max<RunId>(random_(), 1), 0}, 0, size, symbol_size};
  WaveBlock block = Fountain(PacketType::kBlend, name, std::move(blend->symbols));
  block.spare_before = now + kGapsOfThreeBursts * block.waves.gap;
  block.recipe = blend->recipe.Encode();
  block.recipes_left = block.recipe_copies = planner_.Cheapest(1).size;
  return block;
}

std::optional<WaveBlock> Repairer::Visit(Instant now) {
  const bool expedited = Expedited();
  std::unique_lock lock(mutex_);
  const auto range = schedule_.Begin(now);
  lock.unlock();
  if (!range) return std::nullopt;
  auto read = spool_.ReadBlock(*range);
  if (!read || read->held.size() != range->count) {
    Resume(range->segment, spool_.Index(range->segment), now);
    return std::nullopt;
  }
  WaveBlock block = Fountain(PacketType::kFountain, *range, std::move(read->symbols));
  if (!expedited)
    paid_at_ = std::max(paid_at_, now) + FromSeconds(static_cast<double>(block.bytes()) / allowance_);
  return block;
}

// Enough fresh symbols to rebuild `symbols` from nothing.
WaveBlock Repairer::Fountain(PacketType type, const SymbolRange& range, Bytes symbols) {
  Waves waves = planner_.Cheapest(range.count + kFountainMargin);
  if (type == PacketType::kBlend) waves = BlendWaves(waves);
  // Random ids are fresh ones, with nothing to remember across a restart: of 16 million, few will meet.
  const uint32_t first_id = range.count + random_() % (kMaxRaptorQId - range.count - waves.symbols());
  const RaptorQEncoder encoder(symbols, range.symbol_size);
  symbols = Bytes();
  WaveBlock block{type, range, waves, first_id};
  block.MakeWaves([&](uint32_t id, MutableBytes wave) { encoder.Encode(id, wave); });
  return block;
}

void Repairer::Finish(const WaveBlock& block) {
  if (block.type != PacketType::kFountain) return;
  const std::lock_guard lock(mutex_);
  const auto began = schedule_.End(block.range);
  if (began && schedule_.RepairedAt(block.range.segment, 0s))
    spool_.Stamp(block.range.segment, {{}, *began - clock_origin_});
}

bool Repairer::RepairedAt(const SegmentId& id, Duration age) const {
  const std::lock_guard lock(mutex_);
  return schedule_.RepairedAt(id, age);
}

}  // namespace pgdiode
