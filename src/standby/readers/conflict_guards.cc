#include "standby/readers/conflict_guards.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "standby/process/process.h"
#include "standby/process/room.h"

namespace pgdiode {

// The room for locks is counted as taken, so it comes last.
std::vector<WalServer::Guard> ConflictGuards::ForWal(WalServer::Guard file_copies, WalServer::Guard logins) {
  return {
      std::move(file_copies),
      {"readers' transactions to end", std::bind_front(&AuditGuard::MaySend, &audits_)},
      {"readers to give back the plant's locks", std::bind_front(&StrandedLock::MaySend, &stranded_lock_)},
      {"transactions that are older than a table or an index that the plant has rebuilt",
       [this](const WalFilter::Piece& piece) { return !piece.rebuild || rebuilds_.MaySend(*piece.rebuild); }},
      std::move(logins),
      {"room for its locks", std::bind_front(&LockRoom::MaySend, &lock_room_)}};
}

ActivityRequest ConflictGuards::Prepare() {
  return {audit_ && engaged_ ? audits_.Prepare() : LockLoan::Relation(), lock_room_.needed()};
}

void ConflictGuards::Act(const Observation& seen, const WalServer::Progress& progress,
                         const AuditGuard::Sight& sight, bool readers_overstay, bool drain) {
  using enum StallDetector::Activity;
  const auto end = [](const Terminations& sessions) { std::ranges::for_each(sessions, Terminate); };
  end(buffer_room_.Decide(seen, PrivateMemory));
  end(blocked_clients_.Decide(seen, sight.activity == kWaitingForReader && readers_overstay));
  end(blocked_clients_.FindSuspended(seen, sight.activity == kWaitingForReader));
  audits_.WantDrained(drain || stranded_lock_.recalling());
  if (engaged_) {
    end(lock_room_.Decide(seen));
    rebuilds_.Decide(seen);
    if (audit_) end(audits_.Decide(seen, sight));
    guarded_from_ = rebuilds_.unguarded_until();
  }
  const bool starved =
      sight.activity == kWaitingForWal && progress.awaited.empty() && !audits_.busy() && !rebuilds_.busy();
  stranded_lock_.Decide(seen, {.starved = starved, .behind_audit = audits_.wants_loan()});
  if (cpu_set_t cores; !audit_ && engaged_ && sched_getaffinity(0, sizeof cores, &cores) == 0) {
    // By a queued signal, the extension tells this cancel from the reader's own.
    for (const pid_t pid : shedder_.Decide(seen, progress.record_end, CPU_COUNT(&cores)))
      sigqueue(pid, SIGINT, {});
  }
  if (audit_ && sight.activity == kWaitingForReader) ResumeStoppedReaders(seen);
}

// Replay can wait for a session that has no transaction, as when a database is dropped. No one would look
// there.
void ConflictGuards::ResumeStoppedReaders(const Observation& seen) {
  if (Now() < next_resume_) return;
  next_resume_ = Now() + 1s;
  for (const Backend& reader : seen.Readers([](const Backend& backend) { return IsStopped(backend.pid); })) {
    spdlog::warn("resuming the stopped session in process {}: replay may be waiting for it", reader.pid);
    kill(reader.pid, SIGCONT);
  }
}

void ConflictGuards::EndLargestSpiller(const Path& pgdata, pid_t postmaster) {
  if (Now() < next_spill_check_) return;
  next_spill_check_ = Now() + 500ms;
  // A file can outlast its process, whose number may then be anybody's.
  const std::optional<pid_t> pid = LargestSpiller(pgdata);
  if (pid && IsServerProcess(*pid, pgdata) && *pid != postmaster)
    Terminate({*pid, "replay needs the disk that its temporary files take"});
}

void ConflictGuards::AddWarnings(const WalServer::Progress& progress,
                                 std::vector<std::string>& warnings) const {
  for (const auto& warning : {audit_ ? audits_.warning() : shedder_.warning(), lock_room_.warning(),
                              stranded_lock_.warning(), buffer_room_.warning(), rebuilds_.warning()}) {
    if (warning) warnings.push_back(*warning);
  }
  if (!progress.awaited.empty() && !audits_.warning() && !rebuilds_.warning())
    warnings.push_back(fmt::format("replay waits for {}", progress.awaited));
}

}  // namespace pgdiode
