// Collects what a lost plant is rebuilt from: a whole base copy, and the WAL and patches of the plant's last
// history.
#pragma once

#include "link/channel/messages.h"
#include "past/plant/known_wal.h"
#include "past/plant/signed_chain.h"

namespace pgdiode {

using OnFrame = std::function<Result<>(const Frame&)>;

// What the corporate side holds of one historian.
struct FrameHolders {
  struct Receiver {
    Catalog catalog;
    FrameReader fetch;
  };
  struct VaultCopy {
    Frame first;
    std::function<Result<>(const OnFrame&)> for_each_frame;
  };

  // These hold frames by their runs, whatever history those are of: receivers, and a mirror's waiting WAL and
  // inbox.
  std::vector<Receiver> receivers;
  // Each mirror and period gives the WAL of its own history, whichever run is asked for.
  std::vector<FrameReader> mirrors;
  std::vector<FrameReader> periods;  // Of the vault, the newest first.
  std::vector<VaultCopy> vault_copies;
  std::vector<KnownWal> known;  // To the mirrors and the vault.
  RunOrder order;
  std::set<RunId> vouched;  // Besides those in the receivers' rolls.
  bool use_patches = true;
};

struct Gathered {
  SignedChain chain;
  Intervals
      left_behind;  // Known WAL that the chain lacks, and that the plant is not proven to have abandoned.
  std::set<RunId> unvouched;  // The runs with some of that WAL that nobody has named as the plant's.
};

// Gives `emit` frames that a SignedChain accepts. It calls `begin` first, with the copy's size or 0, and
// again whenever it starts afresh, to try another copy or the other side of a fork.
Result<Gathered> Gather(const FrameHolders& holders, const Verifier& verifier,
                        const std::function<Result<>(uint64_t copy_bytes)>& begin, const OnFrame& emit);

}  // namespace pgdiode
