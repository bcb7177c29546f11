#pragma once

#include "base/disk.h"
#include "base/thread.h"
#include "link/wire/rights_pieces.h"
#include "mirror/node/express_reader.h"
#include "mirror/sources.h"
#include "mirror/wal_reader.h"
#include "ops/node/config.h"

namespace pgdiode {

// Reads one cluster's WAL straight from the receivers, and keeps only the revocations found in it.
class ReceiversWal final : public WalAhead {
 public:
  // `system_id` is the standby's. `notes` is the file for Remember(), and that of an `other` history lies
  // beside it.
  ReceiversWal(const MirrorConfig& config, const Sources& sources, uint64_t system_id, Path notes,
               const std::stop_token& stop, const std::optional<OtherHistory>& other = {});
  ~ReceiversWal() override;

  Result<Intervals> Survey() override;
  std::optional<WalFeed::Chunk> ReadFrom(Lsn from) override;
  RightsReport TakeRights() override { return std::exchange(rights_, {}); }
  std::vector<RightsReport> TakeExpressReports(Lsn replayed) override;
  void Remember(const RightsReport& found) override;
  std::optional<Lsn> PlantsEnd(Instant since) override;
  bool IsLost(Lsn lsn) override;
  void Abandon(Lsn end) override;

 private:
  void RecallOtherHistory();
  void FitToOtherHistory(RightsReport& report, Lsn end) const;
  // False if the disk refused.
  bool Save();
  // The latest beacon, if it is fresh, tells of this cluster's primary, and has no rival.
  std::optional<HeardBeacon> PlantsWord() const;

  const Sources& sources_;
  const uint64_t system_id_;  // Of the WAL that is read.
  const bool of_other_cluster_;
  std::optional<OtherHistory> other_;
  WalReader reader_;
  ExpressReader express_;
  std::map<RunId, Lsn> run_limits_;  // Of each run in a survey: from where on the plant has abandoned it.
  RightsAssembler assembler_;
  RightsReport rights_;
  const Path notes_;
  Guarded<std::shared_ptr<const RightsReport>> wanted_;
  std::shared_ptr<const RightsReport> saved_;  // For Save().
  Signal changed_;
  std::jthread saver_;
};

}  // namespace pgdiode
