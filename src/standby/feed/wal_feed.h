#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/intervals.h"
#include "base/result.h"
#include "pgformat/rights.h"

namespace pgdiode {

// What the plant has gone on with, after it left a standby's history. Both are 0 until the plant is heard.
struct OtherHistory {
  uint64_t run = 0;  // The sender's.
  uint64_t system_id = 0;

  bool operator==(const OtherHistory&) const = default;
};

// Verified WAL, as one linear sequence of bytes by LSN. It is kept from the start of the segment before
// the standby's restartpoint (or from the base copy's first segment) onwards. Safe to use from several
// threads.
class WalFeed {
 public:
  struct End {
    Timeline timeline = 0;
    Lsn lsn = 0;
  };
  // Up to 1 MB. Never crosses a WAL segment or a timeline, and ends at a record end or a page boundary.
  struct Chunk {
    Timeline timeline = 0;  // The one that these bytes were written on.
    Lsn start = 0;
    Bytes bytes;
  };

  virtual ~WalFeed() = default;
  virtual End end() = 0;
  // The history file, or nothing if it is unknown, as it may be for timelines older than the copy's.
  virtual std::string History(Timeline timeline) = 0;
  // The chunk that starts at `from`, which may be any position, or nullopt if none came by the deadline.
  virtual Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) = 0;

  // Afterwards a power cut takes none of the WAL that has been read. Nothing that rests on it may be made
  // durable before.
  virtual Result<> Sync() { return {}; }
  // Whether WAL that an earlier start may have had is missing, and can still come back.
  virtual bool Awaits() { return false; }
  // Nothing, unless the plant is known to have left this history.
  virtual std::optional<OtherHistory> PlantsOtherHistory() { return std::nullopt; }
};

// The plant's signed WAL as far as anybody has it, which may be far beyond a WalFeed, or that of an
// OtherHistory. It is never replayed. For one thread.
class WalAhead {
 public:
  virtual ~WalAhead() = default;
  // Asks what can be read now. Fails if nobody answers.
  virtual Result<Intervals> Survey() = 0;
  // A chunk that starts at `from`, which the last survey had. Nothing if it cannot be had for now.
  virtual std::optional<WalFeed::Chunk> ReadFrom(Lsn from) = 0;
  // What the sender has reported along with the chunks since the last call.
  virtual RightsReport TakeRights() = 0;
  // What it has reported outside the log since the last call, if `replayed` lags behind the plant.
  virtual std::vector<RightsReport> TakeExpressReports(Lsn /*replayed*/) { return {}; }
  // Keeps what was found for the next start, whose first TakeRights() has it. It never waits for the disk.
  virtual void Remember(const RightsReport& /*found*/) {}
  // Where the plant's WAL ends, if it is known to have said so after `since`.
  virtual std::optional<Lsn> PlantsEnd(Instant /*since*/) { return std::nullopt; }
  // Whether the WAL there, which no receiver has, is known to be beyond repair.
  virtual bool IsLost(Lsn /*lsn*/) { return false; }
  // The plant has gone back to that end. Surveys leave out what its earlier history has beyond it.
  virtual void Abandon(Lsn /*end*/) {}
};
using OpenWalAhead = std::function<std::unique_ptr<WalAhead>(const std::optional<OtherHistory>& history,
                                                             const std::stop_token& stop)>;

// Before all WAL. It is the position of each entry that is left from an earlier OtherHistory.
inline constexpr Lsn kOfEarlierHistory = 2;

}  // namespace pgdiode
