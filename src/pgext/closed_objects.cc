#include "pgext/closed_objects.h"

#include <algorithm>
#include <array>
#include <span>
#include <tuple>
#include <utility>

#include "pgext/shared/shim.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <catalog/pg_init_privs.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_type.h>
#include <executor/spi.h>
#include <utils/rls.h>
}

namespace pgdiode {
namespace {

struct ClosedObject {
  Oid database;
  Oid kind;
  Oid first;
  Oid last;
  Oid role;
  Oid column;
  bool kept;  // By this transaction.

  auto Key() const { return std::tuple(database, kind, first, last, role, column); }
};

std::span<ClosedObject> closed_objects;
bool keeps_closed_objects = false;

int hooked_calls = 0;       // Those that are running.
int outermost_definer = 0;  // The place among them of the first that is SECURITY DEFINER, from 1 on.

// A session reloads between two statements, so its locks are those of earlier ones.
void AssignClosedObjects(const char* text, void* /*extra*/) {
  const size_t count = std::count(text, text + strlen(text), ' ') / 6;
  const std::span objects(
      static_cast<ClosedObject*>(MemoryContextAlloc(TopMemoryContext, count * sizeof(ClosedObject))), count);
  for (ClosedObject& object : objects) {
    for (Oid* number :
         {&object.database, &object.kind, &object.first, &object.last, &object.role, &object.column}) {
      for (*number = 0; *text != ' '; ++text) *number = *number * 10 + (*text - '0');
      ++text;
    }
    const auto known = std::ranges::lower_bound(closed_objects, object.Key(), {}, &ClosedObject::Key);
    if (known != closed_objects.end() && known->Key() == object.Key()) {
      object.kept = known->kept;
      continue;
    }
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, object.database, object.first);
    object.kept = object.kind == 'r' && IsTransactionState() && HoldsLock(tag, AccessShareLock);
    keeps_closed_objects |= object.kept;
  }
  if (void* const before = std::exchange(closed_objects, objects).data()) pfree(before);
}

// `columns` are as in a range table entry.
bool IsDropped(char kind, Oid oid, const Bitmapset* columns) {
  const auto reads = [&](Oid column) {
    return column == 0 || bms_is_member(-FirstLowInvalidHeapAttributeNumber, columns) ||
           bms_is_member(static_cast<AttrNumber>(column) - FirstLowInvalidHeapAttributeNumber, columns);
  };
  const auto begin = [](const ClosedObject& object) {
    return std::tuple(object.database, object.kind, object.first);
  };
  const Oid letter = static_cast<unsigned char>(kind);
  // A range of large objects lies within one block of OIDs.
  const auto start = std::tuple(MyDatabaseId, letter, kind == 'L' ? oid & ~Oid{4095} : oid);
  for (auto object = std::ranges::lower_bound(closed_objects, start, {}, begin);
       object != closed_objects.end() && begin(*object) <= std::tuple(MyDatabaseId, letter, oid); ++object) {
    if (oid <= object->last && !object->kept && reads(object->column) &&
        (object->role == InvalidOid || object->role == GetSessionUserId()))
      return true;
  }
  return false;
}

bool MayUseSchema(Oid schema, Oid role) {
  return DatumGetBool(DirectFunctionCall3(has_schema_privilege_id_id, ObjectIdGetDatum(role),
                                          ObjectIdGetDatum(schema), CStringGetTextDatum("USAGE")));
}

// The table's first parent, if that shows all of its rows and columns.
Oid ParentThatShows(Oid table) {
  Relation catalog = table_open(InheritsRelationId, AccessShareLock);
  ScanKeyData key{};
  ScanKeyInit(&key, Anum_pg_inherits_inhrelid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(table));
  SysScanDesc scan = systable_beginscan(catalog, InheritsRelidSeqnoIndexId, true, nullptr, 1, &key);
  HeapTuple row = systable_getnext(scan);
  const auto* const link = row == nullptr ? nullptr : reinterpret_cast<Form_pg_inherits>(GETSTRUCT(row));
  const Oid parent = link == nullptr || link->inhdetachpending ? InvalidOid : link->inhparent;
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  if (parent == InvalidOid) return InvalidOid;
  for (AttrNumber column = 1; const char* const name = get_attname(table, column, true); ++column) {
    if (get_attnum(table, name) == column && get_attnum(parent, name) == InvalidAttrNumber) return InvalidOid;
  }
  return parent;
}

// Closing such a partition would hide nothing, and would fail pg_dump after each night's retention.
bool IsReadThroughParent(Oid table) {
  const Oid reader = GetOuterUserId();
  const Bitmapset* const whole_row = bms_make_singleton(-FirstLowInvalidHeapAttributeNumber);
  while ((table = ParentThatShows(table)) != InvalidOid) {
    if (pg_class_aclcheck(table, reader, ACL_SELECT) == ACLCHECK_OK &&
        MayUseSchema(get_rel_namespace(table), reader) &&
        check_enable_rls(table, reader, true) != RLS_ENABLED && !IsDropped('r', table, whole_row))
      return true;
  }
  return false;
}

void RefuseIfDropped(char kind, Oid oid, const Bitmapset* columns = nullptr) {
  if (closed_objects.empty() || !IsReader() || !IsDropped(kind, oid, columns)) return;
  if (kind == 'r' && IsReadThroughParent(oid)) return;
  const char* const name = kind == 'L'   ? psprintf("large object %u", oid)
                           : kind == 'r' ? get_rel_name(oid)
                                         : get_func_name(oid);
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg_internal("permission denied for %s", name),
          errdetail_internal("The plant has dropped or replaced it, or a part of it, and this mirror has "
                             "yet to replay that."));
}

bool IsClosedTo(Oid user, char kind, Oid object) {
  Relation catalog = table_open(InitPrivsRelationId, AccessShareLock);
  std::array<ScanKeyData, 3> keys{};
  ScanKeyInit(keys.data(), Anum_pg_init_privs_objoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(object));
  ScanKeyInit(&keys[1], Anum_pg_init_privs_classoid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(0));
  ScanKeyInit(&keys[2], Anum_pg_init_privs_objsubid, BTEqualStrategyNumber, F_INT4EQ, Int32GetDatum(kind));
  SysScanDesc scan =
      systable_beginscan(catalog, InitPrivsObjIndexId, true, nullptr, keys.size(), keys.data());
  bool closed = false;
  if (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const Datum users = SPI_getbinval(row, catalog->rd_att, Anum_pg_init_privs_initprivs, &is_null);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    closed = aclmask(DatumGetAclP(users), user, BOOTSTRAP_SUPERUSERID, ACL_SELECT, ACLMASK_ANY) == 0;
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return closed;
}

void RefuseIfClosed(char kind, Oid object, char* (*name_of)(Oid), Oid user = GetUserId()) {
  if (StopOfThePast() == 0 || superuser_arg(user) || !IsClosedTo(user, kind, object)) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg_internal("permission denied for %s on a server of the past", name_of(object)),
          errdetail_internal("It may show what the plant hides today."),
          errhint("The operator can open it with the mirror's past.allow, or pgdiode restore --allow."));
}

// InvalidOid unless the function is SECURITY DEFINER.
Oid ResultTypeOfDefiner(Oid function) {
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return InvalidOid;
  const auto* const found = reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
  const Oid type = found->prosecdef ? found->prorettype : InvalidOid;
  ReleaseSysCache(row);
  return type;
}

// No query can call one that takes or gives these types. Such are estimators, the handlers of languages and
// indexes, and a type's input and output, and to refuse them would close tables that are open.
bool CanShowRows(Oid function) {
  Oid* arguments = nullptr;
  int count = 0;
  const Oid result = get_func_signature(function, &arguments, &count);
  const auto is_servers_own = [](Oid type) { return type == INTERNALOID || type == CSTRINGOID; };
  const bool is_handler = result == LANGUAGE_HANDLEROID || result == EVENT_TRIGGEROID;
  return !is_handler && !is_servers_own(result) && std::none_of(arguments, arguments + count, is_servers_own);
}

// In the past, what is read through a view, with its owner's rights, is open if that view is.
template <typename Entry>
void RefuseClosedEntries(List* entries) {
  for (int index = 0; index < list_length(entries); ++index) {
    const auto& entry = *static_cast<Entry*>(list_nth(entries, index));
    if (entry.relid == InvalidOid || entry.requiredPerms == 0) continue;
    RefuseIfDropped('r', entry.relid, entry.selectedCols);
    if (entry.checkAsUser == InvalidOid) RefuseIfClosed('r', entry.relid, get_rel_name);
  }
}

}  // namespace

#if PG_VERSION_NUM >= 160000
void RefuseClosedRelations(List* /*range_table*/, List* permissions, bool /*report*/) {
  RefuseClosedEntries<RTEPermissionInfo>(permissions);
}
#else
void RefuseClosedRelations(List* range_table, bool /*report*/) {
  RefuseClosedEntries<RangeTblEntry>(range_table);
}
#endif

void RefuseClosedFunction(Oid function) {
  RefuseIfDropped('f', function);
  RefuseIfClosed('f', function, get_func_name);
}

void RefuseClosedAtLookup(Oid function) {
  if (StopOfThePast() != 0 && function >= FirstNormalObjectId && IsReader() && CanShowRows(function))
    RefuseIfClosed('f', function, get_func_name);
}

// The function's owner is already the current user. So only the outermost one's caller is known.
void RefuseClosedDefiner(FmgrHookEventType event, Oid function) {
  if (event != FHET_START) {
    if (hooked_calls-- == outermost_definer) outermost_definer = 0;
    return;
  }
  const bool any_closed = StopOfThePast() != 0 || !closed_objects.empty();
  const Oid result = any_closed ? ResultTypeOfDefiner(function) : InvalidOid;
  // No reader can call a login trigger, and to refuse it would shut all of them out.
  if (result != InvalidOid && result != EVENT_TRIGGEROID) {
    RefuseIfDropped('f', function);
    if (outermost_definer == 0) RefuseIfClosed('f', function, get_func_name, GetOuterUserId());
  }
  if (result == InvalidOid) RefuseClosedAtLookup(function);
  if (result != InvalidOid && outermost_definer == 0) outermost_definer = hooked_calls + 1;
  ++hooked_calls;
}

Datum RefuseClosedLargeObject(FunctionCallInfo call, PGFunction stock) {
  RefuseIfDropped('L', DatumGetObjectId(call->args[0].value));
  return stock(call);
}

void DefineClosedObjects() {
  static char* text = nullptr;
  DefineCustomStringVariable("pgdiode.closed_objects", "What the plant has dropped ahead of replay.", nullptr,
                             &text, "", PGC_SIGHUP, GUC_NO_SHOW_ALL | GUC_SUPERUSER_ONLY, nullptr,
                             AssignClosedObjects, nullptr);
  RegisterXactCallback(
      [](XactEvent event, void*) {
        if ((event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) ||
            !std::exchange(keeps_closed_objects, false))
          return;
        for (ClosedObject& object : closed_objects) object.kept = false;
      },
      nullptr);
}

}  // namespace pgdiode
