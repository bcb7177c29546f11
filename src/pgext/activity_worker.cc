#include "pgext/activity_worker.h"

#include <dlfcn.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <string_view>

#include "pgext/hub_sessions.h"
#include "pgext/lock_table.h"
#include "pgext/reader_log.h"
#include "pgext/shared/shim.h"
#include "pgext/stand_in.h"

namespace pgdiode {
namespace {

std::atomic<uint32_t> reload_signals;
std::atomic<bool> told_to_exit;

int64_t SinceUnixEpoch(TimestampTz time) {
  return time == 0 ? 0 : time + (POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY;
}

// The names of wait events change less between versions than their constants do.
Backend::Wait ClassifyWait(uint32 wait_event) {
  using enum Backend::Wait;
  if (wait_event == 0) return kNone;
  const std::string_view type = pgstat_get_wait_event_type(wait_event);
  if (type == "Lock") return kLock;
  if (type == "IO") return kIo;
  if (type == "Extension") return kOther;
  const std::string_view event = pgstat_get_wait_event(wait_event);
  if (event == "RecoveryWalStream" || event == "RecoveryRetrieveRetryInterval") return kWal;
  if (event == "ControlFile" || event == "BufferIO" || event == "BufferIo") return kOthersIo;
  if (event == "BufferPin" || event == "BufferCleanup" || event.starts_with("RecoveryConflict"))
    return kConflict;
  if (type == "Client") return event == "ClientWrite" ? kClientWrite : kClient;
  if (type == "Timeout" || event == "RecoveryPause") return kTimer;
  return type == "LWLock" || type == "Buffer" ? kLwLock : kOther;
}

Backend::Type ClassifyProcess(const PGPROC& process, const PgBackendStatus& status) {
  using enum Backend::Type;
  const BackendType type = status.st_backendType;
  if (type == B_STARTUP) return kStartup;
  if (type == B_WAL_RECEIVER) return kWalReceiver;
  if (type == B_CHECKPOINTER || type == B_BG_WRITER || IsIoWorker(type)) return kWriter;
  if (process.procgloballist != &ProcGlobal->freeProcs &&
      process.procgloballist != &ProcGlobal->walsenderFreeProcs)
    return kOther;
  if (status.st_userid == InvalidOid) return kLogin;
  return status.st_clientaddr.addr.ss_family == AF_UNIX ? kOwnSession : kReader;
}

// Returns whether replay has locked a database, as it does to drop one.
bool ListReplayLocks(PGPROC& startup, ActivityReport& report) {
  bool has_database = false;
  for (int partition = 0; partition < NUM_LOCK_PARTITIONS; ++partition) {
    auto* const head = LocksOf(startup, partition);
    if (head->next == head) continue;
    LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
    for (auto* link = head->next; link != head; link = link->next) {
      const auto* held =
          reinterpret_cast<PROCLOCK*>(reinterpret_cast<char*>(link) - offsetof(PROCLOCK, procLink));
      const LOCKTAG& tag = held->tag.myLock->tag;
      has_database |= tag.locktag_type == LOCKTAG_OBJECT;
      if (tag.locktag_type != LOCKTAG_RELATION || !(held->holdMask & LOCKBIT_ON(AccessExclusiveLock)))
        continue;
      const bool fits = report.replay_lock_count < report.replay_locks.size();
      if (fits || IsCatalog(tag.locktag_field2))
        report.replay_locks[fits ? report.replay_lock_count++ : 0] = {tag.locktag_field1, tag.locktag_field2};
    }
    LWLockRelease(LockHashPartitionLockByIndex(partition));
  }
  return has_database;
}

// Like pg_stat_activity, it reads the PGPROC without a lock. Each pointer there leads to shared memory.
Backend DescribeProcess(PGPROC& process, pid_t pid, const PgBackendStatus& status, bool dropping_database) {
  const volatile PGPROC& changing = process;
  const LOCK* const awaited = changing.waitLock;
  PGPROC* const leader = changing.lockGroupLeader;
  // A cancel can just miss its transaction. The flag then stays set in a session that is in nobody's way.
  const bool may_conflict = LocalTransactionOf(process) != InvalidLocalTransactionId || dropping_database;
  const bool awaits_relation = awaited != nullptr && awaited->tag.locktag_type == LOCKTAG_RELATION;
  return {
      .pid = pid,
      .type = ClassifyProcess(process, status),
      .wait = ClassifyWait(changing.wait_event_info),
      .active = status.st_state == STATE_RUNNING,
      .has_snapshot = TransactionIdIsValid(changing.xmin),
      .conflicts = may_conflict && (HasRecoveryConflict(process) || (leader && HasRecoveryConflict(*leader))),
      .role = status.st_userid,
      .database = changing.databaseId,
      .awaited_relation = awaits_relation ? awaited->tag.locktag_field2 : 0,
      .untracked_transaction = status.st_state == STATE_DISABLED ? LocalTransactionOf(process) : 0,
      .backend_start = SinceUnixEpoch(status.st_proc_start_timestamp),
      .xact_start = SinceUnixEpoch(status.st_xact_start_timestamp),
      .query_start = SinceUnixEpoch(status.st_activity_start_timestamp)};
}

// Sorted by process ID.
std::span<Backend> ListBackends(ActivityReport& report) {
  const int count = pgstat_fetch_stat_numbackends();
  const std::span statuses(static_cast<const PgBackendStatus**>(palloc(count * sizeof(void*))), count);
  for (int index = 0; index < count; ++index) statuses[index] = BackendStatusAt(index + 1);
  std::ranges::sort(statuses, {}, &PgBackendStatus::st_procpid);
  const auto status_of = [&](pid_t pid) -> const PgBackendStatus& {
    static constexpr PgBackendStatus kNoStatus{};
    const auto found = std::ranges::lower_bound(statuses, pid, {}, &PgBackendStatus::st_procpid);
    return found != statuses.end() && (*found)->st_procpid == pid ? **found : kNoStatus;
  };

  const std::span processes(ProcGlobal->allProcs, ProcGlobal->allProcCount);
  bool dropping_database = false;
  report.backend_count = report.replay_lock_count = 0;
  for (PGPROC& auxiliary : processes.subspan(MaxBackends)) {
    if (status_of(auxiliary.pid).st_backendType == B_STARTUP)
      dropping_database = ListReplayLocks(auxiliary, report);
  }
  for (size_t number = 0; number < processes.size(); ++number) {
    // Before version 16, a PGPROC keeps the ID of a process that has exited, but its latch does not.
    const pid_t pid = processes[number].procLatch.owner_pid;
    if (pid == 0) continue;
    Backend& backend = report.backends[report.backend_count++];
    backend = DescribeProcess(processes[number], pid, status_of(pid), dropping_database);
    backend.claimed_mb = report.claimed_mb[number];
    if (backend.type == Backend::Type::kReader) backend.login = report.logins[number];
  }
  pgstat_clear_backend_activity_snapshot();
  const std::span backends(report.backends.data(), report.backend_count);
  std::ranges::sort(backends, {}, &Backend::pid);
  return backends;
}

// It copies the whole lock table, which takes a millisecond or more.
void CountLocks(std::span<Backend> backends, const LockLoan::Relation& relation) {
  const LOCKTAG wanted = RelationLockTag(relation.database, relation.oid);
  const LockData* const all = GetLockStatusData();
  for (const LockInstanceData& lock : std::span(all->locks, all->nelements)) {
    const auto holder = std::ranges::lower_bound(backends, lock.pid, {}, &Backend::pid);
    if (holder == backends.end() || holder->pid != lock.pid) continue;
    ++holder->locks;
    holder->holds_relation |= (lock.holdMask & ~LOCKBIT_ON(AccessExclusiveLock)) != 0 &&
                              memcmp(&lock.locktag, &wanted, sizeof wanted) == 0;
  }
}

uint32_t SamplePinnedPercent(int64_t seed) {
  constexpr int64_t kSamples = 100;
  uint32_t pinned = 0;
  for (int64_t sample = 0; sample < kSamples; ++sample) {
    // One from each stretch, with no stride that a pattern of pins could share.
    const int64_t buffer =
        sample * NBuffers / kSamples + (seed + sample * sample) % (NBuffers / kSamples + 1);
    pinned += BUF_STATE_GET_REFCOUNT(StateOf(GetBufferDescriptor(buffer % NBuffers))) != 0;
  }
  return pinned;
}

void EndRevokedHubSessions(const ActivityReport& report) {
  for (const Backend& backend : std::span(report.backends.data(), report.backend_count)) {
    if (backend.login.by_hub && !IsHubKeyInForce(backend.login.hub_key)) kill(backend.pid, SIGTERM);
  }
}

void WriteReport(ActivityReport& report) {
  const ActivityRequest request = report.request;
  ServerActivity& server = report.server;
  server.commit_time = SinceUnixEpoch(LastReplayedCommitTime());
  if (server.commit_time == 0) server.commit_time = BulletinOfMirror()->earlier_commit;
  server.replayed = GetXLogReplayRecPtr(nullptr);
  server.in_recovery = GetRecoveryState() != RECOVERY_STATE_DONE;
  server.paused = GetRecoveryPauseState() != RECOVERY_NOT_PAUSED;
  server.reloads += reload_signals.exchange(0);
  const std::span<Backend> backends = ListBackends(report);
  server.clock = SinceUnixEpoch(GetCurrentTimestamp());
  server.pinned_percent = SamplePinnedPercent(server.clock);
  server.free_locks = MeasureLockRoom();
  server.locks_counted =
      server.free_locks < request.locks_needed ||
      (request.relation.oid != 0 && std::ranges::any_of(backends, &Backend::awaited_relation));
  if (server.locks_counted) CountLocks(backends, request.relation);
}

}  // namespace

void RegisterActivityWorker() {
  Dl_info library{};
  if (BulletinOfMirror() == nullptr || dladdr(&told_to_exit, &library) == 0) return;
  BackgroundWorker worker{.bgw_flags = BGWORKER_SHMEM_ACCESS,
                          .bgw_start_time = BgWorkerStart_PostmasterStart};
  strlcpy(worker.bgw_name, "pgdiode activity worker", sizeof worker.bgw_name);
  strlcpy(worker.bgw_library_name, library.dli_fname, sizeof worker.bgw_library_name);
  strlcpy(worker.bgw_function_name, "PgdiodeActivityWorker", sizeof worker.bgw_function_name);
  RegisterBackgroundWorker(&worker);
}

void RunActivityWorker() {
  ActivityReport& report = BulletinOfMirror()->activity;
  signal(SIGHUP, [](int) { ++reload_signals; });
  signal(SIGTERM, [](int) { told_to_exit = true; });
  BackgroundWorkerUnblockSignals();
  MemoryContextSwitchTo(AllocSetContextCreate(TopMemoryContext, "activity report", ALLOCSET_DEFAULT_SIZES));
  report.worker = MyProcPid;
  while (!told_to_exit && PostmasterIsAlive()) {
    const uint32_t asked = report.asked;
    if (asked == report.answered) {
      AwaitChange(report.asked, asked, 999);
      continue;
    }
    WriteReport(report);
    EndRevokedHubSessions(report);
    report.answered = asked;
    AnnounceChange(report.answered);
    MemoryContextReset(CurrentMemoryContext);
    WriteDeferredRecords();
  }
  proc_exit(1);  // So it is started again, unless the server is shutting down.
}

void NoteLogin(const Port& port, std::optional<uint32_t> hub_key) {
  if (BulletinOfMirror() == nullptr) return;
  Backend::Login& login = BulletinOfMirror()->activity.logins[MyProc - ProcGlobal->allProcs];
  strlcpy(login.user.data(), port.user_name, login.user.size());
  strlcpy(login.database.data(), port.database_name, login.database.size());
  login.by_hub = hub_key.has_value();
  login.hub_key = hub_key.value_or(0);
}

}  // namespace pgdiode
