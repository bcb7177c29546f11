// The library's entry points: its start, and the functions that the SQL files declare.

#include <unistd.h>

#include "hub/fdw/allowed_commands.h"
#include "hub/fdw/assumptions.h"
#include "hub/fdw/date_input.h"
#include "hub/fdw/history.h"
#include "hub/fdw/join_planner.h"
#include "hub/fdw/lease.h"
#include "hub/fdw/logins.h"
#include "hub/fdw/planner.h"
#include "hub/fdw/plant_rules.h"
#include "hub/fdw/plant_views.h"
#include "hub/fdw/readings.h"
#include "hub/fdw/report.h"
#include "hub/fdw/result_types.h"
#include "hub/fdw/routes.h"
#include "hub/fdw/row_writer.h"
#include "hub/fdw/scan.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/sql_files.h"
#include "pgext/reader_log.h"
#include "pgext/reader_memory.h"

extern "C" {
#include <access/reloptions.h>
#include <access/tableam.h>
#include <catalog/namespace.h>
#include <funcapi.h>
#include <tcop/utility.h>
}

namespace pgdiode::hub {
namespace {

// Questions about the historians themselves take whatever answers there are.
constexpr Tolerance kAnyAnswer{.stale = true, .partial = true, .errors = true};

NullableDatum TextOrNull(const char* words) {
  return {words == nullptr ? 0 : CStringGetTextDatum(words), words == nullptr};
}

void ReturnRow(FunctionCallInfo call, std::initializer_list<NullableDatum> row) {
  const auto values = NewArray<Datum>(row.size());
  const auto nulls = NewArray<bool>(row.size());
  size_t count = 0;
  for (const NullableDatum& item : row) {
    values[count] = item.value;
    nulls[count++] = item.isnull;
  }
  const auto* const result = As<ReturnSetInfo>(call->resultinfo);
  tuplestore_putvalues(result->setResult, result->setDesc, values.data(), nulls.data());
}

// As a set of pgdiode.answer.
Datum ReturnAnswers(FunctionCallInfo call, const List* answers) {
  InitMaterializedSRF(call, 0);
  for (const Answer* answer : Each<Answer>(answers)) {
    ReturnRow(call, {{answer->historian->name_as_text},
                     TextOrNull(OutcomeName(answer->outcome)),
                     TextOrNull(answer->state),
                     TextOrNull(answer->reason),
                     answer->data_from,
                     {UInt64GetDatum(answer->position), answer->position == 0},
                     TextOrNull(answer->mirror),
                     {Int64GetDatum(answer->rows)},
                     {Int32GetDatum(answer->attempts)},
                     TextOrNull(answer->lacks)});
  }
  return 0;
}

// Runs `sql`, which may be null, on the historians that `names` lists, or on all if that is null.
List* AskByName(const char* sql, NullableDatum names, RowStore& rows, const MirrorSettings& settings = {}) {
  const List* const wanted = names.isnull ? NIL : TextList(names.value);
  const std::span<Historian*> historians = Historians();
  const auto questions = NewArray<Question>(historians.size());
  size_t count = 0;
  for (Historian* historian : historians) {
    if (names.isnull || IsOneOf(historian->name, wanted))
      questions[count++] = {.historian = historian,
                            .settings = settings,
                            .reads_catalog = true,
                            .is_survey = sql != nullptr && superuser(),
                            .rows_sql = sql};
  }
  return AskAll(questions.first(count), kAnyAnswer, rows);
}

Datum AskStates(FunctionCallInfo call) {
  auto* const rows = New<RowStore>(NIL);
  const List* const answers = AskByName(nullptr, {0, true}, *rows);
  rows->End();
  return ReturnAnswers(call, answers);
}

// Gives each historian's texts, or why it has none.
Datum ReturnTexts(FunctionCallInfo call, const char* sql, NullableDatum names,
                  const MirrorSettings& settings = {}) {
  auto* const rows = New<RowStore>(lappend_oid(NIL, TEXTOID));
  for (const Answer* answer : Each<Answer>(AskByName(sql, names, *rows, settings))) {
    if (answer->HasRows()) continue;
    const char* const reason = answer->sqlstate == ERRCODE_INSUFFICIENT_PRIVILEGE
                                   ? psprintf("%s. %s", answer->reason, CureForHiddenCatalogs())
                                   : answer->reason;
    ReturnRow(call, {{answer->historian->name_as_text}, TextOrNull(nullptr), TextOrNull(reason)});
  }
  while (const Historian* historian = rows->Next())
    ReturnRow(call, {{historian->name_as_text}, rows->Value(0), TextOrNull(nullptr)});
  rows->End();
  return 0;
}

Datum Ask(FunctionCallInfo call) {
  InitMaterializedSRF(call, 0);
  return call->args[0].isnull ? 0
                              : ReturnTexts(call, TextDatumGetCString(call->args[0].value), call->args[1]);
}

Datum AskCoverage(FunctionCallInfo call) {
  InitMaterializedSRF(call, 0);
  return ReturnTexts(call, "SELECT current_setting('pgdiode.history_coverage', true)", {0, true},
                     {.sql = psprintf("SELECT %s", HistorySettingsSql(true))});
}

// A row for each mirror, with its answer or null.
Datum AskKeptTables(FunctionCallInfo call) {
  InitMaterializedSRF(call, 0);
  const std::span<Historian*> historians = Historians();
  const auto questions = NewArray<Question>(historians.size());
  for (int place = 0;; ++place) {
    size_t count = 0;
    for (Historian* historian : historians) {
      if (place >= list_length(historian->mirrors)) continue;
      questions[count++] = {.historian = historian,
                            .only_mirror = As<MirrorAddress>(list_nth(historian->mirrors, place)),
                            .reads_catalog = true,
                            .is_survey = true,
                            .rows_sql = psprintf("SELECT coalesce(%s, '[]')", kKeptTablesSql)};
    }
    if (count == 0) return 0;
    auto* const rows = New<RowStore>(lappend_oid(NIL, TEXTOID));
    for (const Answer* answer : Each<Answer>(AskAll(questions.first(count), kAnyAnswer, *rows))) {
      if (!answer->HasRows()) ReturnRow(call, {{answer->historian->name_as_text}, TextOrNull(nullptr)});
    }
    while (const Historian* historian = rows->Next())
      ReturnRow(call, {{historian->name_as_text}, rows->Value(0)});
    rows->End();
  }
}

// The one of the plants' types that holds the values of all, or InvalidOid.
Oid WidestType(ArrayType* plant_types) {
  Datum* items = nullptr;
  int count = 0;
  deconstruct_array(plant_types, OIDOID, sizeof(Oid), true, TYPALIGN_INT, &items, nullptr, &count);
  const std::span<Datum> types(items, count);
  for (const Datum candidate : types) {
    Oid wide = DatumGetObjectId(candidate);
    if (!IsPortable(wide) && wide != XMLOID) wide = OpaqueType();
    bool holds_all = true;
    for (const Datum other : types) holds_all &= CanHold(wide, DatumGetObjectId(other));
    if (holds_all) return wide;
  }
  return InvalidOid;
}

// pg_dump reads no view, so it would succeed without the plants' rows. Its name can be overridden, so it is
// known by the settings with which it begins its transaction.
void RefuseDump(Node* command) {
  if (IsA(command, VariableSetStmt) && As<VariableSetStmt>(command)->kind == VAR_SET_MULTI &&
      !synchronize_seqscans && *namespace_search_path == '\0' && !superuser()) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a dump of a hub would lack the rows of the plants' tables"),
            errhint("Dump each historian by its route, as with dbname=NAME.audit, or use COPY (SELECT ...) "
                    "TO STDOUT here."));
  }
}

void GuardConfiguration(PlannedStmt* statement, const char* text, bool read_only_tree,
                        ProcessUtilityContext context, ParamListInfo parameters,
                        QueryEnvironment* environment, DestReceiver* destination,
                        QueryCompletion* completion) {
  const Node* const command = statement->utilityStmt;
  RequireAllowedCommand(*command);
  RefuseDump(statement->utilityStmt);
  const auto run = [&] {
    standard_ProcessUtility(statement, text, read_only_tree, context, parameters, environment, destination,
                            completion);
  };
  RunCommand(*command, [&] { CheckCodeOfCommand(*command, [&] { WatchCopy(*command, completion, run); }); });
}

}  // namespace
}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_MODULE_MAGIC;

void _PG_init() {                                          // NOLINT(bugprone-reserved-identifier)
  ProcessUtility_hook = pgdiode::hub::GuardConfiguration;  // A hub loads no other library.
  pgdiode::StartReaderLog(STDOUT_FILENO);
  pgdiode::DefineReaderMemory();
  pgdiode::LimitReaderMemory();   // Every process inherits it from the postmaster.
  pgdiode::hub::InstallLogins();  // These two have settings, and DefineSettings() closes the list.
  pgdiode::hub::InstallRoutes();
  pgdiode::hub::DefineSettings();
  pgdiode::hub::InstallJoinPlanner();
  pgdiode::hub::InstallPartPlanner();
  pgdiode::hub::InstallPlantRules();
  pgdiode::hub::InstallPlantViews();
  pgdiode::hub::InstallReadings();
  pgdiode::hub::InstallSqlFileHooks();
  pgdiode::hub::InstallResultTypes();
  pgdiode::hub::InstallLease();
}

PG_FUNCTION_INFO_V1(pgdiode_handler);
Datum pgdiode_handler(FunctionCallInfo /*fcinfo*/) {
  auto* const routine = makeNode(FdwRoutine);
  pgdiode::hub::SetPlannerCallbacks(*routine);
  pgdiode::hub::SetScanCallbacks(*routine);
  PG_RETURN_POINTER(routine);
}

PG_FUNCTION_INFO_V1(pgdiode_validator);
Datum pgdiode_validator(PG_FUNCTION_ARGS) {
  pgdiode::hub::ValidateOptions(untransformRelOptions(PG_GETARG_DATUM(0)), PG_GETARG_OID(1));
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(pgdiode_last_answers);
Datum pgdiode_last_answers(PG_FUNCTION_ARGS) {
  return pgdiode::hub::ReturnAnswers(fcinfo, pgdiode::hub::LastAnswers());
}

PG_FUNCTION_INFO_V1(pgdiode_ask_states);
Datum pgdiode_ask_states(PG_FUNCTION_ARGS) { return pgdiode::hub::AskStates(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_ask_coverage);
Datum pgdiode_ask_coverage(PG_FUNCTION_ARGS) { return pgdiode::hub::AskCoverage(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_ask_kept_tables);
Datum pgdiode_ask_kept_tables(PG_FUNCTION_ARGS) { return pgdiode::hub::AskKeptTables(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_ask);
Datum pgdiode_ask(PG_FUNCTION_ARGS) { return pgdiode::hub::Ask(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_refuse_opaque);
Datum pgdiode_refuse_opaque(FunctionCallInfo /*fcinfo*/) {
  ereport(ERROR, errcode(ERRCODE_UNDEFINED_FUNCTION),
          errmsg("a value of type pgdiode.opaque can only be read, since the hub lacks the plant's type"),
          errhint("Cast it to text to use it as text."));
}

PG_FUNCTION_INFO_V1(pgdiode_date_input);
Datum pgdiode_date_input(PG_FUNCTION_ARGS) { return pgdiode::hub::ReadAsThePlantsDo(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_plain_spelling);
Datum pgdiode_plain_spelling(PG_FUNCTION_ARGS) {
  return CStringGetTextDatum(pgdiode::hub::PlainSpelling(TextDatumGetCString(PG_GETARG_DATUM(0)),
                                                         TextDatumGetCString(PG_GETARG_DATUM(1))));
}

PG_FUNCTION_INFO_V1(pgdiode_is_portable);
Datum pgdiode_is_portable(PG_FUNCTION_ARGS) { PG_RETURN_BOOL(pgdiode::hub::IsPortable(PG_GETARG_OID(0))); }

PG_FUNCTION_INFO_V1(pgdiode_widest_type);
Datum pgdiode_widest_type(PG_FUNCTION_ARGS) {
  const Oid type = pgdiode::hub::WidestType(PG_GETARG_ARRAYTYPE_P(0));
  fcinfo->isnull = !OidIsValid(type);
  PG_RETURN_OID(type);
}

}  // extern "C"
#pragma GCC visibility pop
