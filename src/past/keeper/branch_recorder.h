#pragma once

#include "mirror/sources.h"
#include "past/keeper/late_writer.h"
#include "past/keeper/unplaced_wal.h"
#include "past/vault/coverage.h"

namespace pgdiode {

// Stores, under its run, any WAL that no period has and that the digests prove to leave one. Each such branch
// is a period without snapshots, which stands outside the order of the others, and which a later branch may
// leave in turn. So neither the number of forks matters, nor the order in which their WAL comes. For the
// thread that expires the vault.
class BranchRecorder {
 public:
  explicit BranchRecorder(vault::Store store) : store_(std::move(store)) {}

  // Call it whenever the vault's periods or snapshots may have changed.
  void Forget();
  // As LateWal::Step(), and only once that has nothing to store. The last period must be taking the WAL of
  // `present`, which is the plant's run.
  Result<std::optional<std::string>> Step(const Outlook& outlook, RunId present, const FetchWal& fetch,
                                          const vault::KeeperTime& now);

 private:
  struct Survey {
    std::vector<PlacedWal> placed;
    // These two have an entry for each of those.
    std::vector<std::shared_ptr<vault::PeriodWal>> wals;
    std::vector<Lsn> joins_from;  // A branch that leaves it earlier has no commit to be joined by.
    std::optional<size_t> last;   // Which of them is the last period, once that restores anything.
  };
  enum class Placed { kYes, kNo, kSoon };

  Result<Survey> TakeSurvey() const;
  // The stretches of each run that have yet to be looked at.
  std::vector<std::pair<const RunSummary*, Interval>> Unexamined(const Outlook& outlook, RunId present) const;
  Result<std::optional<std::string>> Store(const Outlook& outlook, RunId present, const FetchWal& fetch,
                                           const vault::KeeperTime& now);
  // Cuts off the end of `stretch` that periods have in the frames of other runs.
  Result<Placed> Trim(const RunSummary& log, Interval& stretch, const FetchWal& fetch) const;
  // Nothing if it leaves no period.
  Result<std::optional<std::string>> Branch(const RunSummary& log, const Interval& stretch,
                                            const FetchWal& fetch, const vault::KeeperTime& now);

  const vault::Store store_;
  std::optional<Survey> survey_;
  std::map<RunId, Intervals> examined_;  // Those stretches need no branch, or can have none.
  std::set<std::pair<RunId, Lsn>>
      joined_;  // No branch is stored twice, even if it restores less than it should.
};

}  // namespace pgdiode
