#pragma once

#include <deque>

#include "primary/stream/old_wal.h"
#include "sender/owed_wal.h"
#include "sender/wal_stream.h"

namespace pgdiode {

// Ships the rounds that OwedWal orders, and the WAL from before the live log began, in runs of their own.
// What only the spool keeps is signed again. The rest is read from the plant over a connection of its own, so
// nothing that befalls a backfill touches the live stream. For one thread at a time.
//
// No mirror may need that WAL, so its frames have no live waves, and cross as repair does. The ledger moves
// on only as they have crossed. A run goes on into the live log as far as a commit, so that mirrors can prove
// the two one history.
class Backfill {
 public:
  using Connect = std::function<Result<std::unique_ptr<OldWalSource>>()>;

  Backfill(const Shipyard& yard, OwedWal& owed, Overflow overflow)
      : yard_(yard), owed_(owed), overflow_(std::move(overflow)) {}

  // Does a little of the work, and may wait for the plant. Returns when to call again, or Instant::max() if
  // there is none for now. After an error, call again a little later.
  Result<Instant> Step(const Connect& connect, Instant now, WallTime wall);
  // Whether it has shipped nothing since its last error, and has work.
  bool failing() const { return failing_; }

 private:
  using Round = OwedWal::Round;

  // A segment of the spool that awaits repair, and where to read from once it has had that.
  struct Uncrossed {
    SegmentId id;
    Lsn stop = 0;
    Lsn resume_from = 0;
  };
  struct Run {
    uint64_t round = 0;
    RunWriter writer;
    std::deque<Uncrossed> uncrossed;
    bool reached_end = false;
    std::optional<Lsn> lost_until;  // The WAL that comes next cannot be had.

    // From the spool.
    RunId spooled_in = 0;
    Lsn next = 0;
    bool spool_ends = false;
    Spool::Cursor cursor;

    // From the plant.
    std::optional<LogCutter> cutter;
    bool sound = true;  // The cutter has not failed, and all that it has cut is in the spool.
    Timelines timelines;
    Timeline timeline = 0;
    Timeline noted_timeline = 0;
    std::string noted_inventory;

    Lsn position() const { return cutter ? cutter->received() : next; }
  };

  void BeginRun(const Round& round);
  void EndRun();
  bool ReachesEnd(const Round& round) const;
  bool AllCut(const Round& round) const;
  bool HasRoom(const Round& round) const;
  void Settle(const Round& round, Instant now);
  Result<> Ship(const Frame& frame, Lsn resume_from, Instant now);
  // These return whether there is more to do at once.
  Result<bool> SignSpooled(const Round& round, Instant now, WallTime wall);
  Result<bool> ReadPlant(const Connect& connect, const Round& round, Instant now, WallTime wall);
  Result<> Stream(const Connect& connect, const Round& round);
  Result<> Rest(Instant now);
  Result<> Take(const StreamEvent& event, const Round& round, Instant now, WallTime wall);
  Result<> CutFrames(bool everything, const Round& round, Instant now, WallTime wall);

  const Shipyard& yard_;
  OwedWal& owed_;
  const Overflow overflow_;  // An empty one, for each cutter.
  std::optional<Run> run_;
  Instant begin_at_;
  Instant hasten_at_;
  bool failing_ = false;

  std::unique_ptr<OldWalSource> source_;
  Instant read_at_;
  bool streaming_ = false;  // And in step with the cutter.
  Lsn stream_end_ = 0;      // As WalRequest::end.
  Instant stream_until_;
};

}  // namespace pgdiode
