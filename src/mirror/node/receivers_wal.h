#pragma once

#include <deque>

#include "base/disk.h"
#include "base/thread.h"
#include "link/channel/client.h"
#include "link/wire/rights_pieces.h"
#include "ops/node/config.h"
#include "postgres/standby/feed/wal_feed.h"

namespace pgdiode {

// Reads one cluster's WAL straight from the receivers, and keeps none. Where runs differ, the newest counts.
class ReceiversWal final : public WalAhead {
 public:
  // `notes` is the file for Remember().
  ReceiversWal(const MirrorConfig& config, uint64_t system_id, Path notes, const std::stop_token& stop);
  ~ReceiversWal() override;

  Result<Intervals> Survey() override;
  std::optional<WalFeed::Chunk> ReadFrom(Lsn from) override;
  RightsReport TakeRights() override { return std::exchange(rights_, {}); }
  void Remember(const RightsReport& found) override {
    wanted_.Set(std::make_shared<RightsReport>(found));
    changed_.Notify();
  }

 private:
  struct Source {
    ReceiverClient receiver;
    std::vector<RunSummary> runs;  // Of this cluster's WAL, as of the last survey.
    Instant next_survey;
  };

  // Fills `frames_`.
  Result<> Fetch(Source& source, Lsn from);
  // False if the disk refused.
  bool Save();

  const MirrorConfig& config_;
  const uint64_t system_id_;
  std::deque<Source> sources_;
  std::deque<Frame> frames_;
  RightsAssembler assembler_;
  RightsReport rights_;
  const Path notes_;
  Guarded<std::shared_ptr<const RightsReport>> wanted_;
  std::shared_ptr<const RightsReport> saved_;  // For Save().
  Signal changed_;
  std::jthread saver_;
};

}  // namespace pgdiode
