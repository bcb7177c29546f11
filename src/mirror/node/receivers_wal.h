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
  // `notes` is the file for Remember().
  ReceiversWal(const MirrorConfig& config, const Sources& sources, uint64_t system_id, Path notes,
               const std::stop_token& stop);
  ~ReceiversWal() override;

  Result<Intervals> Survey() override;
  std::optional<WalFeed::Chunk> ReadFrom(Lsn from) override;
  RightsReport TakeRights() override { return std::exchange(rights_, {}); }
  std::vector<RightsReport> TakeExpressReports(Lsn replayed) override { return express_.Fetch(replayed); }
  void Remember(const RightsReport& found) override {
    wanted_.Set(std::make_shared<RightsReport>(found));
    changed_.Notify();
  }
  std::optional<Lsn> PlantsEnd(Instant since) override;
  bool IsLost(Lsn lsn) override;
  void Abandon(Lsn end) override;

 private:
  // False if the disk refused.
  bool Save();
  // The latest beacon, if it is fresh, tells of this cluster's primary, and has no rival.
  std::optional<HeardBeacon> PlantsWord() const;

  const Sources& sources_;
  const uint64_t system_id_;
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
