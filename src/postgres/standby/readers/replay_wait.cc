#include "postgres/standby/readers/replay_wait.h"

#include <algorithm>

#include "postgres/standby/access/tcp_sessions.h"

namespace pgdiode {
namespace {

using Activity = StallDetector::Activity;

// The server's own processes that replay can wait for. All but the first two only ever do so at a disk.
constexpr const char* kOwnProcesses = R"(
  SELECT pid, backend_type, wait_event_type, wait_event FROM pg_stat_get_activity(NULL)
  WHERE backend_type IN ('startup', 'walreceiver')
    OR backend_type IN ('checkpointer', 'background writer', 'io worker') AND wait_event_type = 'IO')";

// A base copy for a sibling is left alone, since we read that ourselves.
constexpr const char* kDeafSessions = R"(
  SELECT pid FROM pg_stat_get_activity(NULL) WHERE wait_event = 'ClientWrite' AND client_addr IS NOT NULL
  ORDER BY pid = ANY (pg_blocking_pids($1)) DESC, xact_start LIMIT $2)";

}  // namespace

Result<ReplayWait> AskReplayWait(Connection& session, bool storage_awaited) {
  const Rows rows = TRY(session.Query(kOwnProcesses));
  const bool at_disk =
      std::ranges::any_of(rows, [](const Row& row) { return row[1] != "walreceiver" && row[2] == "IO"; });
  ReplayWait wait;
  for (const Row& row : rows) {
    const auto pid = static_cast<pid_t>(TRY(ParseInteger(row[0])));
    if (IsStopped(pid)) return ReplayWait{Activity::kStopped};
    if (row[1] != "startup") continue;
    wait.pid = row[0];
    const std::string& type = row[2];
    const std::string& event = row[3];
    if (event == "RecoveryWalStream" || event == "RecoveryRetrieveRetryInterval") {
      wait.activity = Activity::kWaitingForWal;
    } else if (storage_awaited && (type.empty() || type == "LWLock")) {
      wait.activity = Activity::kWaitingForSync;
    } else if (event == "ControlFile" || event == "BufferIO" || event == "BufferIo") {
      wait.activity = Activity::kWorking;  // Whoever has that is at a disk, though it be a reader.
    } else if (type.empty()) {
      // Once its patience is over, replay naps between cancels, and reports no wait event at all.
      if (IsAsleep(pid)) wait.activity = Activity::kWaitingForReader;
    } else if (type == "Lock" || type == "BufferPin" || event.starts_with("RecoveryConflict") ||
               (!at_disk && type != "Timeout" && event != "RecoveryPause")) {
      wait.activity = Activity::kWaitingForReader;
    }
  }
  return wait;
}

Result<bool> EndDeafSessions(Connection& session, const ReplayWait& wait, int count) {
  const Rows deaf = TRY(session.Query(kDeafSessions, {wait.pid, std::to_string(count)}));
  for (const Row& row : deaf) EndSession(static_cast<pid_t>(TRY(ParseInteger(row[0]))));
  return !deaf.empty();
}

}  // namespace pgdiode
