#include "postgres/standby/process/early_replay.h"

#include "postgres/files/control_file.h"
#include "postgres/standby/process/process.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 500ms;  // Each look goes through all of the machine's processes.

Lsn CheckpointOfCopy(const Path& pgdata) {
  return ParseLsn(ReadLabelField(pgdata, "CHECKPOINT LOCATION")).value_or(0);
}

}  // namespace

using Activity = StallDetector::Activity;

EarlyReplay::EarlyReplay(Path pgdata) : pgdata_(std::move(pgdata)), checkpoint_(CheckpointOfCopy(pgdata_)) {}

void EarlyReplay::Describe(StallDetector::Sample& sample) {
  if (Now() >= next_look_) {
    activity_ = Look();
    next_look_ = Now() + kLookInterval;
  }
  sample.activity = activity_;
  // That record may be gigabytes on, and until it comes nothing can be replayed.
  if (sample.record_end <= checkpoint_) sample.record_end = 0;
}

Activity EarlyReplay::Look() const {
  Activity activity = Activity::kWorking;
  for (const pid_t pid : ServerProcesses(pgdata_).value_or(std::set<pid_t>())) {
    if (IsStopped(pid)) return Activity::kStopped;
    if (ProcessTitle(pid).find(": startup") != std::string::npos && IsAsleep(pid))
      activity = Activity::kAsleep;
  }
  return activity;
}

}  // namespace pgdiode
