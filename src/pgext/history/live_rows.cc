#include "pgext/history/live_rows.h"

extern "C" {
#include <executor/spi.h>
#include <utils/rel.h>
}

namespace pgdiode::kept {
namespace {

const char* live_query = nullptr;

struct RowTaker {
  DestReceiver receiver;
  void (*take)(const void*, TupleTableSlot&);
  const void* context;
};

bool PassRowOn(TupleTableSlot* row, DestReceiver* receiver) {
  slot_getallattrs(row);
  As<RowTaker>(receiver)->take(As<RowTaker>(receiver)->context, *row);
  return true;
}

}  // namespace

const char* TableSql(const Table& table) {
  return quote_qualified_identifier(get_namespace_name(get_rel_namespace(table.relid)),
                                    get_rel_name(table.relid));
}

const char* ColumnSql(const Table& table, AttrNumber number) {
  return quote_identifier(get_attname(table.relid, number, false));
}

const char* ColumnSql(const Table& table, AttrNumber number, Oid base) {
  return psprintf("%s::%s", ColumnSql(table, number), format_type_be_qualified(base));
}

void AppendBounds(const Table& table, std::span<const Bound> bounds, StringInfo sql, std::span<Oid> types,
                  std::span<Datum> values) {
  for (size_t i = types.size() - bounds.size(); const Bound& bound : bounds) {
    if (!bound.arms.empty()) continue;
    types[i] = bound.any ? get_array_type(bound.value_type) : bound.value_type;
    values[i] = bound.value.value;
    appendStringInfo(sql, " AND %s OPERATOR(pg_catalog.%s) %s($%zu)",
                     ColumnSql(table, bound.column, bound.column_type), get_opname(bound.comparison),
                     bound.any ? "ANY" : "", ++i);
  }
}

// An error undoes all this, but for `live_query`.
void LiveQuery::Run(const Table& table, void (*take)(const void*, TupleTableSlot&),
                    const void* context) const {
  RowTaker taker{{PassRowOn, [](DestReceiver*, int, TupleDesc) {}, [](DestReceiver*) {}, [](DestReceiver*) {},
                  DestTuplestore},
                 take,
                 context};
  const SPIExecuteOptions options{
      .params = makeParamList(static_cast<int>(types.size())), .read_only = true, .dest = &taker.receiver};
  for (size_t i = 0; i < types.size(); ++i)
    options.params->params[i] = {values[i], false, PARAM_FLAG_CONST, types[i]};
  Oid user = InvalidOid;
  int security = 0;
  GetUserIdAndSecContext(&user, &security);
  Relation relation = table_open(table.relid, AccessShareLock);
  SetUserIdAndSecContext(relation->rd_rel->relowner,
                         security | SECURITY_LOCAL_USERID_CHANGE | SECURITY_NOFORCE_RLS);
  table_close(relation, NoLock);
  PushActiveSnapshot(snapshot);
  SPI_connect();
  live_query = sql;
  if (SPI_execute_extended(sql, &options) != SPI_OK_SELECT) elog(ERROR, "could not read the plant's rows");
  SPI_finish();
  PopActiveSnapshot();
  SetUserIdAndSecContext(user, security);
}

bool IsLiveQuery(const char* text) { return InNoForceRLSOperation() && text == live_query; }

}  // namespace pgdiode::kept
