#pragma once

#include "base/thread.h"
#include "mirror/waiting_wal.h"
#include "ops/node/config.h"
#include "past/keeper/held_wal.h"
#include "past/vault/space.h"

namespace pgdiode {

// A base copy or a patch can be larger than a receiver's spool, and a vault can take it only once it has
// ended. So this collects the frames of each pass while it arrives, sealed, on the vault's disk. It also
// keeps each copy whose WAL waits on the mirror, since the vault may have to wait as long. Step() is for one
// thread.
class VaultInbox {
 public:
  // The start of one pass, without a hole.
  struct Collection {
    vault::Period files;  // Each is named for the position at which it starts.
    RunSummary pass;
    std::set<uint64_t> starts;
    uint64_t stored_bytes = 0;

    static Result<Collection> Open(const vault::Period& files);
    // The first holds `position`, which must be in `pass.held`.
    Result<std::vector<Frame>> Read(uint64_t position) const;
    void Note(const FrameHeader& header);
  };
  // What that vault's inbox holds now, for another process. It changes nothing.
  static Result<std::vector<Collection>> Collections(const vault::Store& vault);

  VaultInbox(const MirrorConfig& config, const vault::Store& vault, const vault::Space& space,
             WaitingWal& waiting_wal);

  // `waiting` is what the WaitingWal holds, or null. Returns whether there may be more to collect at once.
  Result<bool> Step(const Outlook& receivers, const Catalog* waiting, const std::stop_token& stop);

  // Copies the waiting WAL that `offered` names, while the vault's disk has room. Returns whether there may
  // be more.
  Result<bool> HoldWal(const std::vector<RunSummary>& offered);
  HeldWal& held_wal() { return held_wal_; }

  // Adds what is here to the catalog.
  Outlook AddTo(Outlook outlook) const;
  // The first holds `position`. None if that is neither here nor among the WAL that waits.
  Result<std::vector<Frame>> Read(RunId run, uint64_t position) const;
  // The vault has no more use for that copy.
  void Release(RunId copy) {
    released_.With([&](std::set<RunId>& released) { released.insert(copy); });
  }

 private:
  using ByRun = std::map<RunId, Collection>;

  // The passes to have, the oldest first, each with the bytes that count.
  std::vector<EarlierPass> Wanted(const Outlook& receivers, const Outlook& with_inbox,
                                  const Catalog* waiting);
  Result<> KeepOnly(const std::vector<EarlierPass>& wanted);
  Result<> Collect(RunId pass, uint64_t start, uint64_t limit, bool from_disks, const std::stop_token& stop);
  // Takes up what an earlier start has collected, and removes what cannot be read.
  Result<> Resume();

  const MirrorConfig& config_;
  const vault::Store store_;
  const vault::Space& space_;
  WaitingWal& waiting_wal_;
  HeldWal held_wal_;
  bool resumed_ = false;  // The disk has only what `collections_` says.
  mutable Guarded<ByRun> collections_;
  Guarded<std::set<RunId>> released_;
};

}  // namespace pgdiode
