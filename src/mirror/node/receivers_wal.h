#pragma once

#include <deque>

#include "link/channel/client.h"
#include "link/wire/rights_pieces.h"
#include "ops/node/config.h"
#include "postgres/standby/feed/wal_feed.h"

namespace pgdiode {

// Reads one cluster's WAL straight from the receivers, and keeps none. Where runs differ, the newest counts.
class ReceiversWal final : public WalAhead {
 public:
  ReceiversWal(const MirrorConfig& config, uint64_t system_id, const std::stop_token& stop);

  std::optional<WalFeed::Chunk> ReadFrom(Lsn from) override;
  RightsReport TakeRights() override { return std::exchange(rights_, {}); }

 private:
  // Fills `frames_` from the first receiver, or else lowers `after_hole` to what it has beyond `from`.
  Result<> Fetch(Lsn from, std::optional<Lsn>& after_hole);

  const MirrorConfig& config_;
  const uint64_t system_id_;
  std::deque<ReceiverClient> receivers_;  // The last that helped comes first.
  std::deque<Frame> frames_;
  std::pair<Lsn, Instant> hole_;  // The last that was met, and since when.
  RightsAssembler assembler_;
  RightsReport rights_;
};

}  // namespace pgdiode
