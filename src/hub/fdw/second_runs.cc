#include "hub/fdw/second_runs.h"

#include <utility>

#include "hub/fdw/report.h"
#include "pgext/refusals.h"

extern "C" {
#include <access/xact.h>
#include <catalog/pg_proc.h>
#include <executor/executor.h>
#include <tcop/pquery.h>
#include <utils/snapmgr.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kMostRuns = 4;

bool is_trying = false;
bool has_lasting_effects = false;  // The try may have done what a rollback does not undo.
bool needs_new_snapshot = false;

// Tells the client nothing, not even the columns, until there is a row or the query has ended.
struct LateReceiver {
  static LateReceiver& Of(DestReceiver* own) { return *reinterpret_cast<LateReceiver*>(own); }

  // What the client's receiver allocates must outlast the copy of the query.
  bool Pass(TupleTableSlot* row) {
    MemoryContext caller = MemoryContextSwitchTo(query->estate->es_query_cxt);
    if (!std::exchange(started, true)) query->dest->rStartup(query->dest, query->operation, query->tupDesc);
    const bool wants_more = row == nullptr || query->dest->receiveSlot(row, query->dest);
    MemoryContextSwitchTo(caller);
    return wants_more;
  }

  DestReceiver methods{
      .receiveSlot = [](TupleTableSlot* row, DestReceiver* own) { return Of(own).Pass(row); },
      .rStartup = [](DestReceiver*, int, TupleDesc) {},
      .rShutdown = [](DestReceiver*) {},
      .mydest = DestNone};
  QueryDesc* query = nullptr;
  bool started = false;
};

// The copy of the snapshot makes it a statement of its own.
[[gnu::noinline]] void RunCopy(QueryDesc& query, LateReceiver& receiver) {
  PushCopiedSnapshot(std::exchange(needs_new_snapshot, false) ? GetTransactionSnapshot() : query.snapshot);
  QueryDesc* const copy =
      CreateQueryDesc(query.plannedstmt, query.sourceText, GetActiveSnapshot(), InvalidSnapshot,
                      &receiver.methods, query.params, query.queryEnv, 0);
  ExecutorStart(copy, 0);
#if PG_VERSION_NUM >= 180000
  ExecutorRun(copy, ForwardScanDirection, 0);
#else
  ExecutorRun(copy, ForwardScanDirection, 0, true);
#endif
  query.estate->es_processed = copy->estate->es_processed;
  ExecutorFinish(copy);
  ExecutorEnd(copy);
  FreeQueryDesc(copy);
  PopActiveSnapshot();
}

// Returns the error, if there is one.
ErrorData* TryCopy(QueryDesc& query, LateReceiver& receiver) {
  MemoryContext caller = CurrentMemoryContext;
  ResourceOwner owner = CurrentResourceOwner;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(caller);
  is_trying = true;
  has_lasting_effects = false;
  PG_TRY();
  RunCopy(query, receiver);
  ReleaseCurrentSubTransaction();
  PG_CATCH();
  MemoryContextSwitchTo(caller);
  error = CopyErrorData();
  ExcuseCaughtRefusal();
  FlushErrorState();
  RollbackAndReleaseCurrentSubTransaction();
  PG_END_TRY();
  is_trying = false;
  MemoryContextSwitchTo(caller);
  CurrentResourceOwner = owner;
  return error;
}

}  // namespace

bool MayRunAgain(const QueryDesc& query, ScanDirection direction, uint64 count) {
  const CommandDest to = query.dest->mydest;
  const bool for_client =
      to == DestCopyOut || ((to == DestRemote || to == DestRemoteExecute) && ActivePortal != nullptr &&
                            ActivePortal->queryDesc == &query && ActivePortal->atStart);
  return for_client && WorksForReader() && ScanDirectionIsForward(direction) && count == 0 &&
         query.operation == CMD_SELECT && !query.plannedstmt->hasModifyingCTE &&
         query.plannedstmt->rowMarks == NIL &&
         (query.estate->es_top_eflags & (EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD)) == 0 && !IsInParallelMode();
}

// PostgreSQL asks for both marks on a function that uses a sequence or writes, and gives them by default.
void NoteCallForSecondRun(Oid function) {
  has_lasting_effects |= is_trying && func_volatile(function) == PROVOLATILE_VOLATILE &&
                         func_parallel(function) == PROPARALLEL_UNSAFE;
}

void NoteOldSnapshotForSecondRun() { needs_new_snapshot = true; }

void RunUntilItKeepsItsMoment(QueryDesc& query) {
  needs_new_snapshot = false;
  LateReceiver receiver{.query = &query};
  for (int run = 1;; ++run) {
    ErrorData* const error = TryCopy(query, receiver);
    if (error == nullptr) break;
    if (receiver.started || has_lasting_effects || run == kMostRuns ||
        error->sqlerrcode != ERRCODE_T_R_SERIALIZATION_FAILURE || !(ForgetLostMoment() || needs_new_snapshot))
      ReThrowError(error);
  }
  receiver.Pass(nullptr);
  query.dest->rShutdown(query.dest);
}

}  // namespace pgdiode::hub
