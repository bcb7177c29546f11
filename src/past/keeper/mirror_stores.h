// The one list of the places where a mirror keeps frames that the plant has signed. A rebuild must carry all
// that is in them, prove that the plant has abandoned it, or fail. It may be read beside the running mirror.
#pragma once

#include "link/spool/spool.h"
#include "mirror/branch.h"
#include "ops/node/config.h"
#include "past/vault/period.h"

namespace pgdiode {

// A mirror answers a fetch of this run with MirrorStores::LastFrames().
inline constexpr RunId kLastFramesOfStores = UINT64_MAX;

struct MirrorStores {
  struct Database {
    Branch branch;
    std::shared_ptr<Spool> spool;
  };
  // It holds frames by their runs, as a receiver does.
  struct RunStore {
    Catalog catalog;
    FrameReader fetch;
  };

  // `vault` is empty if the mirror keeps none.
  static Result<MirrorStores> Open(const Path& data_dir, const Path& vault, const Keys& keys);
  // The last frame of each run of WAL that waits, and of the vault's last period.
  Result<std::vector<Frame>> LastFrames() const;

  std::vector<Database> databases;
  RunStore waiting_wal;
  // Damage to the vault must not hide the other stores.
  Result<std::vector<vault::Period>> periods;  // The newest first.
  Result<RunStore> inbox;                      // Base copies and patches.
  Result<RunStore> held_wal;
};

}  // namespace pgdiode
