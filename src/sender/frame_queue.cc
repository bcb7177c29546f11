#include "sender/frame_queue.h"

#include <boost/range/adaptor/reversed.hpp>

namespace pgdiode {

void FrameQueue::Push(const FrameSpot& frame, size_t wire_bytes, Instant now) {
  waiting_.push_back({frame, wire_bytes, now});
  progress_.queued += frame.place.bytes();
}

std::optional<SymbolRange> FrameQueue::ToLoad() const {
  if (all_loaded() || !HasMemory()) return std::nullopt;
  return waiting_[loaded_].place;
}

bool FrameQueue::Load(WaveBlock& block) {
  if (all_loaded() || waiting_[loaded_].place != block.range) return false;
  shared_.Set(memory_ += block.range.bytes());
  block.wire_bytes = waiting_[loaded_].wire_bytes;
  waiting_[loaded_++].block = &block;
  return true;
}

void FrameQueue::Uncount(const Outgoing& frame) {
  progress_.queued -= frame.place.bytes();
  if (!frame.block) return;
  shared_.Set(memory_ -= frame.place.bytes());
  --loaded_;
}

FrameQueue::Outgoing FrameQueue::Take() {
  const Outgoing frame = waiting_.front();
  waiting_.pop_front();
  Uncount(frame);
  flying_.emplace_back(frame).block = nullptr;
  progress_.taken += frame.place.bytes();
  return frame;
}

void FrameQueue::Finish(const SymbolRange& place) {
  std::ranges::find(flying_, place, &Outgoing::place)->done = true;
  for (; !flying_.empty() && flying_.front().done; flying_.pop_front()) {
    progress_.run = flying_.front().place.segment.run;
    progress_.sent = flying_.front().end;
  }
}

// From the back, since the link's thread starts them from the front. So none starts after one that is
// dropped.
std::vector<FrameQueue::Outgoing> FrameQueue::Drop(RunId run) {
  for (Outgoing& frame : boost::adaptors::reverse(waiting_)) {
    frame.done =
        frame.place.segment.run == run && (!frame.block || frame.block->Become(WaveBlock::Start::kWithdrawn));
  }
  std::vector<Outgoing> dropped;
  std::ranges::copy_if(waiting_, std::back_inserter(dropped), &Outgoing::done);
  std::erase_if(waiting_, [](const Outgoing& frame) { return frame.done; });
  for (const Outgoing& frame : dropped) Uncount(frame);
  return dropped;
}

bool FrameQueue::Waits(const SegmentId& id) const {
  return std::ranges::any_of(waiting_, [&](const Outgoing& frame) { return frame.place.segment == id; });
}

}  // namespace pgdiode
