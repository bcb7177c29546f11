#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Tells replay that is stuck from replay that is slow or has nothing to do. No I/O.
class StallDetector {
 public:
  enum class Activity {
    kWorking,
    kWaitingForWal,
    kWaitingForReader,
    kWaitingForSync,  // Of the mirror's own WAL, which no restart would hasten.
    kAsleep,          // For a cause that is unknown, since the standby does not answer yet.
    kStopped,         // By a signal: the process that replays, or the one that receives.
  };
  struct Sample {
    Activity activity = Activity::kWorking;
    bool streaming = true;
    uint64_t streams = 0;  // Counts the times that the standby asked for WAL.
    Lsn record_end = 0;    // Of the last complete record sent.
    Lsn flushed = 0;
    Lsn replayed = 0;
    uint64_t failed_reads = 0;  // Counts too.
    bool toiled = false;        // As ReplayEffort has it.
    uint64_t blockers = 0;  // Differs whenever replay has cancelled another session, or one has given way.
  };

  explicit StallDetector(Duration conflict_patience) : conflict_patience_(conflict_patience) {}

  // Returns what is wrong, if anything, as words that follow "replay is stuck: ".
  std::optional<std::string> Observe(const Sample& sample, Instant now);

  // Whether readers hold replay up although the server must have cancelled their queries by now.
  bool readers_overstay() const { return stall_.blocked > conflict_patience_ + 300ms; }
  // Whether `toiled` is worth finding out.
  bool slow() const { return stall_.working > 1min; }

 private:
  // Since replay last moved, or last had nothing to do.
  struct Stall {
    Lsn due = 0;  // The first record end that replay was seen to owe.
    uint64_t retries = 0;
    Duration stopped{};
    Duration idle{};
    Duration asleep{};
    Duration blocked{};
    Duration blocked_by_same{};  // The part of that since `blockers` last changed.
    Duration working{};
  };

  Duration conflict_patience_;
  Sample last_;
  Instant last_time_;
  Instant stream_began_;
  Stall stall_;
};

}  // namespace pgdiode
