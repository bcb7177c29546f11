#include "standby/replay_monitor.h"

#include <spdlog/spdlog.h>

#include "pagestore/control_file.h"
#include "standby/readers/replay_wait.h"

namespace pgdiode {

ReplayMonitor::ReplayMonitor(StandbyConfig::Role role, const DataDirectory& directory,
                             const Postmaster& server, const Storage& storage)
    : directory_(directory),
      server_(server),
      storage_(storage),
      backup_checkpoint_(ParseLsn(ReadLabelField(directory.path(), "CHECKPOINT LOCATION")).value_or(0)),
      stalls_(ConflictPatience(role)) {}

void ReplayMonitor::BeginRound(WalServer::Progress progress, bool connected) {
  progress_ = std::move(progress);
  if (!connected) replayed_ = std::max(replayed_, progress_.replayed);
  const BulletinPage& page = directory_.bulletin().page();
  const bool stopped = page.activity.worker == 0 && IsStopped(server_.pid());
  sample_ = {.activity = stopped ? Activity::kStopped : Activity::kWorking,
             .streaming = progress_.streaming,
             .streams = progress_.streams,
             .record_end = progress_.record_end,
             .flushed = progress_.flushed,
             .failed_reads = page.failed_reads};
}

ReplayMonitor::Activity ReplayMonitor::Note(const Observation& seen, bool consistent,
                                            bool taking_locks_back) {
  using enum StallDetector::Activity;
  if (consistent && seen.replayed > std::exchange(replayed_, seen.replayed))
    advance_before_ = std::exchange(last_advance_, seen.at);
  Activity activity = JudgeActivity(seen);
  // Replay takes its locks back inside its wait for WAL, and may go on reporting that.
  if (activity == kWaitingForWal && taking_locks_back) activity = kWaitingForReader;
  // The server may wait for a long time as it starts, whatever for.
  if (!consistent && (activity == kWaitingForWal || activity == kWaitingForReader))
    activity = storage_.awaited() ? kWaitingForSync : kAsleep;
  for (const Backend& backend : seen.backends) sample_.blockers += backend.conflicts ? backend.pid : 0;
  const Backend* const startup = seen.Find(Backend::Type::kStartup);
  sample_.toiled = stalls_.slow() && startup != nullptr && effort_.HasGrown(startup->pid);
  return sample_.activity = activity;
}

ReplayMonitor::Activity ReplayMonitor::JudgeActivity(const Observation& seen) const {
  if (seen.at - last_advance_ < 100ms) return Activity::kWorking;  // Short waits are part of its work.
  const auto stops_replay = [](const Backend& backend) {
    using enum Backend::Type;
    const bool writing = backend.type == kWriter && backend.wait == Backend::Wait::kIo;
    return (backend.type == kStartup || backend.type == kWalReceiver || writing) && IsStopped(backend.pid);
  };
  return seen.Any(stops_replay) ? Activity::kStopped : ReplayActivity(seen, storage_.awaited());
}

Result<> ReplayMonitor::HandlePause(bool paused, const Limits& limits, Connection& session) {
  paused_.Set(paused);
  if (!paused) return {};
  // Replay pauses itself at a limit that is higher than ours, once it has put that in pg_control.
  for (const auto& [name, value] : TRY(directory_.RequiredLimits())) {
    if (directory_.past()) directory_.past()->note_limit(name, value);
    if (value > limits.at(name)) raised_limit_ = fmt::format("the plant raised {} to {}", name, value);
  }
  if (!raised_limit_ && paused_.Over(kBeforeCure)) {
    spdlog::warn("resuming the standby's replay, which somebody paused");
    TRY(session.Query("SELECT pg_wal_replay_resume()"));
  }
  return {};
}

void ReplayMonitor::EndRound(bool connected) {
  // That record may be gigabytes on, and until it comes nothing can be replayed.
  if (!connected && sample_.record_end <= backup_checkpoint_) sample_.record_end = 0;
  sample_.replayed = replayed_;
  stall_ = stalls_.Observe(sample_, Now());
  syncing_.Set(sample_.activity == Activity::kWaitingForSync);
  // A server that has once read bad bytes can go on tripping over them after they were streamed afresh.
  looping_.Set(stall_ && !progress_.error && !paused_.Over(0s) && sample_.activity != Activity::kStopped);
}

void ReplayMonitor::AddRestartCauses(std::vector<RestartCause>& causes) const {
  using enum RestartCause::Urgency;
  if (raised_limit_) causes.push_back({kAfterAudits, *raised_limit_});
  // A session that heeds no signal cannot be ended alone.
  if (stall_ && looping_.Over(kBeforeCure))
    causes.push_back({readers_overstay() ? kImmediate : kStalled, *stall_});
}

std::optional<Error> ReplayMonitor::Stuck(bool restartpoints_fail) const {
  const auto stuck = [&](const std::string& why, const std::string& hint) {
    return Error{fmt::format("replay is stuck at {}: {}", FormatLsn(replayed_), why), hint};
  };
  if (paused_.Over(0s)) {
    return Error{
        "replay was paused at " + FormatLsn(replayed_),
        "it resumes within 10 s; find out who calls pg_wal_replay_pause(), and revoke that on the plant"};
  }
  // On a full disk, replay goes on until it has used the WAL that it was sent.
  const bool stopped = stall_ || replayed_ >= progress_.record_end;
  if (const auto& cause = stall_ && progress_.error ? progress_.error : progress_.disk_full; cause && stopped)
    return stuck(cause->message, cause->hint.empty() ? "if this lasts, reseed this mirror" : cause->hint);
  if (restartpoints_fail) {
    return stuck("it needs a restartpoint, which keeps failing",
                 "the log says why; free or repair the disk, or else reseed this mirror");
  }
  if (!stall_) return std::nullopt;
  const std::string complaint = server_.last_complaint();
  return stuck(*stall_ + (complaint.empty() ? "" : "; its last complaint was " + complaint),
               "check the standby's disk and processes; if they are sound, reseed this mirror");
}

}  // namespace pgdiode
