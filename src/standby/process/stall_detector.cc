#include "standby/process/stall_detector.h"

#include <algorithm>

namespace pgdiode {

std::optional<std::string> StallDetector::Observe(const Sample& sample, Instant now) {
  // A long gap between samples means that we were held up ourselves, and says nothing about replay.
  const Duration elapsed = std::min<Duration>(now - last_time_, 200ms);
  if (sample.streams != last_.streams) stream_began_ = now;
  stall_.retries += std::max(sample.streams - last_.streams, sample.failed_reads - last_.failed_reads);
  const bool owing = sample.record_end > sample.replayed;
  // It can wait for a reader with no WAL in hand, as it takes back a lock that it has lent.
  const bool content = !owing && sample.streaming && now - stream_began_ > 1s &&
                       sample.activity != Activity::kStopped &&
                       sample.activity != Activity::kWaitingForReader;
  if (content || sample.replayed != last_.replayed) stall_ = {};
  if (sample.blockers != last_.blockers) stall_.blocked_by_same = {};
  last_ = sample;
  last_time_ = now;

  if (owing && stall_.due == 0) stall_.due = sample.record_end;
  const bool could_go_on = !sample.streaming || (owing && sample.flushed >= stall_.due);
  // Its first walreceiver has libraries to read, from a disk that the start itself keeps busy.
  const bool starting = sample.streams == 0;
  if (sample.toiled) stall_.working = {};
  if (sample.activity == Activity::kWaitingForSync) return std::nullopt;
  if (sample.activity == Activity::kStopped) {
    stall_.stopped += elapsed;
  } else if (sample.activity == Activity::kWaitingForReader && !starting) {
    stall_.blocked += elapsed;
    stall_.blocked_by_same += elapsed;
  } else if (sample.activity == Activity::kWaitingForWal && could_go_on && !starting) {
    stall_.idle += elapsed;
  } else if (sample.activity != Activity::kWorking && could_go_on) {
    stall_.asleep += elapsed;
  } else if (owing) {
    stall_.working += elapsed;  // One record can copy a whole database, and one fsync can take long.
  }

  if (stall_.stopped > 1500ms) return "a process of the standby has been stopped by a signal";
  if (stall_.retries > 8) return "the standby keeps trying the same WAL";
  if (stall_.idle > 1500ms || stall_.asleep > 20s)
    return "the standby does not take the WAL that is ready for it";
  if (stall_.blocked_by_same > conflict_patience_ + 2s) return "a session that is in its way does not end";
  if (stall_.working > 10min) return "it has done nothing on one record for 10 minutes";
  return std::nullopt;
}

}  // namespace pgdiode
