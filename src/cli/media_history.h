// Which of a spool's runs are the plant's present log. Only those may be exported, or count as held.
#pragma once

#include "ops/node/config.h"
#include "sender/wal_files.h"

namespace pgdiode {

// It only reads, so the node may be running.
class PlantLog {
 public:
  static Result<PlantLog> OfSender(const NodeConfig& sender);
  // Fails while two plants are heard and neither is named.
  static Result<PlantLog> OfReceiver(const ReceiverConfig& receiver);

  Spool& spool() const { return *spool_; }
  const std::vector<RunSummary>& runs() const { return runs_; }  // The newest first.

  // As far as `range` may need them, leaves out each run that a newer one contradicts, which finds forks that
  // no sender saw. Takes in each for which nobody vouches, if all of it is proven by those that remain.
  Result<> CompareRuns(const Interval& range);
  Intervals Lacks(const Interval& range) const;
  // The run's frame at this position could not be read.
  void NoteLost(RunId run, Lsn at);
  // Of a sender. It refers to this object.
  Result<ShippedLog> Shipped() const;

 private:
  // What the sender last said of itself, as far as that is known.
  struct Present {
    RunId run = 0;
    std::optional<uint64_t> system_id;
    WallTime forked_at;
  };

  explicit PlantLog(const NodeConfig& node)
      : directory_(node.data_dir / "spool"), verifier_(node.keys.verifier) {}

  Result<> Open(const Present& present, const std::optional<Roll>& roll);
  Result<std::optional<LogPoint>> PointFrom(Lsn from) const;

  Path directory_;
  Verifier verifier_;
  std::unique_ptr<Spool> spool_;  // Null if there is none, and then there are no runs.
  std::vector<RunSummary> runs_;
  std::vector<RunSummary> doubted_;  // Neither vouched for nor disowned.
  std::optional<Ledger> ledger_;
  std::vector<DigestLog::Entry> digests_;
};

}  // namespace pgdiode
