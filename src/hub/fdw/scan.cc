#include "hub/fdw/scan.h"

#include <algorithm>
#include <optional>

#include "hub/fdw/custom_settings.h"
#include "hub/fdw/disputed_times.h"
#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/history.h"
#include "hub/fdw/join_keys.h"
#include "hub/fdw/local_rows.h"
#include "hub/fdw/plant_rules.h"
#include "hub/fdw/readings.h"
#include "hub/fdw/report.h"
#include "hub/fdw/routes.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/statement.h"
#include "hub/fdw/stub_check.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <access/parallel.h>
#include <access/xact.h>
#include <commands/explain.h>
#include <funcapi.h>
#if PG_VERSION_NUM >= 180000
#include <commands/explain_format.h>
#endif
}

namespace pgdiode::hub {
namespace {

// Of a table that a client opens. Up to the first of these, the rows of all historians together come at once.
constexpr uint64 kFewestFirstRows = 400;
constexpr uint64 kMostFirstRows = 100'000;
constexpr int64 kGrowthOfBatch = 32;

// The answer of a mirror that needs more years of a time zone's offsets, or null.
const Answer* LackOfOffsets(const List* answers) {
  for (const Answer* answer : Each<Answer>(answers)) {
    if (ZoneRules::LacksOffset(answer->sqlstate, answer->reason)) return answer;
  }
  return nullptr;
}

void RequireOneMoment() {
  if (IsolationUsesXactSnapshot()) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the plants' tables cannot be read under REPEATABLE READ or SERIALIZABLE"),
            errdetail("Historians share no snapshot, and each statement sees their latest data."),
            errhint("Use READ COMMITTED. To read the same rows twice, copy them to a temporary table."));
  }
  if (IsParallelWorker()) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the plants' tables cannot be read by a parallel worker"),
            errdetail("It would not see the same moment as the rest of the statement."),
            errhint("Mark the function that reads them PARALLEL RESTRICTED."));
  }
}

// If the query needs the whole rows of pgdiode.each(), they follow its columns. Returns their type, or null.
TupleDesc WholeRowIn(TupleDesc scanned) {
  const int columns = scanned->natts - 1;
  if (TupleDescAttr(scanned, columns)->atttypid != RECORDOID) return nullptr;
  TupleDesc row = CreateTemplateTupleDesc(columns);
  for (AttrNumber column = 1; column <= columns; ++column) TupleDescCopyEntry(row, column, scanned, column);
#if PG_VERSION_NUM >= 190000
  TupleDescFinalize(row);
#endif
  return BlessTupleDesc(row);
}

class FleetScan {
 public:
  // `expressions` has the test of the historian, and then the parameters.
  FleetScan(ScanState* node, const List* statement, const List* expressions)
      : node_(node),
        statement_(Statement::FromNodes(statement)),
        tables_(NewArray<FleetTable*>(list_length(statement_.needs.tables))),
        historian_test_(ExecInitQual(lappend(NIL, linitial(expressions)), &node->ps)),
        parameters_(ExecInitExprList(list_copy_tail(expressions, 1), &node->ps)),
        memory_(NewMemoryContext(CurrentMemoryContext, "pgdiode scan")) {
    size_t count = 0;
    for (const TableUse* use : Each<TableUse>(statement_.needs.tables)) {
      tables_[count++] = New<FleetTable>(*use);
      table_oids_ = lappend_oid(table_oids_, use->table);
    }
    whole_row_ = is_each() ? WholeRowIn(slot()->tts_tupleDescriptor) : nullptr;
  }

  void Begin(int flags) const {
    if ((flags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
    RequireOneMoment();
    Readings::Of(*node_->ps.state).CountScan(table_oids_, *node_->ps.plan);
    BeginReport(NumberOfClientsQuery());
  }

  TupleTableSlot* Next() {
    if (rows_ == nullptr) Fetch();
    const Historian* historian = nullptr;
    while ((historian = rows_->Next()) == nullptr) {
      if (rows_ == llast(stores_) && unfinished_.empty()) return ExecClearTuple(slot());
      if (rows_ == llast(stores_)) FetchMore();
      rows_ = As<RowStore>(list_nth(stores_, ++stores_read_));
    }
    StartRow(*historian);
    for (int i = 0; i < list_length(statement_.targets); ++i) {
      const NullableDatum item = rows_->Value(i);
      slot()->tts_values[target(i)] = item.value;
      slot()->tts_isnull[target(i)] = item.isnull;
    }
    if (whole_row_ != nullptr) MakeWholeRow();
    return slot();
  }

  void Rescan() {
    if (rows_ == nullptr || node_->ps.chgParam != nullptr) return End();
    for (RowStore* store : Each<RowStore>(stores_)) store->Rewind();
    rows_ = As<RowStore>(list_nth(stores_, stores_read_ = 0));
  }

  void End() {
    for (RowStore* store : Each<RowStore>(std::exchange(stores_, NIL))) store->End();
    rows_ = nullptr;
    stores_read_ = 0;
    if (is_each()) tables_[0]->SetReadersQuery(kUnknownQuery);
    MemoryContextReset(memory_);
  }

  void Explain(ExplainState* output) const {
    ExplainPropertyText("Mirror SQL", FleetTable::QuestionFor(nullptr, statement_.sql, tables_).rows_sql,
                        output);
  }

 private:
  bool is_each() const { return As<TableUse>(linitial(statement_.needs.tables))->is_readers_query; }
  TupleTableSlot* slot() const { return node_->ss_ScanTupleSlot; }
  ExprContext* context() const { return node_->ps.ps_ExprContext; }
  int target(int item) const { return list_nth_int(statement_.targets, item) - 1; }

  // Leaves a row in the slot that has only its historian.
  void StartRow(const Historian& historian) const {
    ExecClearTuple(slot());
    memset(slot()->tts_isnull, 1, slot()->tts_tupleDescriptor->natts);
    slot()->tts_values[kHistorianColumn - 1] = historian.name_as_text;
    slot()->tts_isnull[kHistorianColumn - 1] = false;
    ExecStoreVirtualTuple(slot());
  }

  void MakeWholeRow() const {
    MemoryContext caller = MemoryContextSwitchTo(context()->ecxt_per_tuple_memory);
    slot()->tts_values[whole_row_->natts] =
        HeapTupleGetDatum(heap_form_tuple(whole_row_, slot()->tts_values, slot()->tts_isnull));
    slot()->tts_isnull[whole_row_->natts] = false;
    MemoryContextSwitchTo(caller);
  }

  bool IsChosen(const Historian& historian) const {
    StartRow(historian);
    context()->ecxt_scantuple = slot();
    return ExecQual(historian_test_, context());
  }

  // Adds the LocalArrays of each of the statement's local rows to `arrays`.
  Parameters EvaluateParameters(std::span<Historian*> historians, List*& arrays,
                                bool& has_infinite_interval) const {
    const Parameters parameters = Parameters::OfCount(kFixedParameters + list_length(parameters_));
    int place = kFixedParameters;
    for (ExprState* expression : Each<ExprState>(parameters_)) {
      bool is_null = false;
      const Datum value = ExecEvalExprSwitchContext(expression, context(), &is_null);
      Oid type = exprType(As(expression->expr));
      if (is_each() && place == kFixedParameters) {
        tables_[0]->SetReadersQuery(ReadersQuerySql({value, is_null}));
        is_null = true;
      }
      for (const LocalRowsUse* use : Each<LocalRowsUse>(statement_.needs.local_rows)) {
        if (use->rows_parameter != place) continue;
        arrays = lappend(arrays, New<LocalArrays>(*use, value, historians));
        type = BOOLOID;
        is_null = true;
      }
      has_infinite_interval |= PG_VERSION_NUM >= 170000 && !is_null && HoldsInfiniteInterval(type, value);
      parameters.Set(place++, type, value, is_null);
    }
    return parameters;
  }

  void SetZoneRules(std::span<const Question> questions, ZoneYears years) const {
    if (questions.empty()) return;
    const Parameters& first = questions[0].parameters;
    for (const DefElem* zone : Each<DefElem>(statement_.needs.zones)) {
      const int place = intVal(zone->arg);
      ZoneRules(place).SetParameters(zone->defname, years, first);
      for (const Question& question : questions.subspan(1)) {
        for (size_t i = place; i < place + ZoneRules::kParameterTypes.size(); ++i) {
          question.parameters.values[i] = first.values[i];
          question.parameters.lengths[i] = first.lengths[i];
        }
      }
    }
  }

  MirrorSettings OnMirrors(const char* objections) const {
    return MirrorSettings::For(statement_.settings | SettingsOfCodeAround(*node_->ps.state->es_plannedstmt),
                               objections, history_);
  }

  // A custom setting may change between rescans.
  const char* CurrentObjections(std::span<const Question> questions, bool& of_catalogs) const {
    SqlList objections;
    objections.Add(statement_.objections_sql);
    const char* const functions = statement_.functions_sql;
    const auto has_route = [](const Question& question) { return HasRoute(question.historian->name); };
    if (*functions != '\0' && !std::ranges::all_of(questions, has_route))
      objections.Add(AnyTextSql(RouteObjectionsSql(functions)));
    if (is_each()) RequireNoCustomSettings();
    for (const FleetTable* table : tables_) {
      const char* const custom = CustomSettingObjectionsSql(table->OidsSql(), functions);
      if (custom != nullptr) objections.Add(AnyTextSql(custom));
      of_catalogs &= custom == nullptr;
    }
    return objections.sql();
  }

  // A mirror's snapshot lasts for the statement, so the same objections need not be sought twice.
  void SetSettings(std::span<Question> questions, const char* objections, uint64 digest,
                   bool of_catalogs) const {
    std::array<std::optional<MirrorSettings>, 2> made;
    for (Question& question : questions) {
      const bool passed = question.reading->passed.Has(digest);
      std::optional<MirrorSettings>& own = made[passed ? 1 : 0];
      if (!own) own = OnMirrors(passed ? "" : objections);
      question.settings = *own;
      question.settings.objections_digest = of_catalogs && !passed ? digest : 0;
    }
  }

  // Conditions, parameters and keys may run other scans, so all are evaluated before any mirror is asked.
  std::span<Question> WriteQuestions() {
    std::span<Historian*> historians = Readings::Of(*node_->ps.state).Fleet();
    size_t chosen = 0;
    for (Historian* historian : historians) {
      if (IsChosen(*historian)) historians[chosen++] = historian;
    }
    if (chosen == 0) return {};  // A parameter may fail where the conditions do not hold.
    historians = historians.first(chosen);
    bool has_infinite_interval = false;
    List* local_arrays = NIL;
    const Parameters parameters = EvaluateParameters(historians, local_arrays, has_infinite_interval);
    const JoinKeys* const keys =
        statement_.keys == NIL
            ? nullptr
            : New<JoinKeys>(outerPlanState(node_), statement_.keys, historians, statement_.needs.encodings);
    const auto questions = NewArray<Question>(historians.size());
    size_t count = 0;
    for (size_t i = 0; i < historians.size(); ++i) {
      bool may_have_rows = keys == nullptr || keys->SetParameters(i, parameters);
      for (const LocalArrays* arrays : Each<LocalArrays>(local_arrays))
        may_have_rows &= arrays->SetParameters(i, parameters);
      if (!may_have_rows) continue;
      parameters.Set(kHistorianParameter, TEXTOID, historians[i]->name_as_text, false);
      const bool checks_calls = *statement_.functions_sql != '\0' && !HasRoute(historians[i]->name);
      questions[count] = FleetTable::QuestionFor(
          historians[i],
          checks_calls ? psprintf("%s%s", kCheckedCallsComment, statement_.sql) : statement_.sql, tables_);
      questions[count].is_readers = is_each();
      questions[count].has_infinite_interval = has_infinite_interval;
      questions[count++].parameters = parameters.Copy();
    }
    return questions.first(count);
  }

  RowStore* NewStore(RowWriter* writer = nullptr) const {
    List* types = NIL;
    for (int i = 0; i < list_length(statement_.targets); ++i)
      types = lappend_oid(types, TupleDescAttr(slot()->tts_tupleDescriptor, target(i))->atttypid);
    return New<RowStore>(types, writer);
  }

  // How many rows to take from each historian at first, or 0 for all. A mirror's cursor runs no parallel
  // plan, so it serves only for a table. A historian whose rows have been used could no longer be left out.
  int64 FirstRows(const Readings& readings, size_t historians) const {
    const uint64 wanted = readings.RowsWantedOf(*node_);
    if (wanted == 0 || wanted > kMostFirstRows || historians == 0 || !IsA(node_, ForeignScanState) ||
        statement_.needs.zones != NIL || settings.allow_partial)
      return 0;
    return static_cast<int64>(Max(wanted, kFewestFirstRows / historians));
  }

  // Keeps a question for each historian whose cursor may have more than the `batch` that it has given.
  void NoteUnfinished(std::span<const Question> questions, const List* answers, int64 batch) {
    const auto next = NewArray<Question>(questions.size());
    size_t count = 0;
    for (size_t i = 0; i < questions.size(); ++i) {
      if (batch != 0 && As<Answer>(list_nth(answers, static_cast<int>(i)))->rows == batch) {
        next[count++] = {.historian = questions[i].historian, .table = questions[i].table};
      } else {
        questions[i].reading->EndTransaction();
      }
    }
    unfinished_ = next.first(count);
    batch_ = batch;
  }

  // A live mirror may cancel a cursor that stays open, so the third batch is all the rest.
  void FetchMore() {
    MemoryContext caller = MemoryContextSwitchTo(memory_);
    const int64 batch = list_length(stores_) == 1 ? kGrowthOfBatch * batch_ : 0;
    const std::span<Question> questions = unfinished_;
    for (Question& question : questions) question.rows_sql = FetchSql(batch);
    const Tolerance tolerance{.stale = true, .partial = false};
    RowStore* const rows = NewStore();
    Readings& readings = Readings::Of(*node_->ps.state);
    readings.Attach(questions, *node_, linitial_oid(table_oids_), /*may_repeat=*/false);
    const List* const answers = AskAll(questions, tolerance, *rows);
    readings.Record(questions, answers, tolerance);
    Report(answers, tolerance);
    stores_ = lappend(stores_, rows);
    NoteUnfinished(questions, answers, batch);
    MemoryContextSwitchTo(caller);
  }

  void Fetch() {
    MemoryContext caller = MemoryContextSwitchTo(memory_);
    const Tolerance tolerance{settings.allow_stale, settings.allow_partial};
    Readings& readings = Readings::Of(*node_->ps.state);
    const std::span<Question> questions = WriteQuestions();
    const QueryDesc* const query = QueryThatTakesAllOf(*node_);
    RowStore* const rows = NewStore(query == nullptr ? nullptr : RowWriter::For(*query, statement_.targets));
    const int64 first_rows = FirstRows(readings, questions.size());
    for (Question& question : questions) question.first_rows = first_rows;
    bool of_catalogs = true;
    const char* const objections = CurrentObjections(questions, of_catalogs);
    const uint64 digest = DigestOf(objections);
    const auto ask = [&](ZoneYears years) {
      readings.Attach(questions, *node_, linitial_oid(table_oids_),
                      /*may_repeat=*/statement_.needs.zones != NIL);
      SetSettings(questions, objections, digest, of_catalogs);
      SetZoneRules(questions, years);
      return AskAll(questions, tolerance, *rows);
    };
    const int unlike_histories = CountOfUnlikeHistories();
    const List* answers = ask(ZoneYears::k1800To2099);
    if (CountOfUnlikeHistories() > unlike_histories) {
      rows->Clear();
      answers = ask(ZoneYears::k1800To2099);
    }
    if (LackOfOffsets(answers) != nullptr) {
      rows->Clear();
      answers = ask(ZoneYears::kAllTo10000);
    }
    readings.Record(questions, answers, tolerance);
    if (const Answer* lacking = LackOfOffsets(answers)) {
      if (!DisputedSpans().empty()) RefuseDisputedTime();
      ereport(ERROR, errcode(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE),
              errmsg("historian \"%s\" cannot work out summer time after the year 10000",
                     lacking->historian->name));
    }
    Report(answers, tolerance);
    rows_ = rows;
    stores_ = lappend(NIL, rows);
    unfinished_ = {};
    if (first_rows > 0) NoteUnfinished(questions, answers, first_rows);
    for (const Question& question : questions) {
      if (question.rows_sql != nullptr) question.reading->passed.Add(digest);
    }
    MemoryContextSwitchTo(caller);
  }

  ScanState* node_;
  Statement statement_;
  std::span<FleetTable*> tables_;
  List* table_oids_ = NIL;
  ExprState* historian_test_;
  List* parameters_;      // Of ExprState.
  MemoryContext memory_;  // For one fetch.
  List* stores_ = NIL;    // A RowStore for each batch.
  int stores_read_ = 0;
  RowStore* rows_ = nullptr;  // The one after those.
  std::span<Question> unfinished_;
  int64 batch_ = 0;  // The rows that each historian was last asked for.
  TupleDesc whole_row_ = nullptr;
  bool history_ = settings.history;  // As the statement starts. A cursor is fetched later.
};

FleetScan& ScanOf(ForeignScanState* node) { return *As<FleetScan>(node->fdw_state); }

void BeginScan(ForeignScanState* node, int flags) {
  const auto& plan = *As<ForeignScan>(node->ss.ps.plan);
  node->fdw_state = New<FleetScan>(&node->ss, plan.fdw_private, plan.fdw_exprs);
  ScanOf(node).Begin(flags);
}

struct PartScanState {
  CustomScanState node;
  FleetScan* scan;
};

FleetScan& ScanOfPart(void* node) { return *As<PartScanState>(node)->scan; }

// Its outer plan, if any, yields a join's keys.
constexpr CustomExecMethods kPartExecution = {
    .CustomName = "Part",
    .BeginCustomScan =
        [](CustomScanState* node, EState* executor, int flags) {
          const auto& plan = *As<CustomScan>(node->ss.ps.plan);
          outerPlanState(node) = ExecInitNode(outerPlan(&plan), executor, flags);
          As<PartScanState>(node)->scan = New<FleetScan>(&node->ss, plan.custom_private, plan.custom_exprs);
          ScanOfPart(node).Begin(flags);
        },
    .ExecCustomScan =
        [](CustomScanState* node) {
          return ExecScan(
              &node->ss, [](ScanState* scan) { return ScanOfPart(scan).Next(); },
              [](ScanState*, TupleTableSlot*) { return true; });
        },
    .EndCustomScan =
        [](CustomScanState* node) {
          ScanOfPart(node).End();
          ExecEndNode(outerPlanState(node));
        },
    .ReScanCustomScan = [](CustomScanState* node) { ScanOfPart(node).Rescan(); },
    .ExplainCustomScan = [](CustomScanState* node, List*,
                            ExplainState* output) { ScanOfPart(node).Explain(output); }};

}  // namespace

const CustomScanMethods kPartScanMethods = {
    "Part", [](CustomScan*) {
      auto* const state = As<PartScanState>(newNode(sizeof(PartScanState), T_CustomScanState));
      state->node.methods = &kPartExecution;
      return As(state);
    }};

void SetScanCallbacks(FdwRoutine& routine) {
  routine.BeginForeignScan = BeginScan;
  routine.IterateForeignScan = [](ForeignScanState* node) { return ScanOf(node).Next(); };
  routine.ReScanForeignScan = [](ForeignScanState* node) { ScanOf(node).Rescan(); };
  routine.EndForeignScan = [](ForeignScanState* node) { ScanOf(node).End(); };
  routine.ExplainForeignScan = [](ForeignScanState* node, ExplainState* output) {
    ScanOf(node).Explain(output);
  };
}

}  // namespace pgdiode::hub
