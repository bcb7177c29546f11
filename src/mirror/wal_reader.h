#pragma once

#include <deque>

#include "mirror/branch.h"
#include "mirror/live_runs.h"
#include "standby/feed/wal_feed.h"

namespace pgdiode {

// Which run gives the WAL at `from`, and up to where. Below the branch's tip it is the run that the branch
// has recorded. From there on it is the best in `catalog` that is `usable`, or the `incumbent` if none is
// better.
std::optional<FetchRequest> ChooseRun(Lsn from, const Branch& branch, const Catalog& catalog,
                                      const LiveRuns& runs, const std::function<bool(RunId)>& usable,
                                      const RunSummary* incumbent = nullptr);

// Reads the plant's signed WAL from the receivers, in the runs that ChooseRun() names, and stores none.
// Beyond the branch's tip nothing proves that WAL to be of one history, so it must not be replayed. For one
// thread.
class WalReader {
 public:
  // `own_spool` is asked first for the branch's WAL.
  explicit WalReader(Verifier verifier, FrameReader own_spool = {})
      : verifier_(std::move(verifier)), own_spool_(std::move(own_spool)) {}
  // `Client` is ReceiverClient, or a model of it.
  template <typename Client>
  void AddReceiver(const std::shared_ptr<Client>& client) {
    receivers_.push_back(
        {[client] { return client->Describe({}); }, std::bind_front(&Client::Fetch, client)});
  }

  // Asks each receiver what it holds, and returns all runs. Fails if none answers.
  Result<std::vector<RunSummary>> Survey();
  // Whether Take() would yield the WAL at `from`. After a Fetch() that returns true, it would.
  bool Buffered(Lsn from) const { return !frames_.empty() && next_ == from; }
  bool Fetch(Lsn from, const Branch& branch, const LiveRuns& runs = {});
  Result<std::pair<WalFeed::Chunk, FrameNotes>> Take();
  // The same, as the plant signed it. On a branch, the next WAL to ask for is at the frame's end.
  Frame TakeFrame();

 private:
  struct Receiver {
    std::function<Result<Catalog>()> describe;
    FrameReader fetch;
    Catalog catalog;  // As of the last survey.
    Instant next_survey;
  };

  bool FetchOnce(Lsn from, Branch branch, const LiveRuns& runs);
  bool Buffer(const FetchRequest& request, std::vector<Frame> frames);
  static std::vector<Frame> Verified(const FetchRequest& request, Result<std::vector<Frame>> answer,
                                     const Verifier& verifier);
  bool TraceBackTo(Lsn from, Branch branch);

  const Verifier verifier_;
  const FrameReader own_spool_;
  std::vector<Receiver> receivers_;  // The last that helped comes first.
  std::deque<Frame> frames_;
  Lsn next_ = 0;
  Lsn until_ = 0;                     // From here on, another run gives the WAL.
  std::vector<Branch::Leg> earlier_;  // They stand in for the branch's first leg, and end with it.
};

}  // namespace pgdiode
