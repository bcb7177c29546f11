#include "pgext/overloads.h"

#include <initializer_list>
#include <utility>

#include "pgext/hub_sessions.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/pg_cast.h>
#include <catalog/pg_operator.h>
#include <catalog/pg_proc.h>
#include <executor/spi.h>
#include <utils/catcache.h>
#include <utils/json.h>
}

namespace pgdiode {
namespace {

// Appends an object with the texts of those columns, and a comma.
void AppendRow(StringInfo json, Relation catalog, HeapTuple row, std::initializer_list<const char*> columns) {
  TupleDesc description = RelationGetDescr(catalog);
  char separator = '{';
  for (const char* column : columns) {
    const int number = SPI_fnumber(description, column);
    // A function's name may be ambiguous.
    bool is_null = false;
    const char* const text =
        SPI_gettypeid(description, number) == REGPROCOID
            ? psprintf("%u", DatumGetObjectId(SPI_getbinval(row, description, number, &is_null)))
            : SPI_getvalue(row, description, number);
    if (text == nullptr) continue;
    appendStringInfo(json, "%c\"%s\":", std::exchange(separator, ','), column);
    escape_json(json, text);
  }
  appendStringInfoString(json, "},");
}

template <typename Visit>
void ForEachOwnRow(Oid catalog, Oid index, const Visit& visit) {
  Relation table = table_open(catalog, AccessShareLock);
  ScanKeyData own;
  ScanKeyInit(&own, 1, BTGreaterEqualStrategyNumber, F_OIDGE, ObjectIdGetDatum(FirstNormalObjectId));
  SysScanDesc scan = systable_beginscan(table, index, true, nullptr, 1, &own);
  while (HeapTuple row = systable_getnext(scan)) visit(table, row);
  systable_endscan(scan);
  table_close(table, AccessShareLock);
}

// The first column of both caches is the name, and that of both catalogs the OID.
bool IsBuiltInName(SysCacheIdentifier cache, const NameData& name) {
  CatCList* const namesakes = SearchSysCacheList1(cache, CStringGetDatum(NameStr(name)));
  bool built_in = false;
  for (int i = 0; i < namesakes->n_members; ++i)
    built_in |= *reinterpret_cast<Oid*>(GETSTRUCT(&namesakes->members[i]->tuple)) < FirstNormalObjectId;
  ReleaseSysCacheList(namesakes);
  return built_in;
}

const char* ShowOverloads() {
  const char* const old_sender = GetConfigOption("pgdiode.old_sender", true, false);
  if (!ServesHubsScans() || !IsTransactionState() || old_sender == nullptr || strcmp(old_sender, "on") != 0)
    return "{}";
  StringInfo json = makeStringInfo();
  const auto end_array = [&](const char* next) {
    if (json->data[json->len - 1] == ',') --json->len;
    appendStringInfoString(json, next);
  };
  List* used = NIL;  // The functions of those operators and casts.

  appendStringInfoString(json, R"({"pg_operator":[)");
  ForEachOwnRow(OperatorRelationId, OperatorOidIndexId, [&](Relation table, HeapTuple row) {
    const auto* const form = reinterpret_cast<Form_pg_operator>(GETSTRUCT(row));
    if (!IsBuiltInName(OPERNAMENSP, form->oprname)) return;
    AppendRow(json, table, row,
              {"oid", "oprname", "oprnamespace", "oprleft", "oprright", "oprresult", "oprcode"});
    used = list_append_unique_oid(used, form->oprcode);
  });

  end_array(R"(],"pg_cast":[)");
  ForEachOwnRow(CastRelationId, CastOidIndexId, [&](Relation table, HeapTuple row) {
    const auto* const form = reinterpret_cast<Form_pg_cast>(GETSTRUCT(row));
    if (form->casttarget >= FirstNormalObjectId) return;
    AppendRow(json, table, row, {"oid", "castsource", "casttarget", "castfunc", "castcontext", "castmethod"});
    used = list_append_unique_oid(used, form->castfunc);
  });

  end_array(R"(],"pg_proc":[)");
  ForEachOwnRow(ProcedureRelationId, ProcedureOidIndexId, [&](Relation table, HeapTuple row) {
    const auto* const form = reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
    if (!IsBuiltInName(PROCNAMEARGSNSP, form->proname)) return;
    AppendRow(
        json, table, row,
        {"oid", "proname", "pronamespace", "prokind", "provolatile", "proretset", "probin", "prorettype",
         "provariadic", "pronargdefaults", "proargtypes", "proallargtypes", "proargmodes", "proargnames"});
    used = list_delete_oid(used, form->oid);
    // This row stands for the built-in function, and has an OID that nothing refers to.
    appendStringInfoString(json, R"({"oid":"1","proname":)");
    escape_json(json, NameStr(form->proname));
    appendStringInfoString(json, "},");
  });
  Relation functions = table_open(ProcedureRelationId, AccessShareLock);
  for (int i = 0; i < list_length(used); ++i) {
    if (HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(list_nth_oid(used, i))))
      AppendRow(json, functions, row, {"oid", "prokind", "provolatile", "proretset", "probin"});
  }
  table_close(functions, AccessShareLock);
  end_array("]}");
  return json->data;
}

}  // namespace

void DefineOverloads() {
  static char* unused = nullptr;
  DefineCustomStringVariable("pgdiode.overloads", "For a hub: the plant's own meanings of built-in names.",
                             nullptr, &unused, "", PGC_INTERNAL, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             ShowOverloads);
}

}  // namespace pgdiode
