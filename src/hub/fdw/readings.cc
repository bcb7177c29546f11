#include "hub/fdw/readings.h"

#include <algorithm>
#include <utility>

#include "hub/fdw/fleet_table.h"
#include "hub/fdw/report.h"
#include "hub/fdw/second_runs.h"
#include "pgext/reader_memory.h"

extern "C" {
#include <access/xact.h>
#include <catalog/objectaccess.h>
#include <catalog/pg_proc.h>
#include <executor/executor.h>
#include <parser/analyze.h>
#include <utils/resowner.h>
#include <utils/snapmgr.h>
}

namespace pgdiode::hub {
namespace {

// A look for redefinitions costs more than a small scan. So after this many scans of one table, the rest
// share one look before the query returns. That needs the mirror's transaction to last until then.
constexpr int kScansWithOwnCheck = 4;

// A query between ExecutorStart() and ExecutorEnd(), whether or not it has scans of its own.
struct OpenQuery {
  const QueryDesc* query;  // Null for the arguments of a command.
  Snapshot snapshot;
  ResourceOwner owner;  // It holds the snapshot, and is released if the query fails.
  int commands;         // How many were running when it began.
  uint64 number;
  bool finished = false;
  bool running = false;          // Within ExecutorRun().
  uint64 wanted = 0;             // By that run. 0 stands for all.
  bool runs_queries = false;     // By a built-in function.
  Readings* readings = nullptr;  // Shared by all that have the snapshot. Null until one of them has a scan.
  OpenQuery* next = nullptr;
};

OpenQuery* open_queries = nullptr;  // The newest first.
int commands = 0;                   // Those within RunCommand() that may have arguments.
bool awaits_arguments = false;      // The last of them has set up none so far.

object_access_hook_type next_function_hook = nullptr;
post_parse_analyze_hook_type next_parse_hook = nullptr;
ExecutorStart_hook_type next_start_hook = standard_ExecutorStart;
ExecutorRun_hook_type next_run_hook = standard_ExecutorRun;
ExecutorEnd_hook_type next_end_hook = standard_ExecutorEnd;

Readings* ReadingsWith(Snapshot snapshot) {
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->snapshot == snapshot) return each->readings;
  }
  return nullptr;
}

int UnfinishedQueriesWith(Snapshot snapshot) {
  int count = 0;
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next)
    count += each->snapshot == snapshot && !each->finished ? 1 : 0;
  return count;
}

bool IsRunning(Snapshot snapshot) {
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->snapshot == snapshot && each->running) return true;
  }
  return false;
}

template <typename Test>
void ForgetQueriesIf(const Test& test) {
  for (OpenQuery** link = &open_queries; *link != nullptr;) {
    OpenQuery* const open = *link;
    if (!test(*open)) {
      link = &open->next;
      continue;
    }
    *link = open->next;
    if (open->readings != nullptr && ReadingsWith(open->snapshot) == nullptr) open->readings->Destroy();
    if (open->query == nullptr) UnregisterSnapshotFromOwner(open->snapshot, TopTransactionResourceOwner);
    pfree(open);
  }
}

void NoteOpen(const QueryDesc* query, Snapshot snapshot) {
  static uint64 opened = 0;
  MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
  open_queries = New<OpenQuery>(OpenQuery{.query = query,
                                          .snapshot = snapshot,
                                          .owner = query == nullptr ? nullptr : CurrentResourceOwner,
                                          .commands = commands,
                                          .number = ++opened,
                                          .readings = ReadingsWith(snapshot),
                                          .next = open_queries});
  MemoryContextSwitchTo(caller);
}

bool MightAsk(Oid function, void* /*context*/) {
  return function >= FirstNormalObjectId && func_volatile(function) != PROVOLATILE_IMMUTABLE;
}

bool RunsQueries(Oid function) {
  return FunctionUse{function}.IsNamed({"*_to_xml*", "ts_stat", "ts_rewrite"});
}

// No condition that was parsed from a text has this place.
constexpr int kPlaceOfAddedCondition = -2;

// PL/pgSQL works out a simple expression without starting a query, so nothing would join the scans of its
// functions into one statement. An expression with a WHERE clause is not simple.
template <typename... Rest>
void MakeExpressionAQuery(ParseState* parser, Query* query, Rest... rest) {
  const bool of_plpgsql = parser->p_pre_columnref_hook != nullptr;
  if (of_plpgsql && query->commandType == CMD_SELECT && query->rtable == NIL && !query->hasSubLinks &&
      query->jointree->quals == nullptr && MightAskMirrors(As(query->targetList), nullptr)) {
    query->jointree->quals = makeBoolConst(true, false);
    As<Const>(query->jointree->quals)->location = kPlaceOfAddedCondition;
  }
  if (next_parse_hook != nullptr) next_parse_hook(parser, query, rest...);
}

void NoteQueryStart(QueryDesc* query, int flags) {
  // A procedure may run for long after its arguments' snapshot has been put aside.
  ForgetQueriesIf(
      [](const OpenQuery& open) { return open.query == nullptr && open.snapshot->active_count == 0; });
  NoteOpen(query, query->snapshot);
  next_start_hook(query, flags);
}

// A query sets up its functions as it starts, when it is the newest. A command's arguments belong to no
// query.
void NoteFunction(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (access == OAT_FUNCTION_EXECUTE && awaits_arguments &&
      (open_queries == nullptr || open_queries->commands < commands) && ActiveSnapshotSet() &&
      (MightAsk(object, nullptr) || RunsQueries(object)) && get_func_prokind(object) != PROKIND_PROCEDURE) {
    awaits_arguments = false;
    NoteOpen(nullptr, RegisterSnapshotOnOwner(GetActiveSnapshot(), TopTransactionResourceOwner));
  }
  if (access == OAT_FUNCTION_EXECUTE && open_queries != nullptr && RunsQueries(object))
    open_queries->runs_queries = true;
  if (next_function_hook != nullptr) next_function_hook(access, catalog, object, part, argument);
  if (access == OAT_FUNCTION_EXECUTE) NoteCallForSecondRun(object);
}

// Within a transaction, a client's query stays open after its last row until the client sends another. The
// mirrors must not wait for that.
template <typename... Rest>
void NoteQueryRun(QueryDesc* query, ScanDirection direction, uint64 count, Rest... rest) {
  OpenQuery* open = open_queries;
  while (open != nullptr && open->query != query) open = open->next;
  const auto run = [&] {
    next_run_hook(query, direction, count, rest...);
    EndIfMisledByLimit();
  };
  if (open == nullptr) return run();
  const bool may_lose_moment = open->readings != nullptr ? open->readings->MayScanAgain(*query->plannedstmt)
                                                         : query->plannedstmt->invalItems != NIL;
  if (may_lose_moment && MayRunAgain(*query, direction, count)) {
    open->finished = true;
    return RunUntilItKeepsItsMoment(*query);
  }
  open->running = true;
  open->wanted = count;
  Finally(run, [&] { open->running = false; });
  if (open->readings != nullptr && !IsRunning(open->snapshot)) open->readings->MakeOwedChecks();
  const bool at_end =
      ScanDirectionIsForward(direction) && (count == 0 || query->estate->es_processed < count);
  const bool may_run_again = (query->estate->es_top_eflags & (EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD)) != 0 ||
                             query->plannedstmt->hasModifyingCTE;
  if (!at_end || may_run_again) return;
  open->finished = true;
  if (open->readings != nullptr && UnfinishedQueriesWith(open->snapshot) == 0)
    open->readings->EndTransactions();
}

void NoteQueryEnd(QueryDesc* query) {
  next_end_hook(query);
  ForgetQueriesIf([&](const OpenQuery& open) { return open.query == query; });
}

void NoteOwnerRelease(ResourceReleasePhase /*phase*/, bool /*commit*/, bool /*top_level*/, void* /*unused*/) {
  ForgetQueriesIf([](const OpenQuery& open) { return open.owner == CurrentResourceOwner; });
}

// A procedure can end the transaction that holds its arguments' snapshot.
void NoteTransactionEnd(XactEvent /*event*/, void* /*unused*/) {
  awaits_arguments = false;
  ForgetQueriesIf([](const OpenQuery& open) { return open.query == nullptr; });
}

}  // namespace

// EXPLAIN and CREATE TABLE AS can have an EXECUTE within.
void RunCommand(const Node& command, Callback<> run) {
  if (!IsA(&command, CallStmt) && !IsA(&command, ExecuteStmt) && !IsA(&command, ExplainStmt) &&
      !IsA(&command, CreateTableAsStmt))
    return run();
  ++commands;
  awaits_arguments = true;
  Finally(run, [] {
    awaits_arguments = false;
    --commands;
    ForgetQueriesIf([](const OpenQuery& open) { return open.query == nullptr && open.commands > commands; });
  });
}

bool MightAskMirrors(Node* node, void* /*context*/) {
  return node != nullptr &&
         (check_functions_in_node(node, MightAsk, nullptr) || AnyChild(node, MightAskMirrors));
}

bool WasSimpleExpression(const Query& query) {
  const Node* const condition = query.jointree == nullptr ? nullptr : query.jointree->quals;
  return condition != nullptr && IsA(condition, Const) && exprLocation(condition) == kPlaceOfAddedCondition;
}

bool AnyOpenQueryScans() {
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->readings != nullptr && !each->finished) return true;
  }
  return false;
}

uint64 NumberOfClientsQuery() {
  const OpenQuery* oldest = open_queries;
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->running) oldest = each;
  }
  return oldest == nullptr ? 0 : oldest->number;
}

const QueryDesc* QueryThatTakesAllOf(const ScanState& scan) {
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->running && each->wanted == 0 && each->query->planstate == &scan.ps) return each->query;
  }
  return nullptr;
}

void InstallReadings() {
  next_function_hook = std::exchange(object_access_hook, NoteFunction);
  next_parse_hook = post_parse_analyze_hook;
  post_parse_analyze_hook = MakeExpressionAQuery;
  if (ExecutorStart_hook != nullptr) next_start_hook = ExecutorStart_hook;
  if (ExecutorRun_hook != nullptr) next_run_hook = ExecutorRun_hook;
  if (ExecutorEnd_hook != nullptr) next_end_hook = ExecutorEnd_hook;
  ExecutorStart_hook = NoteQueryStart;
  ExecutorRun_hook = NoteQueryRun;
  ExecutorEnd_hook = NoteQueryEnd;
  RegisterXactCallback(NoteTransactionEnd, nullptr);
  RegisterResourceReleaseCallback(NoteOwnerRelease, nullptr);
}

Readings& Readings::Of(const EState& executor) {
  if (Readings* known = ReadingsWith(executor.es_snapshot)) return *known;
  if (UnfinishedQueriesWith(executor.es_snapshot) == 0) elog(ERROR, "a scan belongs to no statement");
  MemoryContext memory = NewMemoryContext(TopMemoryContext, "pgdiode readings");
  MemoryContext caller = MemoryContextSwitchTo(memory);
  auto* const readings = New<Readings>(memory);
  MemoryContextSwitchTo(caller);
  for (OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->snapshot == executor.es_snapshot) each->readings = readings;
  }
  return *readings;
}

std::span<Historian*> Readings::Fleet() const {
  Historians();  // A changed mapping counts at once.
  const auto copy = NewArray<Historian*>(fleet_.size());
  std::ranges::copy(fleet_, copy.begin());
  return copy;
}

// Whether the statement is one plain query, whose only scan runs once. A plan's invalItems list the functions
// that are not built in, which may scan too.
bool Readings::IsLastFetch(const ScanState& scan) const {
  const EState& executor = *scan.ps.state;
  const PlannedStmt& plan = *executor.es_plannedstmt;
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (each->snapshot == executor.es_snapshot && each->runs_queries) return false;
  }
  return scans_ == 1 && UnfinishedQueriesWith(executor.es_snapshot) == 1 &&
         bms_is_empty(scan.ps.plan->allParam) && plan.commandType == CMD_SELECT && !plan.hasModifyingCTE &&
         plan.rowMarks == NIL && plan.invalItems == NIL;
}

uint64 Readings::RowsWantedOf(const ScanState& scan) const {
  uint64 wanted = 0;
  for (const OpenQuery* each = open_queries; each != nullptr; each = each->next) {
    if (!each->running) continue;
    if (each->query->planstate != &scan.ps) return 0;
    wanted = each->wanted;
  }
  return any_recorded_ || !IsLastFetch(scan) ? 0 : wanted;
}

bool Readings::MayScanAgain(const PlannedStmt& plan) const {
  return scans_ > 1 || has_rescans_ || plan.invalItems != NIL;
}

void Readings::CountScan(const List* tables, const Plan& scan) {
  ++scans_;
  has_rescans_ |= !bms_is_empty(scan.allParam);
  MemoryContext caller = MemoryContextSwitchTo(memory_);
  tables_ = list_concat_unique_oid(tables_, tables);
  MemoryContextSwitchTo(caller);
}

Reading* Readings::Find(const Historian* historian) const {
  for (Reading* reading : Each<Reading>(readings_)) {
    if (reading->historian == historian) return reading;
  }
  return nullptr;
}

void Readings::Attach(std::span<Question> questions, const ScanState& scan, Oid table, bool may_repeat) {
  Snapshot snapshot = scan.ps.state->es_snapshot;
  const bool may_catch = IsSubTransaction() && UnfinishedQueriesWith(snapshot) > 1;
  MemoryContext caller = MemoryContextSwitchTo(memory_);
  for (Question& question : questions) {
    Reading* reading = Find(question.historian);
    if (reading == nullptr) {
      reading = New<Reading>(Reading{question.historian});
      readings_ = lappend(readings_, reading);
    } else if (reading->first == nullptr) {
      reading->EndTransaction();  // No scan has used its answer.
    }
    int checks = 0;
    for (int i = 0; i < list_length(reading->checked_tables); ++i)
      checks += list_nth_oid(reading->checked_tables, i) == table ? 1 : 0;
    const bool has_moment = reading->first != nullptr && reading->first->HasRows();
    const bool checks_later = has_moment && checks >= kScansWithOwnCheck && IsRunning(snapshot);
    if (checks < kScansWithOwnCheck) reading->checked_tables = lappend_oid(reading->checked_tables, table);
    question.reading = reading;
    // A family's members are found by one query and read by another.
    question.keeps_snapshot =
        any_recorded_ || !IsLastFetch(scan) || question.members_sql != nullptr || question.first_rows > 0;
    question.outlasts_error = question.keeps_snapshot && (may_repeat || may_catch);
    question.checks_definitions = question.keeps_snapshot && !checks_later;
  }
  MemoryContextSwitchTo(caller);
  SetLocksSql(questions, tables_);
}

// An error that a function catches says nothing of later scans, so it is never kept as the first answer.
void Readings::Record(std::span<const Question> questions, const List* answers, Tolerance tolerance) {
  MemoryContext caller = MemoryContextSwitchTo(memory_);
  auto question = questions.begin();
  for (const Answer* answer : Each<Answer>(answers)) {
    while (question->historian != answer->historian) ++question;
    Reading* const reading = question->reading;
    if (answer->HasRows() && question->keeps_snapshot) reading->scans.Add(*question, answer->digest);
    // A function may go by the error, which another moment need not give.
    if (answer->but_for_error != nullptr) reading->scans.GiveUp();
    const Answer& lasting = answer->but_for_error == nullptr ? *answer : *answer->but_for_error;
    if (reading->first == nullptr && tolerance.Allows(lasting)) reading->first = New<Answer>(lasting.Copy());
    any_recorded_ = true;
  }
  MemoryContextSwitchTo(caller);
}

void Readings::MakeOwedChecks() {
  size_t count = 0;
  for (const Reading* reading : Each<Reading>(readings_)) count += reading->owes_check ? 1 : 0;
  if (count == 0) return;
  MemoryContext memory = NewMemoryContext(CurrentMemoryContext, "pgdiode checks");
  MemoryContext caller = MemoryContextSwitchTo(memory);
  const auto questions = NewArray<Question>(count);
  for (Reading* reading : Each<Reading>(readings_)) {
    if (!reading->owes_check) continue;
    questions[--count] = {.historian = reading->historian,
                          .reading = reading,
                          .keeps_snapshot = true,
                          .checks_definitions = true};
  }
  const Tolerance tolerance{.stale = true, .partial = false};
  auto* const no_rows = New<RowStore>(NIL);
  RequireAllowed(AskAll(questions, tolerance, *no_rows), tolerance);
  no_rows->End();
  MemoryContextSwitchTo(caller);
  MemoryContextDelete(memory);
}

void Readings::EndTransactions() {
  for (Reading* reading : Each<Reading>(readings_)) reading->EndTransaction();
}

void Readings::Destroy() {
  EndTransactions();
  MemoryContextDelete(memory_);
}

}  // namespace pgdiode::hub
