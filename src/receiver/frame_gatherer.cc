#include "receiver/frame_gatherer.h"

namespace pgdiode {

ByteView FrameGatherer::Gathered::Symbol(const Bytes& symbols, size_t index) const {
  return ByteView(symbols).subspan(index * range_.symbol_size, range_.symbol_size);
}

Result<SolveJob::Outcome> FrameGatherer::Gathered::Store(const KeepFrame& keep) {
  std::vector<uint32_t> missing;
  for (uint32_t id = 0; id < range_.count; ++id) {
    if (!held_[id]) missing.push_back(id);
  }
  std::vector<RepairSymbol> repair;
  repair.reserve(parity_ids_.size());
  for (const uint32_t id : parity_ids_) repair.push_back({id, Symbol(parity_, repair.size())});
  const bool whole = missing.empty() || ReedSolomonDecode(source_, range_.symbol_size, missing, repair);
  return whole && TRY(StoreFrames(range_, source_, {}, keep)) ? SolveJob::Outcome::kRebuilt
                                                              : SolveJob::Outcome::kBadFrames;
}

bool FrameGatherer::Add(const Packet& fragment) {
  const auto [entry, begun] = frames_.try_emplace(fragment.range, fragment.range);
  if (begun) bytes_ += fragment.range.bytes();
  Gathered& frame = entry->second;
  if (frame.held_.test(fragment.id)) return false;
  frame.held_.set(fragment.id);
  if (fragment.id < fragment.range.count) {
    std::ranges::copy(fragment.payload, &frame.source_[size_t{fragment.id} * fragment.range.symbol_size]);
  } else {
    frame.parity_ids_.push_back(fragment.id);
    ByteWriter(frame.parity_).Raw(fragment.payload);
  }
  return true;
}

std::optional<FrameGatherer::Gathered> FrameGatherer::TakeIfWhole(const SymbolRange& range) {
  const auto entry = frames_.find(range);
  if (entry == frames_.end() || entry->second.held_.count() < range.count) return std::nullopt;
  bytes_ -= range.bytes();
  return std::move(frames_.extract(entry).mapped());
}

void FrameGatherer::Spill(const std::function<void(const Packet&)>& take) {
  bytes_ = 0;
  for (const auto& [range, frame] : std::exchange(frames_, {})) {
    for (uint32_t id = 0; id < range.count; ++id) {
      if (frame.held_[id]) take({PacketType::kFragment, range, id, frame.Symbol(frame.source_, id)});
    }
    for (size_t index = 0; index < frame.parity_ids_.size(); ++index)
      take({PacketType::kFragment, range, frame.parity_ids_[index], frame.Symbol(frame.parity_, index)});
  }
}

}  // namespace pgdiode
