#pragma once

#include <optional>

#include "base/subtotal.h"
#include "link/wire/frame.h"
#include "sender/symbols.h"

namespace pgdiode {

// Where a frame lies in its run, as symbols and as positions.
struct FrameSpot {
  SymbolRange place;
  uint64_t start = 0;
  uint64_t end = 0;
};

// Frames on their way from the spool to the link, in order. The first few that wait are kept in memory, so
// that the link never waits for a disk. The rest take disk and not memory, until Load() brings them in.
class FrameQueue {
 public:
  struct Memory {
    size_t own = 0;   // It may always load this much,
    size_t most = 0;  // and this much
    size_t all = 0;   // while the queues that have joined hold less than this together.
  };
  explicit FrameQueue(const Memory& limits) : limits_(limits) {}
  void Join(Subtotal::Total loaded) { shared_.Join(std::move(loaded)); }

  // It keeps the frame's `symbols` if there is room for them.
  void Push(const FrameSpot& frame, Symbols& symbols, size_t wire_bytes, Instant now);
  // The next frame to read from the spool, if there is one and there is room for it.
  std::optional<SymbolRange> ToLoad() const;
  void Load(const SymbolRange& place, Symbols symbols);
  size_t loaded_bytes() const { return memory_; }
  bool all_loaded() const { return loaded_ == waiting_.size(); }

  bool Ready() const { return loaded_ > 0; }
  const FrameSpot* First() const { return waiting_.empty() ? nullptr : &waiting_.front(); }
  // The first frame's place and, if Ready(), its symbols. To be followed by Finish().
  std::pair<FrameSpot, Symbols> Take();
  // Its last wave has left.
  void Finish(const SymbolRange& place);
  // Removes the frames of `run` that wait, and returns their places.
  std::vector<FrameSpot> Drop(RunId run);

  bool Waits(const SegmentId& id) const;
  // For how long the first frame has.
  Duration waited(Instant now) const {
    return waiting_.empty() ? 0s : now - std::min(now, waiting_.front().pushed);
  }
  uint64_t waiting_wire_bytes() const { return waiting_wire_bytes_; }
  // Spool bytes that have been taken, from the oldest frame that is not finished.
  uint64_t flying_bytes() const { return flying_bytes_; }

  struct Progress {
    RunId run = 0;
    uint64_t sent = 0;    // The position in `run` up to which every wave has left.
    uint64_t queued = 0;  // Spool bytes whose first wave has not.
    uint64_t taken = 0;   // And all whose first wave has, in any run.
  };
  const Progress& progress() const { return progress_; }

 private:
  struct Outgoing : FrameSpot {
    size_t wire_bytes = 0;
    Instant pushed;
    Symbols symbols;
    bool done = false;
  };

  void Uncount(const Outgoing& frame);

  const Memory limits_;
  PooledDeque<Outgoing> waiting_;
  PooledDeque<Outgoing> flying_;
  size_t loaded_ = 0;  // How many at the front of `waiting_` have their symbols.
  size_t memory_ = 0;
  Subtotal shared_;  // `memory_`, with that of the others.
  uint64_t waiting_wire_bytes_ = 0;
  uint64_t flying_bytes_ = 0;
  Progress progress_;
};

}  // namespace pgdiode
