#pragma once

#include "base/work_pool.h"
#include "receiver/receiver.h"

namespace pgdiode {

// One `pgdiode import` of a base copy's disks, as its receiver runs it. It stores the copy from its start,
// for as long as the spool can keep that. Mirrors read the rest from the disks, so the import lasts until
// they have.
class CopyImport {
 public:
  // `passes` are oldest first. `read` asks the command for frames. If they are on none of its disks, the
  // command names the one that is missing, and ends. `on_begin` is told of a frame of the last pass, before
  // any is used.
  CopyImport(Receiver& receiver, std::vector<RunSummary> passes, FrameReader read,
             std::function<void(const Frame&)> on_begin);

  // Call again after pause(), until it fails or returns true. True means that the receiver has the copy up to
  // the end of these disks, or that every mirror which builds from it has.
  Result<bool> Step(Instant now);
  Duration pause() const;

 private:
  struct Pass {
    RunId run = 0;
    uint64_t end = 0;  // Of what is needed of it.
  };

  Result<std::vector<Frame>> Read(const FetchRequest& request);
  Result<> Begin(Instant now);
  std::optional<FetchRequest> FirstLacking() const;
  bool Offers(RunId run, uint64_t position) const;
  Result<bool> StoreNext(FetchRequest request, Instant now);
  bool Store(const std::vector<Frame>& frames, Instant now);
  Result<bool> AwaitMirrors(Instant now);
  Result<bool> ReportMissing(const FetchRequest& request);

  Receiver& receiver_;
  const std::vector<RunSummary> offer_;
  const FrameReader read_;
  const std::function<void(const Frame&)> on_begin_;
  std::vector<Pass> passes_;      // With those on earlier disks, as far as they are known. Oldest first.
  std::optional<Error> failure_;  // Only for Read(), which `source_` calls for one thread at a time.
  enum class Phase { kNew, kStoring, kServing } phase_ = Phase::kNew;
  Instant serving_since_;
  struct Seen {
    std::pair<RunId, uint64_t> place;
    Instant since;
  };
  std::map<std::string, Seen> seen_;  // By mirror.
  Upstreams::Source source_;
  WorkPool storer_{"import", 1};
};

}  // namespace pgdiode
