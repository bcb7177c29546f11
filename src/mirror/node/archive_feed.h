#pragma once

#include "mirror/follower.h"
#include "mirror/wal_reader.h"
#include "ops/node/config.h"

namespace pgdiode {

// A mirror's branch, for one archiver and one thread. WAL that the mirror has dropped comes from a receiver,
// so an archiver that stays away costs the mirror no disk.
class ArchiveFeed final : public WalFeed {
 public:
  ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop);

  End end() override { return follower_.end(); }
  std::string History(Timeline timeline) override { return follower_.History(timeline); }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;

 private:
  Follower& follower_;
  Spool::Cursor cursor_;
  WalReader reader_;
};

}  // namespace pgdiode
