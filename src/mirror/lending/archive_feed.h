#pragma once

#include "mirror/follower.h"
#include "mirror/wal_reader.h"
#include "ops/node/config.h"

namespace pgdiode {

// A mirror's branch, for one archiver or vault, and one thread. WAL that the mirror has dropped comes from a
// receiver, so an archiver that stays away costs the mirror no disk.
class ArchiveFeed final : public WalFeed {
 public:
  // `elsewhere` is asked before the receivers, if it is given.
  ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop,
              FrameReader elsewhere = {});

  End end() override { return follower_.end(); }
  std::string History(Timeline timeline) override { return follower_.History(timeline); }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;
  // The signed frame that holds `from`. Nothing if the branch is not durable that far.
  Result<std::optional<Frame>> ReadFrame(Lsn from);

 private:
  // False if the branch is not durable that far.
  Result<bool> Buffer(Lsn from);

  Follower& follower_;
  Spool::Cursor cursor_;
  WalReader reader_;
};

}  // namespace pgdiode
