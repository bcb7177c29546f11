#include "pgext/server_log.h"

#include <poll.h>

#include <string_view>

#include "pgext/compat/processes.h"
#include "pgext/lock_table.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

constexpr uint32_t kMostMessagesPerSecond = 100;

// An I/O worker logs the bad pages that readers ask for.
bool WorksForSession() {
  return MyProcPort != nullptr || MyDatabaseId != InvalidOid || IsIoWorker(MyBackendType);
}

// The messages below the level FATAL have no SQLSTATE, so they are known by the function that reports them.
void NoteServerMessage(const ErrorData& message, BulletinPage& bulletin) {
  if (!IsUnderPostmaster && message.sqlerrcode == ERRCODE_INVALID_PARAMETER_VALUE) ++bulletin.failed_loads;
  // The startup process logs a message as soon as that is so.
  if (MyBackendType == B_STARTUP && reachedConsistency) bulletin.consistent = true;
  const std::string_view function =
      message.elevel == LOG && message.funcname != nullptr ? message.funcname : "";
  const bool failed_read = function == "ReadRecord" || function == "XLogPageRead";
  bulletin.failed_reads += failed_read;
  const bool killed = function == "LogChildExit" && strstr(message.message_id, "signal") != nullptr;
  const bool fatal = message.elevel >= FATAL && message.sqlerrcode != ERRCODE_ADMIN_SHUTDOWN;
  if (!fatal && !failed_read && !killed && function != "rescanLatestTimeLine") return;
  if (std::string_view(bulletin.last_failure.data()).starts_with("PANIC")) return;  // All else is its effect.
  const char* const level = message.elevel == PANIC ? "PANIC" : fatal ? "FATAL" : "LOG";
  const bool detailed = message.detail != nullptr && !killed;  // That detail quotes a reader's query.
  snprintf(bulletin.last_failure.data(), bulletin.last_failure.size() - 1, "%s:  %s%s%s", level,
           message.message, detailed ? ": " : "", detailed ? message.detail : "");
}

bool IsWithinLimit(BulletinPage::SessionMessages& messages) {
  const int64_t second = UptimeNs() / 1'000'000'000;
  if (messages.second.exchange(second) != second) messages.count = 0;
  pollfd room{STDOUT_FILENO, POLLOUT, 0};
  return ++messages.count <= kMostMessagesPerSecond && poll(&room, 1, 0) > 0;
}

}  // namespace

void NoteLogged(const ErrorData& message) {
  BulletinPage* const bulletin = BulletinOfMirror();
  if (bulletin == nullptr || message.message == nullptr) return;
  if (!WorksForSession()) NoteServerMessage(message, *bulletin);
  if (MyProc != nullptr && message.sqlerrcode == ERRCODE_OUT_OF_MEMORY) MeasureLockRoom();
}

void RouteMessage(ErrorData& message) {
  BulletinPage* const bulletin = BulletinOfMirror();
  if (bulletin == nullptr || !WorksForSession()) return;
  dup2(STDOUT_FILENO, STDERR_FILENO);  // What a session logs must not pass for the server's own word.
  if (message.sqlerrcode == ERRCODE_CANNOT_CONNECT_NOW) message.output_to_server = false;
  // A record of a statement hides the copy of that which PostgreSQL would add. RAISE cannot do so.
  if (!message.output_to_server || message.hide_stmt || IsWithinLimit(bulletin->session_messages)) return;
  message.output_to_server = false;
  ++bulletin->session_messages.left_out;
}

}  // namespace pgdiode
