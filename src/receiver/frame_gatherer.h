#pragma once

#include <bitset>
#include <functional>

#include "codec/coding/reed_solomon.h"
#include "receiver/solve_job.h"

namespace pgdiode {

// Collects the symbols of live frames in memory, so that a frame costs the disk one write and no read. Nearly
// every frame is whole within a millisecond. The few that are not go on to the Reassembler, through Spill().
// For one thread at a time.
class FrameGatherer {
 public:
  // The symbols of one frame.
  class Gathered {
   public:
    explicit Gathered(const SymbolRange& range) : range_(range), source_(range.bytes()) {}

    // Rebuilds the frame, and stores it if its signature holds.
    Result<SolveJob::Outcome> Store(const KeepFrame& keep);
    size_t parity() const { return parity_ids_.size(); }

   private:
    friend class FrameGatherer;
    ByteView Symbol(const Bytes& symbols, size_t index) const;

    SymbolRange range_;
    std::bitset<kMaxReedSolomonSymbols> held_;
    Bytes source_;
    std::vector<uint32_t> parity_ids_;
    Bytes parity_;
  };

  // Takes a fragment. False if it has that symbol already.
  bool Add(const Packet& fragment);
  // Gives the frame up, if there are enough symbols to rebuild it.
  std::optional<Gathered> TakeIfWhole(const SymbolRange& range);

  // Whether Spill() is due. A thin link sends each frame in parts, over 1.6 s, but 4 MB is 0.7 s of the peak.
  bool full() const { return bytes_ > 4 << 20 || frames_.size() > 1024; }
  // Hands over every symbol that it holds, and forgets them.
  void Spill(const std::function<void(const Packet&)>& take);

 private:
  std::map<SymbolRange, Gathered> frames_;
  size_t bytes_ = 0;  // Of their source symbols. Parity is at most as much again.
};

}  // namespace pgdiode
