#pragma once

#include <deque>
#include <optional>

#include "base/subtotal.h"
#include "sender/wave_block.h"

namespace pgdiode {

// Where a frame lies in its run, as symbols and as positions.
struct FrameSpot {
  SymbolRange place;
  uint64_t start = 0;
  uint64_t end = 0;
};

// Frames on their way from the spool to the link, in order. The first few that wait are lent to the link's
// thread, so that it never waits for a disk. The rest take disk and not memory, until Load() brings them in.
class FrameQueue {
 public:
  struct Memory {
    size_t own = 0;   // It may always load this much,
    size_t most = 0;  // and this much
    size_t all = 0;   // while the queues that have joined hold less than this together.
  };
  explicit FrameQueue(const Memory& limits) : limits_(limits) {}
  void Join(Subtotal::Total loaded) { shared_.Join(std::move(loaded)); }

  struct Outgoing : FrameSpot {
    size_t wire_bytes = 0;
    Instant pushed;
    WaveBlock* block = nullptr;  // Once it is loaded, and until it starts.
    bool done = false;
  };

  void Push(const FrameSpot& frame, size_t wire_bytes, Instant now);
  // Whether a frame that was pushed now would be the next to load.
  bool HasRoom() const { return all_loaded() && HasMemory(); }
  // The next frame to read from the spool, if there is one and there is room for it.
  std::optional<SymbolRange> ToLoad() const;
  // Returns false if that frame is not the next to load, as when it was dropped meanwhile.
  bool Load(WaveBlock& block);
  bool all_loaded() const { return loaded_ == waiting_.size(); }

  bool Ready() const { return loaded_ > 0; }
  const Outgoing* First() const { return waiting_.empty() ? nullptr : &waiting_.front(); }
  // The first frame has started. To be followed by Finish().
  Outgoing Take();
  // Its last wave has left.
  void Finish(const SymbolRange& place);
  // Withdraws the frames of `run` that have not started, and returns them in their order.
  std::vector<Outgoing> Drop(RunId run);

  bool Waits(const SegmentId& id) const;
  // For how long the first frame has.
  Duration waited(Instant now) const {
    return waiting_.empty() ? 0s : now - std::min(now, waiting_.front().pushed);
  }

  struct Progress {
    RunId run = 0;
    uint64_t sent = 0;    // The position in `run` up to which every wave has left.
    uint64_t queued = 0;  // Spool bytes whose first wave has not.
    uint64_t taken = 0;   // And all whose first wave has, in any run.
  };
  const Progress& progress() const { return progress_; }

 private:
  bool HasMemory() const { return memory_ < (shared_.total() < limits_.all ? limits_.most : limits_.own); }
  void Uncount(const Outgoing& frame);

  const Memory limits_;
  std::deque<Outgoing> waiting_;
  std::deque<Outgoing> flying_;
  size_t loaded_ = 0;  // How many at the front of `waiting_` have their blocks.
  size_t memory_ = 0;
  Subtotal shared_;  // `memory_`, with that of the others.
  Progress progress_;
};

}  // namespace pgdiode
