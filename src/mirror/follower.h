#pragma once

#include <deque>
#include <set>

#include "base/thread.h"
#include "mirror/branch.h"
#include "mirror/frame_sink.h"
#include "mirror/origin.h"
#include "standby/wal_feed.h"

namespace pgdiode {

// Extends a mirror's branch, and feeds it to the standby. This is where the prefix promise is kept:
// a frame is accepted only if its signature holds, and the bytes already held, followed by its own, have its
// digest. It is durable here before the standby sees it, so the standby never holds WAL that the branch has
// forgotten. Thread-safe.
class Follower final : public FrameSink, public WalFeed {
 public:
  static Result<> Create(Disk& disk, const Path& directory, const Branch& branch);
  // The same for an offshoot of a sibling's branch, with the frames that `next` gives until it gives none.
  static Result<> Create(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                         const std::function<Result<std::vector<Frame>>()>& next);
  // Afterwards the directory has no branch, whatever else is left in it.
  static Result<> Destroy(Disk& disk, const Path& directory);
  static bool Exists(Disk& disk, const Path& directory);
  // Null if the directory has no sound branch.
  static Result<std::unique_ptr<Follower>> Open(Disk& disk, const Path& directory, const Verifier& verifier);

  // Call before the first Next(). False if the standby's files may be of another history. Otherwise their
  // Origin is kept up to date from now on.
  Result<bool> Adopt(const Path& pgdata, const StandbyEnd& end);

  std::optional<FetchRequest> Next(const Catalog& catalog, RunId live) override;
  Result<> Offer(const std::vector<Frame>& frames) override;

  End end() override;
  std::string History(Timeline timeline) override;
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;

  // Call about once a second. Drops the WAL that is over a segment older than `needed`.
  Result<> Maintain(Lsn needed);
  // The next few frames of the branch, for a sibling. None if they are no longer here.
  Result<std::vector<Frame>> Frames(Lsn from, Lsn until, Spool::Cursor& cursor);

  struct View {
    uint64_t system_id = 0;
    Tip tip;
    RunId run = 0;            // That the tip came from.
    bool pinned = false;      // Only `run` can continue it.
    std::set<RunId> foreign;  // Runs that contradict the branch.
    std::optional<Lsn> lost;  // WAL before the tip that is needed again and is no longer here.
    std::vector<Branch::Leg> legs;

    // What readers can have seen, if they are let in.
    Shown ShownAt(WallTime at) const { return {at, system_id, tip.record_end, run}; }
    // Whether the branch is known to hold that very WAL.
    bool Includes(const Shown& shown) const;
  };
  View view() const;
  Branch branch() const;
  std::string inventory() const;

 private:
  struct Accepted {
    FrameHeader header;
    Frame::Opened opened;
  };
  // Frames that extend the branch, which count only once they are durable.
  struct Draft {
    LogPoint tip;
    std::optional<LogHasher> hasher;
    std::vector<Accepted> frames;
  };

  Follower(Disk& disk, Path directory, Verifier verifier, std::unique_ptr<Spool> spool, Branch branch);

  Result<> Recover();
  Result<std::optional<Chunk>> ReadHeld(Lsn from, Spool::Cursor& cursor);
  Result<> RebuildHasher();
  void CompareAtTip(const Frame& frame);
  void Refuse(RunId run, Lsn tip);
  Result<> Extend(Draft& draft, const Frame& frame);
  Result<> Commit(Draft draft);
  Result<Bytes> Content(const Frame& frame);
  Result<> Save(const Branch& branch);

  Disk& disk_;
  const Path directory_;
  const Verifier verifier_;
  const std::unique_ptr<Spool> spool_;
  Signal changed_;

  std::mutex write_mutex_;  // Taken before `mutex_`. Either is enough to read `branch_` or `foreign_`.
  std::optional<LogHasher> hasher_;  // At the tip.
  Lsn saved_tip_ = 0;
  std::optional<Path> pgdata_;
  bool run_in_doubt_ = false;  // Recording a new one failed, so the disk may name it or not.

  std::mutex read_mutex_;
  Spool::Cursor cursor_;

  mutable std::mutex mutex_;
  Branch branch_;
  std::set<RunId> foreign_;
  std::pair<RunId, Lsn> agreed_;  // The last run whose frame ended in the very tip, and where.
  std::optional<Lsn> lost_;
  Lsn read_to_;
  std::deque<Accepted> fresh_;  // Not yet read, so that they need not be unpacked again. In order, with gaps.
  size_t fresh_bytes_ = 0;
};

}  // namespace pgdiode
