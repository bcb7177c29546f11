#pragma once

#include <mutex>

#include "link/channel/messages.h"
#include "mirror/live_runs.h"

namespace pgdiode {

// What a mirror's receivers have told it, taken together.
struct Outlook {
  std::optional<HeardBeacon> heard;
  Catalog catalog;                  // Everything that the receivers which answer hold between them.
  std::vector<std::string> silent;  // Those that do not answer, each with the cause.
  size_t answering = 0;
  // What each of those that answer says of this mirror, with its name.
  std::vector<std::pair<std::string, std::optional<Testimony>>> testimonies;

  Plants plants = Plants::kOne;
  std::vector<HeardBeacon> others;        // The latest beacons of the other runs that are being heard.
  std::set<RunId> shunned;                // The runs in the catalog that nobody vouches for.
  std::vector<RunSummary> withheld;       // Those that For() has left out.
  std::map<uint64_t, uint64_t> borrowed;  // The bytes that those have borrowed, by DiskId().
  std::set<RunId> doubted;  // Runs that the sender may hold, but that its present word does not vouch for.

  // As a database that follows `run`, or has none yet for 0, must see it. Until there is known to be one
  // plant, only that run's own beacons speak for it. Shunned runs are left out.
  Outlook For(RunId run) const;
};

// Thread-safe.
class Sources {
 public:
  Sources(const std::vector<std::string>& receivers, const Verifier& verifier, Duration max_skew);

  // The receiver was asked at `now`, and answered `slack` later, at `wall`. Returns whether it had a later
  // beacon than any other.
  bool Note(size_t receiver, Catalog catalog, Instant now, WallTime wall, Duration slack = {});
  void NoteFailure(size_t receiver, const Error& error);

  // What the mirror's WaitingWal holds.
  void NoteWaiting(std::vector<RunSummary> runs);

  Outlook outlook(Instant now) const;
  // The same for a branch, which can also take the WAL that waits on this mirror.
  Outlook OutlookOfBranches(Instant now) const;
  // The receiver's latest catalog, or null, and the runs that carry a log now.
  std::pair<std::shared_ptr<const Catalog>, LiveRuns> Latest(size_t receiver) const;
  LiveRuns live_runs() const;
  std::shared_ptr<const Catalog> waiting() const;  // Null if no WAL waits.
  // To tell the receivers, so that one which was emptied learns them again.
  ClockOffset offset() const;
  Roll roll() const;
  // Takes what this mirror knew before its start.
  void Recall(const Roll& roll);

 private:
  struct Source {
    std::string name;
    std::shared_ptr<const Catalog> catalog;
    Instant at;
    std::string failure = "no answer yet";

    bool Answers(Instant now) const;
  };

  LiveRuns Survey(Instant now) const;
  Plants CountPlants(Instant now) const;

  mutable std::mutex mutex_;
  std::vector<Source> sources_;
  std::shared_ptr<const Catalog> waiting_;
  BeaconTracker beacons_;
  LiveRuns live_;  // As of the last catalog.
};

}  // namespace pgdiode
