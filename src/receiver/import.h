#pragma once

#include "receiver/receiver.h"

namespace pgdiode {

// One `pgdiode import`, as its receiver runs it. It stores as much of the export as the spool can keep.
// Mirrors read the rest from the export itself, so the import lasts until they have done so.
class Import {
 public:
  using OnFrames = std::function<void(std::span<const Frame>)>;

  // `read` asks the command for frames. `on_new` is told of each frame once, before it is used.
  Import(Receiver& receiver, ImportRequest offer, FrameReader read, OnFrames on_new, Instant now);

  // Call again after pause(), until it fails or returns true. True means that the receiver keeps all of the
  // WAL or that every mirror has taken it, and that no gap is left at its end. If all mirrors were beyond the
  // export already, it is for a vault, and somebody must have read all that is not kept.
  Result<bool> Step(Instant now);
  Duration pause() const;

 private:
  // What keeps the import from being complete.
  struct Obstacle {
    Error error;
    bool may_pass = false;  // A running mirror has only to read on.
  };

  Result<std::vector<Frame>> ReadSigned(const FetchRequest& request);
  Result<std::vector<Frame>> Read(const FetchRequest& request);
  Result<> Begin(Instant now);
  // The lowest WAL that the spool lacks.
  std::optional<FetchRequest> NextToStore() const;
  Result<bool> StoreNext(Instant now);
  std::optional<Obstacle> FindObstacle(const std::vector<MirrorPlace>& mirrors, bool stored);
  std::optional<Obstacle> FindUnread();

  Receiver& receiver_;
  const ImportRequest offer_;
  const Interval wal_;
  const FrameReader read_;
  const OnFrames on_new_;

  // Only Read() uses these, and `source_` calls that for one thread at a time.
  std::optional<Error> failure_;
  std::map<RunId, Intervals> taken_;
  std::map<std::pair<RunId, Lsn>, int> times_read_;

  bool for_vault_ = false;
  std::atomic<bool> was_read_ = false;  // Since the last step.
  enum class Phase { kNew, kStoring, kServing } phase_ = Phase::kNew;
  Lsn positions_ = 0;  // The highest sum of the mirrors' positions, each taken up to the export's end.
  Instant advanced_at_;
  Upstreams::Source source_;
};

}  // namespace pgdiode
