#pragma once

#include <deque>

#include "base/disk.h"
#include "base/thread.h"
#include "pagestore/checker.h"
#include "standby/feed/wal_feed.h"

namespace pgdiode {

// Passes WAL on to the standby and keeps a copy for the checks of its files, so that it is unpacked only
// once. The standby never waits for them.
class WalTap final : public WalFeed, public WitnessWal {
 public:
  static constexpr size_t kMaxKeptBytes = 64
                                          << 20;  // Over a second at 50 MB/s. More is read from `feed` again.

  WalTap(WalFeed& feed, Path pgdata);

  // For the checks to wait on. It is notified whenever Given() has grown.
  Signal& news() { return news_; }

  End end() override { return feed_.end(); }
  std::string History(Timeline timeline) override { return feed_.History(timeline); }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;

  Result<> Sync() override { return feed_.Sync(); }
  bool Awaits() override { return feed_.Awaits(); }
  std::optional<OtherHistory> PlantsOtherHistory() override { return feed_.PlantsOtherHistory(); }

  Result<Bytes> ReadAt(Lsn from, const std::stop_token& stop) override;
  Lsn Given() override;
  Lsn Held() override;
  bool RanInThisBoot() override;

 private:
  struct Kept {
    std::deque<Chunk> chunks;
    size_t bytes = 0;
    Lsn given = 0;
  };

  WalFeed& feed_;
  const Path pgdata_;
  Guarded<Kept> kept_;
  Signal news_;
};

}  // namespace pgdiode
