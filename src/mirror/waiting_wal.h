#pragma once

#include "base/thread.h"
#include "mirror/frame_sink.h"
#include "mirror/sources.h"

namespace pgdiode {

// Signed WAL that no database of the mirror can take yet, and that the receivers may evict meanwhile: from
// the start of a base copy, and beyond a hole. Nothing here is proven to be of one history. A branch takes
// these frames as it does a receiver's, with all its checks. Thread-safe.
class WaitingWal final : public FrameSink {
 public:
  WaitingWal(Disk& disk, const Path& data_dir, Verifier verifier, Sources& sources)
      : disk_(disk), directory_(DirectoryIn(data_dir)), verifier_(std::move(verifier)), sources_(sources) {}

  static Path DirectoryIn(const Path& data_dir) { return data_dir / "waiting-wal"; }

  // Call often, from one thread. With `from`, it collects the WAL from there on. It takes at most half of
  // what the disk would have to spare without it, and the oldest WAL gives way. Returns whether pulls
  // should feed it.
  Result<bool> Tend(std::optional<Lsn> from, const std::optional<HeardBeacon>& heard,
                    const std::function<uint64_t()>& free_bytes, Instant now);
  // Call once no pull feeds it.
  Result<> Clear();

  std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) override;
  Result<> Offer(const std::vector<Frame>& frames) override;

  // Where its next batch for `request` ends at the latest, or 0 if it has none.
  Lsn BatchEnd(const FetchRequest& request);
  // That batch, once `request.waiting_until` is that end.
  std::vector<Frame> Read(const FetchRequest& request);

  // The same for a reader that shows nothing, and so need not tell a receiver.
  std::vector<Frame> ReadUnshown(RunId run, Lsn from);

  // For a vault, which wants this WAL too: it has all that the database had at that time.
  void NoteStored(Instant at) { stored_at_ = at; }
  // Instant::max() if there is no vault.
  Instant stored_at() const { return stored_at_; }

  uint64_t bytes() const;
  Lsn end() const;  // Of its WAL of the plant's present history.

 private:
  struct State {
    std::shared_ptr<Spool> spool;  // Null while there is no directory.
    std::optional<Lsn> from;
    uint64_t limit = 0;
    std::map<RunId, Lsn> floors;  // What has given way is not collected again.
    // As the plant last said.
    RunId run = 0;
    uint64_t system_id = 0;
    WallTime forked_at;

    bool IsOfPresentHistory(const RunSummary& log) const;
  };

  Result<> Trim();
  void Publish(const Spool& spool);

  Disk& disk_;
  const Path directory_;
  const Verifier verifier_;
  Sources& sources_;
  mutable Guarded<State> state_;
  std::mutex publishing_;
  bool looked_ = false;  // For a directory from before the start.
  Instant sync_at_;
  std::atomic<Instant> stored_at_ = Instant::max();
};

}  // namespace pgdiode
