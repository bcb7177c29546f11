// Collects what a lost plant is rebuilt from: its newest whole base copy, and the furthest WAL of all nodes.
#pragma once

#include "link/channel/messages.h"
#include "past/plant/signed_chain.h"

namespace pgdiode {

using OnFrame = std::function<Result<>(const Frame&)>;

// What the corporate side holds of one historian.
struct FrameHolders {
  struct Receiver {
    Catalog catalog;
    FrameReader fetch;
  };
  // A vault's signed copy, and the WAL that follows it there.
  struct Vault {
    FrameHeader copy;  // Of its first frame.
    std::function<Result<>(const OnFrame&)> for_each_frame;
  };
  // WAL of one history, which may have holes.
  struct Wal {
    Intervals held;
    FrameHeader last;
  };

  std::vector<Receiver> receivers;
  std::vector<FrameReader> mirrors;  // Each gives the WAL of its own history, whichever run is asked for.
  std::optional<Vault> vault;
  std::optional<Wal> last_period;  // Of the vault.
};

struct Gathered {
  SignedChain chain;
  Intervals left_behind;  // Newer WAL that the receivers or the vault hold, beyond a gap or a fork.
};

// Gives `emit` frames that a SignedChain accepts. It calls `begin` first, with the copy's size or 0, and
// again if it must start afresh from an older copy.
Result<Gathered> Gather(const FrameHolders& holders, const Verifier& verifier,
                        const std::function<Result<>(uint64_t copy_bytes)>& begin, const OnFrame& emit);

}  // namespace pgdiode
