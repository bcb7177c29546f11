#include "receiver/reassembler.h"

#include "link/spool/backfill_run.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxSegments = 4096;
constexpr size_t kSpareRepair = 32;          // Beyond what could rebuild a range from nothing.
constexpr Duration kPatience = 48h;          // Repair of a segment has surely ended.
constexpr Duration kFragmentPatience = 60s;  // A frame's waves are long over. Its source symbols stay.
constexpr Duration kIdle = 10s;              // A visit's waves are over.
constexpr int kMostOverflows = 3;            // Meanwhile blends and peers may make the hole smaller.

}  // namespace

Result<Reassembler> Reassembler::Open(Disk& disk, const Path& scratch, uint64_t scratch_limit, Spool& spool) {
  TRY(disk.Remove(scratch));
  std::ignore = disk.MakeDirectories(scratch);  // On a full disk, OpenToWrite() does that later.
  for (const RunSummary& run : spool.Runs()) {
    for (const SegmentId& id : spool.Segments(run.run)) {
      if (spool.Index(id).stretches.empty()) TRY(spool.Drop(id));
    }
  }
  return Reassembler(disk, scratch, scratch_limit, spool);
}

Result<> Reassembler::OpenScratch(const SegmentId& id, Segment& segment) {
  if (!segment.scratch) segment.scratch = TRY(OpenToWrite(*disk_, directory_ / SegmentFileName(id)));
  return {};
}

Result<bool> Reassembler::Add(const Packet& packet, Instant now) {
  const SegmentId& id = packet.range.segment;
  MakeRoom(now);
  if (segments_.contains(id) && segments_[id].symbol_size != packet.range.symbol_size) Close(id);
  Segment& segment = segments_[id];
  const Key key(packet.type, packet.range);
  Range& range = segment.ranges[key];
  segment.symbol_size = packet.range.symbol_size;
  segment.fed_at = range.fed_at = now;

  if (packet.id < packet.range.count) {
    const uint32_t symbol = packet.range.first + packet.id;
    if (Holds(segment.loose, symbol)) return false;
    TRY(spool_->PutLoose(packet.range.Part(symbol, symbol + 1), packet.payload));
    segment.loose.add(Interval(symbol, symbol + 1));
    segment.loose_bytes += packet.payload.size();
    loose_bytes_ += packet.payload.size();
  } else {
    if (range.repair.size() >= packet.range.count + kSpareRepair) return false;
    // A frame's later waves may repeat the symbols of its earlier ones.
    if (packet.type == PacketType::kFragment &&
        std::ranges::count(range.repair, packet.id, &SolveJob::Repair::id) > 0) {
      return false;
    }
    TRY(OpenScratch(id, segment));
    TRY(segment.scratch->Write(segment.scratch_bytes, packet.payload));
    range.repair.push_back({packet.id, segment.scratch_bytes});
    segment.scratch_bytes += packet.payload.size();
    scratch_bytes_ += packet.payload.size();
  }
  if (--range.wanted <= 0 && !range.solving) Examine(segment, spool_->Index(id).Symbols(), key, range);
  return true;
}

bool Reassembler::Collects(const SymbolRange& frame) const {
  const auto segment = segments_.find(frame.segment);
  return segment != segments_.end() && segment->second.ranges.contains({PacketType::kFragment, frame});
}

void Reassembler::Examine(const Segment& segment, const Intervals& held, const Key& key, Range& range) {
  const SymbolRange& symbols = key.second;
  const Interval all(symbols.first, symbols.end());
  const size_t holes = symbols.count - ((held & all) + (segment.loose & all)).size();
  range.wanted = static_cast<int64_t>(holes) + (holes > 0 ? range.surplus : 0) -
                 static_cast<int64_t>(range.repair.size());
  if (range.wanted > 0) return;
  range.solving = true;
  ready_[key.first].push_back(symbols);
}

Reassembler::Range* Reassembler::Find(const Key& key) {
  const auto segment = segments_.find(key.second.segment);
  if (segment == segments_.end()) return nullptr;
  const auto range = segment->second.ranges.find(key);
  return range == segment->second.ranges.end() ? nullptr : &range->second;
}

std::optional<SolveJob> Reassembler::NextJob(PacketType code) {
  for (std::deque<SymbolRange>& ready = ready_[code]; !ready.empty();) {
    const SymbolRange symbols = ready.front();
    ready.pop_front();
    Range* range = Find({code, symbols});
    if (!range) continue;
    Segment& segment = segments_[symbols.segment];
    if (!range->repair.empty() && !OpenScratch(symbols.segment, segment)) {
      range->solving = false;  // The next sweep tries again.
      continue;
    }
    return SolveJob{code, symbols, segment.loose & Interval(symbols.first, symbols.end()), range->repair,
                    segment.scratch};
  }
  return std::nullopt;
}

void Reassembler::Finish(const SolveJob& job, const Result<SolveJob::Outcome>& outcome) {
  const Key key(job.code, job.range);
  Range* range = Find(key);
  if (!range) return;
  Segment& segment = segments_[job.range.segment];
  range->solving = false;
  if (!outcome) return;  // The disk failed. The next symbol or sweep tries again.
  if (*outcome == SolveJob::Outcome::kNeedsMore && range->surplus < static_cast<int64_t>(kSpareRepair)) {
    ++range->surplus;
    return Examine(segment, spool_->Index(job.range.segment).Symbols(), key, *range);
  }
  if (*outcome == SolveJob::Outcome::kRebuilt && job.code == PacketType::kFountain)
    ForgetOverflows(job.range.segment);
  // Either the frames are stored, or these symbols cannot be trusted and the hole opens again.
  segment.loose.subtract(Interval(job.range.first, job.range.end()));
  CountLoose(segment);
  segment.ranges.erase(key);
}

void Reassembler::CountLoose(Segment& segment) {
  loose_bytes_ -= std::exchange(segment.loose_bytes, segment.loose.size() * segment.symbol_size);
  loose_bytes_ += segment.loose_bytes;
}

void Reassembler::Sweep(Instant now, const std::function<bool(const SegmentId&, Instant since)>& evicted) {
  for (auto next = segments_.begin(); next != segments_.end();) {
    const SegmentId id = next->first;
    Segment& segment = (next++)->second;
    const Intervals held = spool_->Index(id).Symbols();
    segment.scratch.reset();
    segment.loose -= held;
    CountLoose(segment);
    std::erase_if(segment.ranges, [&](const auto& entry) {
      const auto& [code, symbols] = entry.first;
      return ReachFrom(held, symbols.first) >= symbols.end() ||
             (code == PacketType::kFragment && now - entry.second.fed_at > kFragmentPatience);
    });
    for (auto& [key, range] : segment.ranges) {
      if (!range.solving) Examine(segment, held, key, range);
    }
    if ((segment.ranges.empty() && segment.loose.empty()) || (evicted && evicted(id, segment.fed_at)) ||
        now - segment.fed_at > kPatience)
      Close(id);
  }
}

void Reassembler::Close(SegmentId id) {
  scratch_bytes_ -= segments_[id].scratch_bytes;
  loose_bytes_ -= segments_[id].loose_bytes;
  segments_.erase(id);
  if (spool_->Index(id).stretches.empty()) std::ignore = spool_->Drop(id);
  std::ignore = disk_->Remove(directory_ / SegmentFileName(id));  // At worst it stays until the next start.
}

void Reassembler::MakeRoom(Instant now) {
  const auto rank = [&](const auto& entry) {
    const Segment& segment = entry.second;
    const bool unsolved = !segment.ranges.empty() || !segment.loose.empty();
    return std::tuple(unsolved, std::min(segment.fed_at, now - kIdle),
                      IsBackfillRun(entry.first.run) == backfill_awaited_,
                      segment.scratch_bytes + segment.loose_bytes);
  };
  while (scratch_bytes_ + loose_bytes_ > scratch_limit_ || segments_.size() > kMaxSegments) {
    const SegmentId id = std::ranges::min_element(segments_, {}, rank)->first;
    if (segments_.size() == 1 && overflows_.size() < kMaxSegments) ++overflows_[id];
    Close(id);
  }
}

void Reassembler::SetLimit(uint64_t scratch_limit, Instant now) {
  scratch_limit_ = scratch_limit;
  MakeRoom(now);
  overflows_.clear();
}

std::vector<SegmentId> Reassembler::TooLarge() const {
  std::vector<SegmentId> ids;
  for (const auto& [id, count] : overflows_) {
    if (count >= kMostOverflows) ids.push_back(id);
  }
  return ids;
}

}  // namespace pgdiode
