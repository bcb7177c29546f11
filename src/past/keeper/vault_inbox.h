#pragma once

#include "base/thread.h"
#include "mirror/sources.h"
#include "ops/node/config.h"
#include "past/vault/period.h"
#include "past/vault/space.h"

namespace pgdiode {

// A base copy can be larger than a receiver's spool, and a vault can take it only once it has ended. So this
// collects the frames of a copy while it arrives, sealed, on the vault's disk. Step() is for one thread.
class VaultInbox {
 public:
  VaultInbox(const MirrorConfig& config, const vault::Store& vault, const vault::Space& space);

  // Returns whether there may be more to collect at once.
  Result<bool> Step(const Outlook& outlook, const std::stop_token& stop);

  // Adds the copy to the catalog, if all of it is here.
  Outlook AddTo(Outlook outlook) const;
  bool Has(RunId copy) const;
  // Of that copy. The first holds `position`.
  Result<std::vector<Frame>> Read(uint64_t position) const;
  // The vault has stored that copy. Any other stays until the next arrives, since a new period may need it.
  void Release(RunId copy) { released_ = copy; }

 private:
  struct Collection {
    vault::Period files;  // Each is named for the position at which it starts.
    RunSummary copy;
    std::set<uint64_t> starts;
    uint64_t stored_bytes = 0;
  };

  Result<> Collect(const Outlook& outlook, const RunSummary& copy, const std::stop_token& stop);
  // Takes up what an earlier start has collected. False if that is nothing.
  Result<bool> Resume();
  void PublishIfWhole();
  Result<> Clear();

  const MirrorConfig& config_;
  const vault::Store store_;
  const vault::Space& space_;
  bool clear_ = false;  // Nothing is on the disk.
  std::optional<Collection> arriving_;
  Guarded<std::shared_ptr<const Collection>> whole_;
  std::atomic<RunId> released_ = 0;
};

}  // namespace pgdiode
