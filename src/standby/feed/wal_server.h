#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/disk.h"
#include "base/fd.h"
#include "base/thread.h"
#include "standby/feed/wal_feed.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/wal_socket.h"

namespace pgdiode {

// Plays the primary to one postmaster's walreceiver, on a thread of its own.
class WalServer {
 public:
  struct Guard {
    std::string_view awaits;  // Words that follow "replay waits for".
    std::function<bool(const WalFilter::Piece&)> may_send;
  };
  struct Options {
    const WalSocket* socket = nullptr;
    Path pgdata;
    Lsn given_before = 0;  // To earlier starts.
    WalLayout layout;
    int major_version = 0;
    std::optional<uint64_t> disk_reserve_bytes;  // As in StandbyConfig.
    // For each piece, each is asked in turn, again and again until it returns true. Only then is it sent.
    std::vector<Guard> guards;
    // Told of WAL just before it is sent, and of how far replay has got.
    std::function<void(Timeline, const WalFilter::Piece&)> on_send;
    std::function<void(Lsn)> on_replayed;
  };
  struct Progress {
    uint64_t streams = 0;  // Counts the times that the standby asked for WAL.
    bool streaming = false;
    Lsn first_start = 0;  // Of the first of those streams.
    Lsn record_end = 0;   // Of the last complete record ever sent.
    Lsn flushed = 0;
    Lsn replayed = 0;
    std::optional<Error> error;      // Of the feed or its bytes, until WAL flows again.
    std::optional<Error> disk_full;  // While WAL waits for room.
    std::optional<Lsn> dead_end;     // As in WalFilter.
    std::string_view awaited;        // By a guard that has held a piece back for 5 s.

    bool IsOverAt(Lsn position) const { return dead_end && position >= *dead_end; }
  };

  // How far WAL is sent ahead of replay, which bounds pg_wal while replay waits: 5 s at 50 MB/s.
  static constexpr Lsn kWindowBytes = 256 << 20;

  static Result<std::unique_ptr<WalServer>> Start(Options options, WalFeed& feed);
  Progress progress() const { return progress_.Get(); }

 private:
  class Session;
  void Run(const std::stop_token& stop);

  Options options_;
  WalFeed* feed_ = nullptr;
  std::optional<RebuildFinder> rebuilds_;
  Guarded<Progress> progress_;
  std::jthread thread_;
};

}  // namespace pgdiode
