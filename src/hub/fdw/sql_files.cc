#include "hub/fdw/sql_files.h"

#include <utility>

#include "hub/fdw/second_runs.h"
#include "hub/fdw/stubs.h"

extern "C" {
#include <access/genam.h>
#include <access/parallel.h>
#include <access/table.h>
#include <access/xact.h>
#include <catalog/namespace.h>
#include <catalog/objectaccess.h>
#include <catalog/pg_class.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc.h>
#include <executor/executor.h>
#include <executor/spi.h>
#include <parser/parse_func.h>
#include <parser/parser.h>
#include <storage/lock.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/inval.h>
#include <utils/snapmgr.h>
}

namespace pgdiode::hub {
namespace {

ExecutorCheckPerms_hook_type next_relations_hook = nullptr;
ProcessUtility_hook_type next_command_hook = standard_ProcessUtility;
emit_log_hook_type next_message_hook = nullptr;
object_access_hook_type next_access_hook = nullptr;

// A kind of object through which a reader can get at what a file holds.
struct ObjectKind {
  Oid catalog;
  const char* right;  // The right of use, which PUBLIC has unless a file revokes it.
  PGFunction has_right;
  char* (*name_of)(Oid);
};
constexpr ObjectKind kTable{RelationRelationId, "select", has_table_privilege_name_id, get_rel_name};
constexpr ObjectKind kSchema{NamespaceRelationId, "usage", has_schema_privilege_name_id, get_namespace_name};
constexpr ObjectKind kRoutine{ProcedureRelationId, "execute", has_function_privilege_name_id, get_func_name};

const ObjectKind* KindOf(ObjectType type) {
  if (type == OBJECT_TABLE) return &kTable;
  if (type == OBJECT_SCHEMA) return &kSchema;
  return type == OBJECT_FUNCTION || type == OBJECT_PROCEDURE || type == OBJECT_ROUTINE ? &kRoutine : nullptr;
}

// An object whose right of use was revoked from a named role, or on a column.
struct Restricted {
  const ObjectKind* kind;
  Oid object;
};

struct FileRun {
  MemoryContext memory = CurrentMemoryContext;
  const char* failed_revoke = nullptr;  // PostgreSQL's warning.
  List* restricted = NIL;
  bool may_read_configuration = false;
};
FileRun* file_run = nullptr;

// A name is looked up in the newest catalog. So a statement can find a table that the files have made again
// since its snapshot, in which it would see no row.
void RefuseOlderSnapshot(HeapTuple class_row) {
  const auto* const table = As<FormData_pg_class>(GETSTRUCT(class_row));
  if (table->oid < FirstNormalObjectId || table->relkind == RELKIND_VIEW ||
      table->relkind == RELKIND_FOREIGN_TABLE || table->relpersistence == RELPERSISTENCE_TEMP)
    return;
  const TransactionId maker = HeapTupleHeaderGetXmin(class_row->t_data);
  if (TransactionIdIsCurrentTransactionId(maker) || !ActiveSnapshotSet() ||
      !XidInMVCCSnapshot(maker, GetActiveSnapshot()))
    return;
  NoteOldSnapshotForSecondRun();
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg("the hub has made table \"%s\" again during this statement", NameStr(table->relname)),
          errhint("Try again."));
}

// PostgreSQL calls this for every query, and for COPY.
template <typename... Rest>
bool CheckRelations(List* range_table, Rest... rest) {
  for (const RangeTblEntry* entry : Each<RangeTblEntry>(range_table)) {
    if (!OidIsValid(entry->relid)) continue;
    HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(entry->relid));
    if (row == nullptr) continue;
    RefuseOlderSnapshot(row);
    if (file_run != nullptr && As<FormData_pg_class>(GETSTRUCT(row))->relowner != GetSessionUserId())
      file_run->may_read_configuration = true;
    ReleaseSysCache(row);
  }
  return next_relations_hook == nullptr || next_relations_hook(range_table, rest...);
}

// PostgreSQL locks a function only to drop it, so the files could drop one under a running query. If they
// have made it again unchanged, keep_former_functions() in node/sql_files.sql has kept its OID in use.
void LockFunction(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (access == OAT_FUNCTION_EXECUTE && object >= FirstNormalObjectId && !IsParallelWorker()) {
    LOCKTAG tag;
    SET_LOCKTAG_OBJECT(tag, MyDatabaseId, ProcedureRelationId, object, 0);
    if (LockAcquire(&tag, AccessShareLock, false, false) == LOCKACQUIRE_OK) AcceptInvalidationMessages();
    if (!SearchSysCacheExists1(PROCOID, ObjectIdGetDatum(object))) {
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("the hub has changed a function during this statement"), errhint("Try again."));
    }
  }
  if (next_access_hook != nullptr) next_access_hook(access, catalog, object, part, argument);
}

// The kind of object on which the command revokes the right of use in a way that a grant of the whole object
// to PUBLIC would override. Null if it does not.
const ObjectKind* RestrictedKind(const GrantStmt& command) {
  const ObjectKind* const kind = KindOf(command.objtype);
  if (command.is_grant || command.grant_option || kind == nullptr) return nullptr;
  bool from_public = false;
  for (const RoleSpec* role : Each<RoleSpec>(command.grantees))
    from_public |= role->roletype == ROLESPEC_PUBLIC;
  for (const AccessPriv* right : Each<AccessPriv>(command.privileges)) {
    if (right->priv_name == nullptr || strcmp(right->priv_name, kind->right) == 0)
      return !from_public || right->cols != NIL ? kind : nullptr;
  }
  return command.privileges == NIL && !from_public ? kind : nullptr;
}

void NoteRestricted(const ObjectKind& kind, Oid object) {
  MemoryContext caller = MemoryContextSwitchTo(file_run->memory);
  file_run->restricted = lappend(file_run->restricted, New<Restricted>(Restricted{&kind, object}));
  MemoryContextSwitchTo(caller);
}

// For ALL TABLES IN SCHEMA and its like.
void NoteAllRestricted(const ObjectKind& kind, ObjectType type, Oid schema) {
  Relation catalog = table_open(kind.catalog, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    if (type == OBJECT_TABLE) {
      const auto* const table = As<FormData_pg_class>(GETSTRUCT(row));
      if (table->relnamespace == schema && table->relkind != RELKIND_SEQUENCE)
        NoteRestricted(kind, table->oid);
    } else {
      const auto* const routine = As<FormData_pg_proc>(GETSTRUCT(row));
      const ObjectType other_type =
          routine->prokind == PROKIND_PROCEDURE ? OBJECT_FUNCTION : OBJECT_PROCEDURE;
      if (routine->pronamespace == schema && type != other_type) NoteRestricted(kind, routine->oid);
    }
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

void NoteRevoke(const GrantStmt& command) {
  const ObjectKind* const kind = RestrictedKind(command);
  if (kind == nullptr) return;
  for (Node* name : Each<Node>(command.objects)) {
    if (command.targtype == ACL_TARGET_ALL_IN_SCHEMA) {
      NoteAllRestricted(*kind, command.objtype, get_namespace_oid(strVal(name), false));
    } else if (command.objtype == OBJECT_SCHEMA) {
      NoteRestricted(*kind, get_namespace_oid(strVal(name), false));
    } else if (command.objtype == OBJECT_TABLE) {
      NoteRestricted(*kind, RangeVarGetRelid(As<RangeVar>(name), NoLock, false));
    } else {
      NoteRestricted(*kind, LookupFuncWithArgs(command.objtype, As<ObjectWithArgs>(name), false));
    }
  }
}

template <typename... Rest>
void NoteCommand(PlannedStmt* statement, Rest... rest) {
  if (file_run != nullptr && IsA(statement->utilityStmt, GrantStmt))
    NoteRevoke(*As<GrantStmt>(statement->utilityStmt));
  if (file_run != nullptr) MakeWayForCommand(statement);
  next_command_hook(statement, rest...);
}

void NoteMessage(ErrorData* message) {
  if (file_run != nullptr && file_run->failed_revoke == nullptr &&
      message->sqlerrcode == ERRCODE_WARNING_PRIVILEGE_NOT_REVOKED)
    file_run->failed_revoke = MemoryContextStrdup(file_run->memory, message->message);
  if (next_message_hook != nullptr) next_message_hook(message);
}

void RefuseIdleRevokes(const FileRun& run) {
  if (run.failed_revoke != nullptr) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("%s, which is the plants' or the hub's own", run.failed_revoke));
  }
  for (const Restricted* each : Each<Restricted>(run.restricted)) {
    const char* const name = each->kind->name_of(each->object);
    if (name == nullptr || !DatumGetBool(DirectFunctionCall3(
                               each->kind->has_right, DirectFunctionCall1(namein, CStringGetDatum("public")),
                               ObjectIdGetDatum(each->object), CStringGetTextDatum(each->kind->right))))
      continue;
    ereport(ERROR, errcode(ERRCODE_INVALID_GRANT_OPERATION),
            errmsg("a REVOKE on \"%s\" has no effect, since PUBLIC may use all of it", name));
  }
}

// Returns whether what the file made may depend on which people and historians there are.
bool RunSqlFile(const char* content) {
  if (file_run != nullptr)
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("an SQL file cannot run another"));
  Oid user = InvalidOid;
  int context = 0;
  GetUserIdAndSecContext(&user, &context);
  auto* const run = New<FileRun>();
  Finally(
      [&] {
        file_run = run;
        // As in a SECURITY DEFINER function, PostgreSQL now refuses SET ROLE and SET SESSION AUTHORIZATION.
        SetUserIdAndSecContext(user, context | SECURITY_LOCAL_USERID_CHANGE);
        SPI_connect();
        if (SPI_execute(content, false, 0) < 0) {
          ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                  errmsg("an SQL file cannot use transaction commands or COPY"));
        }
        // Deferred triggers and held cursors would otherwise run at the commit, as the superuser.
        SPI_execute("SET CONSTRAINTS ALL IMMEDIATE; CLOSE ALL", false, 0);
        SPI_finish();
      },
      [&] {
        file_run = nullptr;
        SetUserIdAndSecContext(user, context);
      });
  RefuseIdleRevokes(*run);
  for (const RawStmt* each : Each<RawStmt>(raw_parser(content, RAW_PARSE_DEFAULT))) {
    if (IsA(each->stmt, DoStmt) || IsA(each->stmt, CallStmt) || IsA(each->stmt, SelectStmt)) return true;
  }
  return run->may_read_configuration;
}

bool RestrictsNothing(Node* command) {
  return IsA(command, CommentStmt) || IsA(command, VariableSetStmt) ||
         (IsA(command, GrantStmt) && As<GrantStmt>(command)->is_grant) ||
         (IsA(command, CreateSchemaStmt) && As<CreateSchemaStmt>(command)->schemaElts == NIL);
}

// The names of the views that the text makes. Null if it has any other command that could restrict a reader.
NullableDatum ViewsMadeBy(const char* content) {
  ArrayBuildState* const names = initArrayResult(TEXTOID, CurrentMemoryContext, false);
  for (const RawStmt* each : Each<RawStmt>(raw_parser(content, RAW_PARSE_DEFAULT))) {
    if (RestrictsNothing(each->stmt)) continue;
    if (!IsA(each->stmt, ViewStmt)) return {0, true};
    accumArrayResult(names, CStringGetTextDatum(As<ViewStmt>(each->stmt)->view->relname), false, TEXTOID,
                     CurrentMemoryContext);
  }
  return {makeArrayResult(names, CurrentMemoryContext)};
}

}  // namespace

void InstallSqlFileHooks() {
  next_relations_hook = ExecutorCheckPerms_hook;
  ExecutorCheckPerms_hook = CheckRelations;
  if (ProcessUtility_hook != nullptr) next_command_hook = ProcessUtility_hook;
  ProcessUtility_hook = NoteCommand;
  next_access_hook = std::exchange(object_access_hook, LockFunction);
  next_message_hook = std::exchange(emit_log_hook, NoteMessage);
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_run_sql_file);
Datum pgdiode_run_sql_file(PG_FUNCTION_ARGS) {
  PG_RETURN_BOOL(pgdiode::hub::RunSqlFile(TextDatumGetCString(PG_GETARG_DATUM(0))));
}

PG_FUNCTION_INFO_V1(pgdiode_views_made_by);
Datum pgdiode_views_made_by(PG_FUNCTION_ARGS) {
  const NullableDatum names = pgdiode::hub::ViewsMadeBy(TextDatumGetCString(PG_GETARG_DATUM(0)));
  fcinfo->isnull = names.isnull;
  return names.value;
}

}  // extern "C"
#pragma GCC visibility pop
