#include "hub/fdw/aggregates.h"

extern "C" {
#include <catalog/pg_aggregate.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <utils/typcache.h>
}

namespace pgdiode::hub {
namespace {

bool IsListedAggregate(Oid function, Oid result) {
  if (function >= FirstGenbkiObjectId) return false;
  const char* const name = get_func_name(function);
  if (IsOneOf(name, {"min", "max"})) return result != BYTEAOID;  // Of bytea, they are new in 18.
  return IsOneOf(name, {"count",       "sum",        "avg",        "bool_and",        "bool_or",
                        "every",       "bit_and",    "bit_or",     "stddev",          "stddev_pop",
                        "stddev_samp", "variance",   "var_pop",    "var_samp",        "corr",
                        "covar_pop",   "covar_samp", "regr_slope", "regr_intercept",  "regr_r2",
                        "array_agg",   "string_agg", "mode",       "percentile_cont", "percentile_disc"});
}

bool IsListedWindowFunction(Oid function) {
  return function < FirstGenbkiObjectId &&
         IsOneOf(get_func_name(function), {"row_number", "rank", "dense_rank", "percent_rank", "cume_dist",
                                           "ntile", "lag", "lead", "first_value", "last_value", "nth_value"});
}

// Two texts could have different collations on a plant.
const char* ArgumentsSql(const List* arguments, bool orders, Oid collation, Deparser& deparser) {
  SqlList list;
  bool has_text = false;
  for (Node* argument : Each<Node>(arguments)) {
    const bool is_text = !IsA(argument, Const) && type_is_collatable(exprType(argument));
    if (is_text && has_text) return nullptr;
    has_text |= is_text;
    list.Add(orders ? deparser.OrderedSql(argument, collation) : deparser.Sql(argument));
  }
  return list.sql();
}

const char* OrderSql(const List* keys, List* targets, Deparser& deparser) {
  SqlList order;
  for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
    Node* const value = get_sortgroupclause_expr(key, targets);
    order.Add(SortKeySql(deparser.OrderedSql(value, exprCollation(value)), *key, exprType(value)));
  }
  return order.Clause("ORDER BY");
}

// `write` gives what stands between the call's parentheses.
template <typename Write>
const char* FilteredCallSql(Oid function, Expr* filter, Deparser& deparser, const Write& write) {
  const char* const filter_sql =
      filter == nullptr ? "" : Compose(" FILTER (WHERE %s)", deparser.Sql(As(filter)));
  const char* const arguments = deparser.Branch([&] {
    if (filter != nullptr) deparser.Assume(As(filter), IS_TRUE);
    return write();
  });
  return Compose("pg_catalog.%s(%s)%s", get_func_name(function), arguments, filter_sql);
}

// Days and months before or after an instant go by the time zone.
const char* BoundSql(Node* offset, bool precedes, bool of_instants, Deparser& deparser) {
  if (of_instants && !IsFixedInterval(offset)) return nullptr;
  return Compose("%s %s", deparser.Sql(offset), precedes ? "PRECEDING" : "FOLLOWING");
}

const char* FrameSql(const WindowClause& window, List* targets, Deparser& deparser) {
  const auto has = [&](int option) { return (window.frameOptions & option) != 0; };
  if (!has(FRAMEOPTION_NONDEFAULT)) return "";
  const bool of_instants =
      has(FRAMEOPTION_RANGE) && window.orderClause != NIL &&
      getBaseType(exprType(get_sortgroupclause_expr(As<SortGroupClause>(linitial(window.orderClause)),
                                                    targets))) == TIMESTAMPTZOID;
  const char* start = has(FRAMEOPTION_START_CURRENT_ROW) ? "CURRENT ROW" : "UNBOUNDED PRECEDING";
  if (has(FRAMEOPTION_START_OFFSET))
    start = BoundSql(window.startOffset, has(FRAMEOPTION_START_OFFSET_PRECEDING), of_instants, deparser);
  const char* end = has(FRAMEOPTION_END_UNBOUNDED_FOLLOWING) ? "UNBOUNDED FOLLOWING" : "CURRENT ROW";
  if (has(FRAMEOPTION_END_OFFSET))
    end = BoundSql(window.endOffset, has(FRAMEOPTION_END_OFFSET_PRECEDING), of_instants, deparser);
  const char* const unit = has(FRAMEOPTION_RANGE) ? "RANGE" : has(FRAMEOPTION_ROWS) ? "ROWS" : "GROUPS";
  const char* const excluded = has(FRAMEOPTION_EXCLUDE_CURRENT_ROW) ? " EXCLUDE CURRENT ROW"
                               : has(FRAMEOPTION_EXCLUDE_GROUP)     ? " EXCLUDE GROUP"
                               : has(FRAMEOPTION_EXCLUDE_TIES)      ? " EXCLUDE TIES"
                                                                    : "";
  return Compose(" %s BETWEEN %s AND %s%s", unit, start, end, excluded);
}

}  // namespace

const char* SortKeySql(const char* value_sql, const SortGroupClause& key, Oid type) {
  const TypeCacheEntry* const known = lookup_type_cache(type, TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  const char* const direction = key.sortop == known->lt_opr   ? "ASC"
                                : key.sortop == known->gt_opr ? "DESC"
                                                              : nullptr;
  return Compose("%s %s NULLS %s", value_sql, direction, key.nulls_first ? "FIRST" : "LAST");
}

const char* GroupedSql(Node* value, Deparser& deparser) {
  return EqualsByBytes(exprCollation(value)) ? deparser.EquatedSql(value) : nullptr;
}

const char* AggregateSql(const Aggref& call, Deparser& deparser) {
  if (call.agglevelsup != 0 || !IsListedAggregate(call.aggfnoid, call.aggtype)) return nullptr;
  const char* const name = get_func_name(call.aggfnoid);
  return FilteredCallSql(call.aggfnoid, call.aggfilter, deparser, [&] {
    if (call.aggstar) return "*";
    if (call.aggkind != AGGKIND_NORMAL) {
      const char* const order = OrderSql(call.aggorder, call.args, deparser);
      return Compose("%s) WITHIN GROUP (%s", ArgumentsSql(call.aggdirectargs, false, InvalidOid, deparser),
                     order == nullptr ? nullptr : order + 1);
    }
    List* const arguments = get_tlist_exprs(call.args, false);
    if (IsOneOf(name, {"count"}))
      return Compose(call.aggdistinct == NIL ? "%s" : "DISTINCT %s",
                     GroupedSql(As(linitial(arguments)), deparser));
    // DISTINCT sorts the values, which shows in an array. Its ORDER BY must repeat the arguments.
    const bool orders = IsOneOf(name, {"min", "max"}) || call.aggdistinct != NIL;
    return Compose(call.aggdistinct == NIL ? "%s%s" : "DISTINCT %s%s",
                   ArgumentsSql(arguments, orders, call.inputcollid, deparser),
                   OrderSql(call.aggorder, call.args, deparser));
  });
}

const char* WindowCallSql(const WindowFunc& call, const WindowClause& window, List* targets,
                          Deparser& deparser) {
  if (!IsListedAggregate(call.winfnoid, call.wintype) && !IsListedWindowFunction(call.winfnoid))
    return nullptr;
#if PG_VERSION_NUM >= 190000
  if (call.ignore_nulls != NO_NULLTREATMENT) return nullptr;
#endif
  const bool orders = IsOneOf(get_func_name(call.winfnoid), {"min", "max"});
  const char* const call_sql = FilteredCallSql(call.winfnoid, call.aggfilter, deparser, [&] {
    return call.winstar ? "*" : ArgumentsSql(call.args, orders, call.inputcollid, deparser);
  });
  SqlList partition;
  for (Node* value : Each<Node>(get_sortgrouplist_exprs(window.partitionClause, targets)))
    partition.Add(GroupedSql(value, deparser));
  const char* const over =
      Compose("%s%s%s", partition.Clause("PARTITION BY"), OrderSql(window.orderClause, targets, deparser),
              FrameSql(window, targets, deparser));
  return Compose("%s OVER (%s)", call_sql, over == nullptr ? nullptr : over + strspn(over, " "));
}

}  // namespace pgdiode::hub
