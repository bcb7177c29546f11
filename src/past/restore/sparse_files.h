#pragma once

#include <optional>

#include "base/fd.h"
#include "base/thread.h"
#include "past/vault/vault.h"
#include "pgext/shared/snapshot_overlay.h"

namespace pgdiode {

// A data directory whose relation and SLRU files are sparse, and the threads that give the server their pages
// from a snapshot when it reads them.
class SparseFiles {
 public:
  // Replaces all that is in `pgdata` but pgdiode's own subdirectory. `source` must outlive the result, and
  // the result must outlive the server.
  static Result<std::unique_ptr<SparseFiles>> LayOut(RestoreSource& source, const Path& pgdata, Lsn stop);
  ~SparseFiles();

  // Of the SnapshotOverlay, for the server to inherit.
  int descriptor() const { return memory_.get(); }
  // Why a page could not be read, if one could not. Thread-safe.
  std::optional<Error> failure() const { return failure_.Get(); }

 private:
  struct Entry {
    uint64_t inode = 0;
    std::string name;
    uint64_t pages = 0;
  };

  SparseFiles(RestoreSource& source, Fd memory, SnapshotOverlay& overlay)
      : source_(source), memory_(std::move(memory)), overlay_(overlay) {}

  Result<> MakeFiles(const Path& pgdata);
  Result<> ShareEntries();
  void Serve(SnapshotOverlay::Slot& slot, const std::stop_token& stop);
  Result<> Answer(SnapshotOverlay::Slot& slot);

  RestoreSource& source_;
  const Fd memory_;
  SnapshotOverlay& overlay_;
  std::vector<Entry> entries_;  // As SnapshotOverlay::files, which the server could overwrite.
  Guarded<std::optional<Error>> failure_;
  std::optional<Threads> threads_{std::in_place};
};

}  // namespace pgdiode
