#include "sender/frame_queue.h"

namespace pgdiode {

void FrameQueue::Push(const FrameSpot& frame, Symbols& symbols, size_t wire_bytes, Instant now) {
  const SymbolRange& place = frame.place;
  waiting_.push_back({frame, wire_bytes, now});
  waiting_wire_bytes_ += wire_bytes;
  progress_.queued += place.bytes();
  if (ToLoad() == place) Load(place, std::move(symbols));
}

std::optional<SymbolRange> FrameQueue::ToLoad() const {
  const size_t limit = shared_.total() < limits_.all ? limits_.most : limits_.own;
  if (all_loaded() || memory_ >= limit) return std::nullopt;
  return waiting_[loaded_].place;
}

void FrameQueue::Load(const SymbolRange& place, Symbols symbols) {
  if (all_loaded() || waiting_[loaded_].place != place) return;  // It was dropped meanwhile.
  shared_.Set(memory_ += symbols.size());
  waiting_[loaded_++].symbols = std::move(symbols);
}

void FrameQueue::Uncount(const Outgoing& frame) {
  waiting_wire_bytes_ -= frame.wire_bytes;
  progress_.queued -= frame.place.bytes();
  shared_.Set(memory_ -= frame.symbols.size());
  if (!frame.symbols.empty()) --loaded_;
}

std::pair<FrameSpot, Symbols> FrameQueue::Take() {
  Uncount(waiting_.front());
  Outgoing& frame = flying_.emplace_back(std::move(waiting_.front()));
  waiting_.pop_front();
  flying_bytes_ += frame.place.bytes();
  progress_.taken += frame.place.bytes();
  return {FrameSpot(frame), std::exchange(frame.symbols, {})};
}

void FrameQueue::Finish(const SymbolRange& place) {
  std::ranges::find(flying_, place, &Outgoing::place)->done = true;
  for (; !flying_.empty() && flying_.front().done; flying_.pop_front()) {
    progress_.run = flying_.front().place.segment.run;
    progress_.sent = flying_.front().end;
    flying_bytes_ -= flying_.front().place.bytes();
  }
}

std::vector<FrameSpot> FrameQueue::Drop(RunId run) {
  std::vector<FrameSpot> dropped;
  std::erase_if(waiting_, [&](const Outgoing& frame) {
    if (frame.place.segment.run != run) return false;
    Uncount(frame);
    dropped.push_back(frame);
    return true;
  });
  return dropped;
}

bool FrameQueue::Waits(const SegmentId& id) const {
  return std::ranges::any_of(waiting_, [&](const Outgoing& frame) { return frame.place.segment == id; });
}

}  // namespace pgdiode
