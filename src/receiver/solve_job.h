#pragma once

#include "link/spool/spool.h"
#include "link/wire/packet.h"

namespace pgdiode {

// Judges a frame's signature, and stores the frame if that is good.
using KeepFrame = std::function<Result<Verifier::Verdict>(const Frame&)>;

// Rebuilds a range from the symbols collected for it, and stores each frame whose signature holds.
// It owns all that it needs, so any thread can run it.
struct SolveJob {
  struct Repair {
    uint32_t id;
    uint64_t offset;  // In `scratch`.
  };
  enum class Outcome {
    kRebuilt,
    kNeedsMore,  // The symbols do not determine the range. They are still good.
    kBadFrames,  // Some symbol was forged or damaged, and there is no telling which.
  };

  PacketType code = PacketType::kFragment;
  SymbolRange range;
  Intervals loose;  // Source symbols in the spool that no signature covers yet.
  std::vector<Repair> repair;
  std::shared_ptr<File> scratch;

  Result<Outcome> Run(Spool& spool, const KeepFrame& keep) const;
};

// The numbers of the symbols in `holes`, counted from `first`.
std::vector<uint32_t> MissingSymbols(const Intervals& holes, uint32_t first);

// Stores the frames in the `symbols` of `range` that are not `held`. False if a signature fails.
Result<bool> StoreFrames(const SymbolRange& range, ByteView symbols, const Intervals& held,
                         const KeepFrame& keep);

}  // namespace pgdiode
