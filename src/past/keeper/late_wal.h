#pragma once

#include "mirror/sources.h"
#include "past/keeper/late_writer.h"

namespace pgdiode {

// Stores the WAL that a period lacks though a later one has begun. An ended period takes whatever is proven
// to continue it. A history that branches off it goes into a period of its own, if a number was left free for
// that. For the thread that expires the vault.
class LateWal {
 public:
  explicit LateWal(vault::Store store) : store_(std::move(store)) {}

  // Call it whenever the vault's periods or snapshots may have changed.
  void Forget() { ended_.reset(); }
  // Fetches for about two seconds at most, and makes that durable. Says what it has stored, if anything.
  Result<std::optional<std::string>> Step(const Outlook& outlook, const FetchWal& fetch,
                                          const vault::KeeperTime& now);

 private:
  // The WAL that a later period has from one run.
  struct Later {
    RunId run = 0;
    Lsn end = 0;
    Lsn needed_until = 0;  // From here on, that period serves its moments by itself.
  };
  struct Ended {
    vault::Period period;
    WalLayout layout;
    Interval wal;
    RunId run = 0;       // Of its last frame.
    WallTime cut_at;     // Of that frame.
    RunId next_run = 0;  // Of the next period's first frame.
    WallTime next_cut_at;
    bool number_is_free = false;  // The one after its own.
    std::vector<Later> later;
    std::set<std::pair<RunId, Lsn>> refuted;  // These runs do not continue it from there.
    std::set<std::pair<RunId, Lsn>> apart;    // These have left it before there.

    // Whether the run is of the next period's history, which may be another than this one's.
    bool LeadsToNext(const RunSummary& log, const Outlook& outlook) const;
    Lsn LimitOf(RunId log) const;
    // The run's frames from `at` on, if they are proven to continue this period's WAL up to there.
    Result<std::vector<Frame>> FramesFrom(Lsn at, const RunSummary& log, const FetchWal& fetch);
  };
  struct Opened {
    std::unique_ptr<vault::WalWriter> writer;  // Null if the run is of no use.
    std::vector<Frame> frames;                 // The first for it to take.
  };

  Result<std::optional<std::string>> Store(const Outlook& outlook, const FetchWal& fetch,
                                           const vault::KeeperTime& now);
  Result<std::vector<Ended>> Survey() const;
  static Result<Opened> BranchOff(Ended& ended, const RunSummary& log, const FetchWal& fetch,
                                  const vault::KeeperTime& now);
  static Result<Opened> Resume(Ended& ended, const RunSummary& log, const FetchWal& fetch);

  const vault::Store store_;
  std::optional<std::vector<Ended>> ended_;
};

}  // namespace pgdiode
