// PostgreSQL has no hook for errors. But it calls the error context callbacks before it throws one, and
// whatever catches an error for good must call FlushErrorState(), which resets ErrorContext.
#include "pgext/refusals.h"

#include <algorithm>
#include <csignal>
#include <initializer_list>
#include <string_view>
#include <utility>

// The others need this one first.
extern "C" {
#include <postgres.h>
}
#undef ENABLE_GSS  // As in compat/server.h.

extern "C" {
#include <access/parallel.h>
#include <access/xact.h>
#include <access/xlog.h>
#include <libpq/libpq-be.h>
#include <miscadmin.h>
#include <nodes/parsenodes.h>
#include <storage/ipc.h>
#include <tcop/pquery.h>
#include <utils/builtins.h>
#include <utils/memutils.h>
#include <utils/timeout.h>
}

#include "pgext/compat/error_domain.h"
#include "pgext/compat/find_setting.h"

namespace pgdiode {
namespace {

struct {
  MemoryContext memory = nullptr;  // It keeps a reserve, since the error may be a lack of memory.
  bool expected = false;
  int unreported_failures = 0;   // Of allocations.
  bool report_due = false;       // The last allocation that failed is among those.
  int read_only_from = 0;        // The level of nesting at which the reader asked for that, or 0.
  bool chained = false;          // The next transaction inherits its mode.
  bool began_read_only = false;  // By default_transaction_read_only.
  volatile sig_atomic_t cancelled_by_mirror = 0;
  bool for_hub = false;
  bool awaits_flush = false;  // Some error is being thrown.
  bool thrown = false;        // That error is a refusal, or has yet to be judged.
  ErrorData* copy = nullptr;
} refusal;

std::string_view TextOf(const char* text) { return text != nullptr ? text : ""; }

template <typename T>
bool IsAmong(T value, std::initializer_list<std::type_identity_t<T>> values) {
  return std::ranges::find(values, value) != values.end();
}

// A parallel worker adds this line of context, since its leader gets no domain and no message_id.
constexpr const char* kWorkersVerdict = "an error that the plant would not have raised";

// A reload can have changed the default since the last transaction ended.
bool ReaderChoseReadOnly() {
  return refusal.read_only_from != 0 || (refusal.began_read_only && DefaultXactReadOnly);
}

// Whether the timer last ran for as long as this machine's configuration says. The setting's present value
// would not tell, since a function may have changed it meanwhile.
bool HadMachinesLimit(TimeoutId timer, const char* setting) {
  const int64 limit_ms = (get_timeout_finish_time(timer) - get_timeout_start_time(timer)) / 1000;
  return FindSetting(setting)->reset_source <= PGC_S_ARGV &&
         limit_ms == pg_strtoint32(GetConfigOptionResetString(setting));
}

bool IsRefusal(const ErrorData& error) {
  const int code = error.sqlerrcode;
  if (error.message_id == nullptr && TextOf(error.context).find(kWorkersVerdict) != std::string_view::npos)
    return true;
  if (TextOf(error.domain) == TEXTDOMAIN) return true;
  // A function can raise any SQLSTATE that it likes.
  if (TextOf(error.domain) == kDomainOfPlant ||
      IsAmong(TextOf(error.funcname), {"exec_stmt_raise", "PLy_elog_impl", "PLy_output"}))
    return false;
  if (IsAmong(ERRCODE_TO_CATEGORY(code),
              {ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES, ERRCODE_SYSTEM_ERROR}) ||
      IsAmong(code, {ERRCODE_STATEMENT_TOO_COMPLEX, ERRCODE_DATA_CORRUPTED, ERRCODE_INDEX_CORRUPTED,
                     ERRCODE_SQLCLIENT_UNABLE_TO_ESTABLISH_SQLCONNECTION}))
    return true;
  // The message as it is in the source, so in no other language and with none of a reader's text.
  const auto says = [&](const char* words) {
    return TextOf(error.message_id).find(words) != std::string_view::npos;
  };
  if (says("due to lock timeout")) return HadMachinesLimit(LOCK_TIMEOUT, "lock_timeout");
  if (says("due to statement timeout") && HadMachinesLimit(STATEMENT_TIMEOUT, "statement_timeout"))
    return true;
  if (code == ERRCODE_QUERY_CANCELED) return refusal.cancelled_by_mirror != 0;
  // A failed system call, whose SQLSTATE depends on errno.
  if (says("%m") || IsAmong(TextOf(error.funcname), {"SlruReportIOError", "internal_load_library"}))
    return true;
  // What no standby can do, such as to write, or to read an unlogged table.
  return RecoveryInProgress() && (says("during recovery") || says("recovery is in progress") ||
                                  (code == ERRCODE_READ_ONLY_SQL_TRANSACTION && !ReaderChoseReadOnly()));
}

// A hub takes these classes for the mirror's trouble. A right that the extension denies keeps its SQLSTATE
// too.
bool HubWouldMistake(const ErrorData& error) {
  if (error.sqlerrcode == ERRCODE_INSUFFICIENT_PRIVILEGE) return TextOf(error.domain) != TEXTDOMAIN;
  return !IsAmong(ERRCODE_TO_CATEGORY(error.sqlerrcode),
                  {ERRCODE_CONNECTION_EXCEPTION, ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES,
                   ERRCODE_OPERATOR_INTERVENTION, ERRCODE_SYSTEM_ERROR, ERRCODE_INTERNAL_ERROR});
}

void EndForCaughtRefusal(ErrorData* error) {
  constexpr const char* kWhy =
      "The session ends because a function caught this error, and so might not give the plant's answer.";
  error_context_stack = nullptr;  // The copy has its context already.
  MemoryContextSwitchTo(refusal.memory);
  if (error == nullptr) ereport(FATAL, errcode(ERRCODE_OUT_OF_MEMORY), errmsg_internal("out of memory"));
  error->elevel = FATAL;
  // libpq can drop a message of over 32 kB if the connection ends right after it.
  constexpr size_t kContextBytes = 4096;
  if (const size_t end = TextOf(error->context).find('\n', kContextBytes); end != std::string_view::npos)
    error->context[end] = '\0';
  error->hint = error->hint != nullptr ? psprintf("%s %s", error->hint, kWhy) : pstrdup(kWhy);
  ThrowErrorData(error);
}

void WatchErrors();

// An error that went to the client has aborted its transaction or savepoint by now.
void AfterFlush(void* /*argument*/) {
  ErrorData* const copy = std::exchange(refusal.copy, nullptr);
  refusal.awaits_flush = refusal.expected = false;
  if (std::exchange(refusal.thrown, false) && IsTransactionState()) EndForCaughtRefusal(copy);
  MemoryContextReset(refusal.memory);
  WatchErrors();
}

void BeforeThrow(void* /*argument*/) {
  static MemoryContextCallback after_flush{.func = AfterFlush};
  if (geterrcode() == ERRCODE_OUT_OF_MEMORY && std::exchange(refusal.report_due, false))
    --refusal.unreported_failures;
  if (refusal.thrown || geterrcode() == ERRCODE_SUCCESSFUL_COMPLETION) return;
  if (!std::exchange(refusal.awaits_flush, true))
    MemoryContextRegisterResetCallback(ErrorContext, &after_flush);
  refusal.thrown = true;  // In case there is no memory for the copy.
  MemoryContext before = MemoryContextSwitchTo(refusal.memory);
  ErrorData* const error = CopyErrorData();
  MemoryContextSwitchTo(before);
  refusal.thrown = error->elevel == ERROR && (refusal.expected || IsRefusal(*error));
  if (refusal.thrown) {
    refusal.copy = error;
    if (IsParallelWorker()) errcontext_msg("%s", kWorkersVerdict);
    // EACCES has the SQLSTATE of a lacking right. After an I/O error, the hub asks a sibling.
    if (refusal.for_hub && HubWouldMistake(*error))
      errcode(error->sqlerrcode == ERRCODE_INSUFFICIENT_PRIVILEGE ? ERRCODE_IO_ERROR : ERRCODE_FDW_ERROR);
  } else {
    MemoryContextReset(refusal.memory);
  }
}

// The callback goes to the bottom of the stack, where it stays until an error reaches the client. There it
// runs last, and so sees the error as the other callbacks have left it.
void WatchErrors() {
  static ErrorContextCallback watch{.callback = BeforeThrow};
  if (!WorksForReader() || proc_exit_inprogress) return;
  ErrorContextCallback** link = &error_context_stack;
  while (*link != nullptr && *link != &watch) link = &(*link)->previous;
  *link = &watch;
}

// A transaction's memory is freed after its settings have been kept or undone.
void NoteDefaultModeAtEnd() {
  static bool registered = false;
  static MemoryContextCallback note{.func = [](void*) {
    registered = false;
    // Nothing shows whether a procedure's COMMIT has AND CHAIN.
    refusal.began_read_only = DefaultXactReadOnly && (refusal.began_read_only || ActivePortal == nullptr);
  }};
  if (TopTransactionContext != nullptr && !std::exchange(registered, true))
    MemoryContextRegisterResetCallback(TopTransactionContext, &note);
}

// The mirror cancels with sigqueue(), and PostgreSQL with kill().
void WatchCancels() {
  static struct sigaction servers {};
  if (servers.sa_handler != SIG_DFL || !WorksForReader()) return;
  sigaction(SIGINT, nullptr, &servers);
  if (servers.sa_handler == SIG_DFL || servers.sa_handler == SIG_IGN) return;
  struct sigaction ours = servers;
  ours.sa_flags |= SA_SIGINFO;
  ours.sa_sigaction = [](int signal, siginfo_t* info, void* context) {
    if (info->si_code == SI_QUEUE) refusal.cancelled_by_mirror = 1;
    if ((servers.sa_flags & SA_SIGINFO) != 0) return servers.sa_sigaction(signal, info, context);
    servers.sa_handler(signal);
  };
  sigaction(SIGINT, &ours, nullptr);
}

}  // namespace

void GuardRefusals() {
  constexpr Size kReserveBytes = 32 << 10;
  refusal.memory = AllocSetContextCreateInternal(TopMemoryContext, "pgdiode refusal", kReserveBytes,
                                                 kReserveBytes, kReserveBytes);
  MemoryContextAllowInCriticalSection(refusal.memory, true);
  // The first such event is the end of the login's transaction.
  RegisterXactCallback(
      [](XactEvent event, void*) {
        refusal.expected = false;
        if (IsAmong(event, {XACT_EVENT_COMMIT, XACT_EVENT_ABORT})) {
          if (!std::exchange(refusal.chained, false)) {
            refusal.read_only_from = 0;
            NoteDefaultModeAtEnd();
          }
          if (QueryCancelPending == 0) refusal.cancelled_by_mirror = 0;
        }
        WatchCancels();
        WatchErrors();
      },
      nullptr);
  RegisterSubXactCallback(
      [](SubXactEvent event, SubTransactionId, SubTransactionId, void*) {
        if (event != SUBXACT_EVENT_START_SUB && refusal.read_only_from >= GetCurrentTransactionNestLevel())
          refusal.read_only_from = 0;
        WatchErrors();
      },
      nullptr);
}

// A node's own sessions come by a Unix-domain socket.
bool WorksForReader() {
  return IsParallelWorker() || (MyProcPort != nullptr && MyProcPort->laddr.addr.ss_family != AF_UNIX);
}

void MarkRefusalsForHub() { refusal.for_hub = true; }

void ExcuseCaughtRefusal() { refusal.thrown = false; }

void NoteTransactionMode(const Node* statement) {
  const List* options = NIL;
  bool read_only = false;  // A standby has refused the opposite by now, so the name is enough.
  if (IsA(statement, TransactionStmt)) {
    const auto& command = *reinterpret_cast<const TransactionStmt*>(statement);
    options = command.options;
    // A transaction that has failed has had its last event.
    refusal.chained = command.chain && (IsTransactionState() || IsSubTransaction());
  } else if (IsA(statement, VariableSetStmt)) {
    const auto& set = *reinterpret_cast<const VariableSetStmt*>(statement);
    if (set.kind == VAR_SET_MULTI && TextOf(set.name) == "TRANSACTION") options = set.args;
    read_only = set.kind == VAR_SET_VALUE && TextOf(set.name) == "transaction_read_only";
  }
  for (int index = 0; index < list_length(options); ++index)
    read_only |= TextOf(list_nth_node(DefElem, options, index)->defname) == "transaction_read_only";
  if (read_only && refusal.read_only_from == 0) refusal.read_only_from = GetCurrentTransactionNestLevel();
}

void NoteFailedAllocation(size_t bytes) {
  // For a larger block, a memory context tries again with half, and others ask only if they can do without.
  constexpr size_t kLargestNeeded = 1 << 20;
  refusal.expected = true;
  refusal.report_due = bytes <= kLargestNeeded;
  if (refusal.report_due) ++refusal.unreported_failures;
}

bool AllocationFailedUnreported() { return refusal.unreported_failures > 0; }

}  // namespace pgdiode
