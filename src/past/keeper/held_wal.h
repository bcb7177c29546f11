#pragma once

#include "base/thread.h"
#include "link/channel/messages.h"
#include "past/vault/period.h"

namespace pgdiode {

// Signed WAL that no period can take yet, by its runs, sealed on the vault's disk. It outlasts the mirror's
// waiting WAL, which has only the room of the mirror's own disk. Nothing here is proven to be of one history.
// Thread-safe.
class HeldWal {
 public:
  // A receiver or the mirror keeps a smaller rest, since only more WAL could evict that.
  static constexpr uint64_t kLeastWal = 1 << 20;

  explicit HeldWal(const vault::Store& vault);

  // Reads the files' names and trailers, unless it knows them. It passes over damaged files, and changes
  // nothing.
  Result<> Open();
  // Stores one file of the WAL that `offered` has and that is not here, the oldest first. Returns whether it
  // did.
  Result<bool> Collect(const std::vector<RunSummary>& offered, const FrameReader& fetch);
  Result<> Clear();

  std::vector<RunSummary> runs() const;
  uint64_t bytes() const;
  // The first holds `position`. None if that is not here.
  Result<std::vector<Frame>> Read(RunId run, Lsn position) const;

 private:
  struct Index {
    std::optional<vault::Period> files;
    std::map<std::pair<RunId, Lsn>, vault::DataId> by_end;
    std::vector<RunSummary> runs;
    uint64_t bytes = 0;

    void Add(vault::DataId id, Lsn start, const FrameHeader& last, uint64_t file_bytes);
  };

  Result<> Load();
  Result<bool> Store(RunId run, const Interval& range, const FrameReader& fetch);

  const vault::Store store_;
  std::mutex changing_;  // Guards the files, and the next.
  bool known_ = false;   // The disk has what `index_` says. Any failure ends that.
  mutable Guarded<Index> index_;
};

// The frames of a data file that has one in each block, from the one that holds `position`.
Result<std::vector<Frame>> ReadFrames(const vault::Period& files, vault::DataId id, uint64_t position);

}  // namespace pgdiode
