#include "hub/fdw/part_writer.h"

#include "hub/fdw/aggregates.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/options.h"
#include "hub/fdw/plant_views.h"

extern "C" {
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parse_coerce.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
}

namespace pgdiode::hub {
namespace {

// The one entry of a subquery that only passes a plant's columns on, as a table's view does, or null.
RangeTblEntry* PassedOnBy(const RangeTblEntry& entry) {
  const Query* const query = entry.rtekind == RTE_SUBQUERY ? entry.subquery : nullptr;
  if (query == nullptr || query->setOperations != nullptr || list_length(query->jointree->fromlist) != 1 ||
      !IsA(linitial(query->jointree->fromlist), RangeTblRef) || query->jointree->quals != nullptr ||
      IsGrouped(*query) || query->distinctClause != NIL || query->sortClause != NIL ||
      query->limitCount != nullptr || query->limitOffset != nullptr)
    return nullptr;
  for (const TargetEntry* target : Each<TargetEntry>(query->targetList)) {
    const auto* const column = As<Var>(target->expr);
    if (IsA(column, Var) ? column->varlevelsup > 0 || column->varattno <= 0
                         : !IsA(column, Const) || !As<Const>(target->expr)->constisnull)
      return nullptr;
  }
  RangeTblEntry* const inner =
      rt_fetch(As<RangeTblRef>(linitial(query->jointree->fromlist))->rtindex, query->rtable);
  return IsPlantTable(*inner) || PassedOnBy(*inner) != nullptr ? inner : nullptr;
}

bool HasCollationOfItsOwn(const PlantColumn& column) {
  for (const char* entry :
       Each<char>(ListOption(GetForeignColumnOptions(column.table, column.number), "collations"))) {
    if (!IsOneOf(entry, {"/default"})) return true;
  }
  return IsCalledTable(column.table);
}

Needs NeedsOfTables(const List* tables) {
  Needs needs;
  for (int i = 0; i < list_length(tables); ++i) needs.encodings.Add(list_nth_oid(tables, i));
  return needs;
}

// Each query is written from its end to its beginning, so that the uses of an item of FROM are known before
// it.
class PartWriter : public Deparser {
 public:
  // What a query's select list must be.
  struct Wanted {
    const Bitmapset* columns = nullptr;
    bool all = false;
    const List* types = NIL;  // Of an arm of UNION ALL.
  };

  PartWriter(const Verdict& verdict, const QueryScope* around)
      : Deparser(NeedsOfTables(verdict.tables)), verdict_(verdict), around_(around) {}

  const char* QuerySql(Query* query, Wanted wanted) {
    return Within(query, [&] {
      const char* const sql = query->setOperations != nullptr ? UnionSql(wanted) : SelectSql(wanted);
      return Compose("%s%s", WithSql(), sql);
    });
  }

  const char* ValueSql(Query* query, Node* value, Role role) {
    return Within(query, [&] {
      if (role == Role::kValue) return IsSent(value) ? OutputSql(value) : "";
      return role == Role::kGroupKey ? GroupedSql(value, *this) : OrderedSql(value, exprCollation(value));
    });
  }

  Part* PartOf(Query* query) {
    const char* const sql = QuerySql(query, {.all = true});
    int columns = list_length(query->targetList);
    for (const TableUse* use : Each<TableUse>(needs_.tables)) columns += list_length(use->columns);
    // A mirror is asked to describe all the tables' columns as one row.
    if (sql == nullptr || (needs_.recollates && needs_.gives_stub_text) || columns > MaxHeapAttributeNumber ||
        list_length(needs_.parameters) > PQ_QUERY_PARAM_MAX_LIMIT / 2)
      return nullptr;
    needs_.recollates |= recollates_output_;
    return New<Part>(Part{sql, needs_, ctes_});
  }

 private:
  struct Level {
    Level& Above(Index levels) { return levels == 0 ? *this : outer->Above(levels - 1); }

    QueryScope scope;
    Level* outer;
    Index depth;
    List* keys = NIL;  // Those that it groups by.
    List* keys_sql = NIL;
    bool has_aggregate = false;
    bool has_groups = false;  // What is being written stands above the groups.
  };

  // An item of FROM, a CTE, or a subquery in an expression.
  struct Item {
    const void* source;
    int number;
    Bitmapset* columns = nullptr;
    List* local_columns = NIL;  // Vars.
    TableUse* table = nullptr;
    bool is_read = false;       // Of a CTE.
    const char* sql = nullptr;  // Of a subquery in an expression.
  };

  template <typename Write>
  const char* Within(Query* query, const Write& write) {
    Level level{{query, level_ == nullptr ? around_ : &level_->scope},
                level_,
                level_ == nullptr ? 0 : level_->depth + 1};
    level_ = &level;
    const char* const sql = Apart(write);
    level_ = level.outer;
    return sql;
  }

  const Query& query() const { return *level_->scope.query; }
  bool IsSent(Node* condition) const { return !list_member_ptr(verdict_.applied, condition); }

  Item& ItemOf(const void* source) {
    for (Item* item : Each<Item>(items_)) {
      if (item->source == source) return *item;
    }
    items_ = lappend(items_, New<Item>(Item{source, list_length(items_) + 1}));
    return *As<Item>(llast(items_));
  }

  TableUse& TableOf(const RangeTblEntry& entry) {
    Item& item = ItemOf(&entry);
    if (item.table == nullptr) item.table = New<TableUse>(TableUse{entry.relid, ExcludesChildren(entry)});
    return *item.table;
  }

  Node* ValueOnHub(Node* node) override { return HubValue(node, level_->depth); }

  bool HasOwnCollation(Node* reference) override {
    bool has = IsA(reference, Param);
    if (!has) {
      VisitSources(
          reference, level_->scope, [&](const PlantColumn& column) { has |= HasCollationOfItsOwn(column); },
          [](Node*) { return false; });
    }
    return has;
  }

  const char* GroupKeySql(Node* node) override {
    for (int i = 0; level_->has_groups && i < list_length(level_->keys); ++i) {
      if (equal(list_nth(level_->keys, i), node)) return As<char>(list_nth(level_->keys_sql, i));
    }
    return nullptr;
  }

  const char* ReferenceSql(Node* node) override {
    if (IsA(node, Var)) return VarSql(*As<Var>(node));
    if (IsA(node, SubLink)) {  // A mirror must see that a key's uses are the same.
      Item& item = ItemOf(node);
      return item.sql != nullptr ? item.sql : item.sql = LinkSql(*As<SubLink>(node));
    }
    if (IsA(node, Param)) return psprintf("q.c%d", As<Param>(node)->paramid);
    if (IsA(node, WindowFunc)) {
      for (const WindowClause* window : Each<WindowClause>(query().windowClause)) {
        if (window->winref == As<WindowFunc>(node)->winref)
          return WindowCallSql(*As<WindowFunc>(node), *window, query().targetList, *this);
      }
      return nullptr;
    }
    level_->has_aggregate = true;
    const bool outer = std::exchange(level_->has_groups, false);
    const char* const sql = AggregateSql(*As<Aggref>(node), *this);
    level_->has_groups = outer;
    return sql;
  }

  const char* VarSql(Var& column) {
    if (list_member_ptr(verdict_.historians, &column))
      return column.vartype == TEXTOID
                 ? kHistorianSql
                 : psprintf("%s::%s", kHistorianSql, TypeSql(getBaseType(column.vartype)));
    if (column.varlevelsup > level_->depth || column.varattno <= 0) return nullptr;
    Level& own = level_->Above(column.varlevelsup);
    const RangeTblEntry* entry = rt_fetch(column.varno, own.scope.query->rtable);
    if (own.has_groups) {
      Var key = column;
      key.varlevelsup = 0;
      if (!list_member(own.keys, &key) || entry->rtekind == RTE_JOIN) return nullptr;
    }
    if (entry->rtekind == RTE_JOIN) return EquatedSql(JoinedValue(column, *entry));
    AttrNumber number = column.varattno;
    while (const RangeTblEntry* inner = PassedOnBy(*entry)) {
      Node* const value = As(get_tle_by_resno(entry->subquery->targetList, number)->expr);
      if (!IsA(value, Var)) return EquatedSql(value);
      number = As<Var>(value)->varattno;
      entry = inner;
    }
    Item& item = ItemOf(entry);
    if (IsPlantTable(*entry)) return psprintf("t%d.%s", item.number, TableOf(*entry).ColumnSql(number));
    if (!bms_is_member(number, item.columns)) item.local_columns = lappend(item.local_columns, &column);
    item.columns = bms_add_member(item.columns, number);
    return psprintf("t%d.c%d", item.number, number);
  }

  // A column crosses whatever its type.
  const char* OutputSql(Node* value) {
    const bool is_column =
        IsA(value, Var) && ValueOnHub(value) == nullptr && !IsPortable(getBaseType(exprType(value)));
    return is_column ? VarSql(*As<Var>(value)) : EquatedSql(value);
  }

  const char* LinkSql(const SubLink& link) {
    const bool exists = link.subLinkType == EXISTS_SUBLINK;
    const char* const rows = QuerySql(As<Query>(link.subselect), {.all = !exists});
    if (exists) return Compose("EXISTS (%s)", rows);
    if (link.subLinkType == EXPR_SUBLINK) return Compose("(%s)", rows);
    if (link.subLinkType == ARRAY_SUBLINK) return Compose("ARRAY(%s)", rows);
    if (link.subLinkType != ANY_SUBLINK && link.subLinkType != ALL_SUBLINK) return nullptr;
    SqlList left;
    SqlList right;
    const char* op = nullptr;
    const List* const tests = Conjuncts(link.testexpr);
    for (Node* test : Each<Node>(tests)) {
      if (!IsA(test, OpExpr) ||
          (list_length(tests) > 1 && !IsOneOf(get_opname(As<OpExpr>(test)->opno), {"="})) ||
          !IsOwnColumn(As(llast(As<OpExpr>(test)->args))))
        return nullptr;
      const Comparison sides = SidesSql(*As<OpExpr>(test));
      left.Add(sides.left);
      right.Add(sides.right);
      op = sides.op;
    }
    return Compose("((%s) %s %s (SELECT %s FROM (%s) q))", left.sql(), op,
                   link.subLinkType == ANY_SUBLINK ? "ANY" : "ALL", right.sql(), rows);
  }

  static bool IsOwnColumn(Node* side) {
    side = strip_implicit_coercions(side);
    return IsA(side, Param) && As<Param>(side)->paramkind == PARAM_SUBLINK;
  }

  // Null stands for a failure, so this gives "true" if there are no conditions to send.
  const char* ConditionsSql(Node* clause) {
    SqlList conditions(" AND ");
    for (Node* condition : Each<Node>(Conjuncts(clause))) {
      if (List* arguments = ArgumentsGivenBy(condition)) {
        if (!NoteCall(arguments)) return nullptr;
      } else if (IsSent(condition)) {
        conditions.Add(Sql(condition));
        Assume(condition, IS_TRUE);
      }
    }
    return conditions.empty() && conditions.sql() != nullptr ? "true" : conditions.sql();
  }

  // The first argument is the column `historian` of the table that has the function's rows.
  bool NoteCall(const List* arguments) {
    const auto* const first = As<Var>(linitial(arguments));
    if (!IsA(first, Var) || first->varlevelsup != 0) return false;
    const RangeTblEntry& entry = *rt_fetch(first->varno, query().rtable);
    const Stub* const stub = IsPlantTable(entry) ? StubBehind(entry.relid) : nullptr;
    return stub != nullptr &&
           (TableOf(entry).call_sql = StubSql(*stub, list_copy_tail(arguments, 1))) != nullptr;
  }

  // A mirror's encoding might lack a character, and an older one lacks infinite intervals.
  bool CanTravel(Oid type) const {
    return IsPortable(get_array_type(type)) && (type != INTERVALOID || PG_VERSION_NUM < 170000) &&
           (needs_.encodings.AreHubs() || !(type_is_collatable(type) || type == JSONOID || type == JSONBOID));
  }

  const char* LocalRowsSql(const LocalRows& local, Item& item) {
    List* fields = list_copy(item.local_columns);
    if (local.key > 0) {
      List* columns = NIL;
      expandRTE(rt_fetch(local.place, local.level->rtable), 1, 0, SINCE_18(VAR_RETURNING_DEFAULT) - 1, true,
                nullptr, &columns);
      fields = lcons(list_nth(columns, local.key - 1), fields);
    }
    if (item.local_columns == NIL)
      fields = lappend(fields, makeBoolConst(true, false));  // It counts the rows.
    const int first = local.key > 0 ? 1 : 0;
    needs_.local_rows =
        lappend(needs_.local_rows,
                New<LocalRowsUse>(LocalRowsUse{AddParameter(local.AsValue(fields)),
                                               list_length(fields) - first, local.key > 0, local.needed}));
    SqlList arrays;
    SqlList names;
    for (Node* field : Each<Node>(list_copy_tail(fields, first))) {
      const Oid type = getBaseType(exprType(field));
      if (!CanTravel(type)) return nullptr;
      arrays.Add(psprintf("pg_catalog.unnest($%d)", ReserveParameter(get_array_type(type)) + 1));
      names.Add(psprintf("c%d", IsA(field, Var) ? As<Var>(field)->varattno : 0));
    }
    return psprintf("ROWS FROM (%s) t%d (%s)", arrays.sql(), item.number, names.sql());
  }

  const char* EntrySql(const RangeTblEntry* entry) {
    while (const RangeTblEntry* inner = PassedOnBy(*entry)) entry = inner;
    Item& item = ItemOf(entry);
    if (IsPlantTable(*entry)) {
      TableUse& use = TableOf(*entry);
      if (StubBehind(use.table) != nullptr && *use.call_sql == '\0') return nullptr;
      needs_.tables = lappend(needs_.tables, &use);
      return psprintf("(%s) t%d", TableSlotSql(list_length(needs_.tables) - 1), item.number);
    }
    if (const LocalRows* local = verdict_.LocalRowsIn(*entry)) return LocalRowsSql(*local, item);
    if (entry->rtekind == RTE_SUBQUERY) {
      return Compose("%s(%s) %s", entry->lateral ? "LATERAL " : "", QuerySql(entry->subquery, {item.columns}),
                     psprintf("t%d", item.number));
    }
    Item& cte = ItemOf(CteOf(*entry, *level_->Above(entry->ctelevelsup).scope.query));
    cte.columns = bms_add_members(cte.columns, item.columns);
    cte.is_read = true;
    return psprintf("w%d t%d", cte.number, item.number);
  }

  const char* FromItemSql(Node* item) {
    check_stack_depth();
    if (!IsA(item, JoinExpr)) return EntrySql(rt_fetch(As<RangeTblRef>(item)->rtindex, query().rtable));
    const JoinExpr& join = *As<JoinExpr>(item);
    const char* const on = Branch([&] { return ConditionsSql(join.quals); });
    const char* const right = FromItemSql(join.rarg);
    const char* const kind = join.jointype == JOIN_LEFT    ? "LEFT "
                             : join.jointype == JOIN_RIGHT ? "RIGHT "
                             : join.jointype == JOIN_FULL  ? "FULL "
                                                           : "";
    return Compose("(%s %sJOIN %s ON %s)", FromItemSql(join.larg), kind, right, on);
  }

  // FROM and WHERE. As in PostgreSQL, the conditions that use no column come first.
  const char* SourceSql() {
    return Branch([&] {
      List* conditions = NIL;
      for (const bool constant : {true, false}) {
        for (Node* condition : Each<Node>(Conjuncts(query().jointree->quals))) {
          if ((ValueOnHub(condition) != nullptr) == constant) conditions = lappend(conditions, condition);
        }
      }
      const char* const where = ConditionsSql(AllOf(conditions));
      const char* from = "";
      for (int i = list_length(query().jointree->fromlist) - 1; i >= 0; --i)
        from = Compose("%s%s%s", i == 0 ? " FROM " : ", ",
                       FromItemSql(As(list_nth(query().jointree->fromlist, i))), from);
      return where != nullptr && IsOneOf(where, {"true"}) ? from : Compose("%s WHERE %s", from, where);
    });
  }

  // A later CTE may use an earlier one.
  const char* WithSql() {
    const char* sql = "";
    for (int i = list_length(query().cteList) - 1; i >= 0 && sql != nullptr; --i) {
      const auto* const cte = As<CommonTableExpr>(list_nth(query().cteList, i));
      const Item& item = ItemOf(cte);
      if (!item.is_read) continue;
      ctes_ = lappend(ctes_, list_nth(query().cteList, i));
      sql = Compose("%s AS %s(%s)%s%s", psprintf("w%d", item.number),
                    cte->ctematerialized == CTEMaterializeAlways ? "MATERIALIZED " : "",
                    QuerySql(As<Query>(cte->ctequery), {item.columns}), *sql == '\0' ? " " : ", ", sql);
    }
    return sql != nullptr && *sql == '\0' ? sql : Compose("WITH %s", sql);
  }

  // A mirror would convert the arms' columns by its own time zone, and composite types differ between tables.
  const char* UnionSql(Wanted wanted) {
    const List* const types = As<SetOperationStmt>(query().setOperations)->colTypes;
    const auto differs = [&](Node* node, Index /*depth*/) {
      return IsA(node, SetOperationStmt) && !equal(As<SetOperationStmt>(node)->colTypes, types);
    };
    if (Contains(query().setOperations, differs) || (wanted.types != NIL && !equal(wanted.types, types)))
      return nullptr;
    wanted.types = types;
    SqlList arms(" UNION ALL ");
    for (const RangeTblEntry* arm : Each<RangeTblEntry>(query().rtable)) {
      if (arm->rtekind == RTE_SUBQUERY) arms.Add(Compose("(%s)", QuerySql(arm->subquery, wanted)));
    }
    return arms.sql();
  }

  // The keys that can differ within a mirror's rows.
  List* VaryingKeys(const List* keys) {
    List* varying = NIL;
    for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
      Node* value = get_sortgroupclause_expr(key, query().targetList);
      while (IsA(value, RelabelType)) value = As(As<RelabelType>(value)->arg);
      if (!list_member_ptr(verdict_.historians, value) && ValueOnHub(value) == nullptr)
        varying = lappend(varying, key);
    }
    return varying;
  }

  const char* GroupsSql() {
    SqlList groups;
    for (Node* key :
         Each<Node>(get_sortgrouplist_exprs(VaryingKeys(query().groupClause), query().targetList))) {
      const char* const sql = GroupedSql(key, *this);
      if (sql == nullptr) return nullptr;
      groups.Add(sql);
      level_->keys = lappend(level_->keys, key);
      level_->keys_sql = lappend(level_->keys_sql, pstrdup(sql));
    }
    level_->has_groups = IsGrouped(query());
    return groups.Clause("GROUP BY");
  }

  // A mirror finds min() and max() by an index only if there are no others, and no keys to group by. Returns
  // one of them, or null.
  Node* SoughtExtreme() const {
    Node* extreme = nullptr;
    const bool has_other =
        Contains(As(ListOf({query().targetList, query().havingQual})), [&](Node* node, Index depth) {
          if (!IsA(node, Aggref) || depth > 0) return false;
          extreme = node;
          return !IsOneOf(get_func_name(As<Aggref>(node)->aggfnoid), {"min", "max"});
        });
    return has_other ? nullptr : extreme;
  }

  // An order that only brings the equal keys of DISTINCT ON together need not be the hub's, which sorts the
  // part's rows again. That of a subquery shows in the query around it.
  const char* KeySql(SortGroupClause& key) {
    Node* const value = get_sortgroupclause_expr(&key, query().targetList);
    const bool only_gathers =
        query().distinctClause != NIL && query().limitCount == nullptr && query().limitOffset == nullptr &&
        level_->depth == 0 &&
        get_sortgroupref_clause_noerr(key.tleSortGroupRef, query().distinctClause) != nullptr;
    const bool sorts = get_sortgroupref_clause_noerr(key.tleSortGroupRef, query().sortClause) != nullptr;
    return sorts && !only_gathers ? OrderedSql(value, exprCollation(value)) : GroupedSql(value, *this);
  }

  bool IsDistinct() { return !query().hasDistinctOn && VaryingKeys(query().distinctClause) != NIL; }

  const char* TargetSql(TargetEntry& target, const Wanted& wanted) {
    Node* value = As(target.expr);
    const Oid type = wanted.types == NIL ? exprType(value) : list_nth_oid(wanted.types, target.resno - 1);
    if (SortGroupClause* key = get_sortgroupref_clause_noerr(target.ressortgroupref,
                                                             IsDistinct() ? query().distinctClause : NIL))
      return type != exprType(value) || (wanted.types != NIL && HasOwnCollation(value)) ? nullptr
                                                                                        : KeySql(*key);
    if (wanted.types == NIL) return OutputSql(value);
    value = coerce_to_common_type(nullptr, value, type, "UNION");
    const char* const sql = EquatedSql(value);
    return type_is_collatable(type) && HasOwnCollation(value) ? Compose("%s%s", sql, kByBytes) : sql;
  }

  const char* SelectListSql(const Wanted& wanted) {
    SqlList list;
    for (TargetEntry* target : Each<TargetEntry>(query().targetList)) {
      if (target->resjunk) continue;
      // Without a name of its own, a column would keep its source's, which may be another's here.
      const auto add = [&](const char* sql) {
        list.Add(Compose("%s AS %s", sql, psprintf("c%d", target->resno)));
      };
      if (wanted.all || bms_is_member(target->resno, wanted.columns)) {
        const char* const sql = TargetSql(*target, wanted);
        if (sql != nullptr && type_is_collatable(exprType(As(target->expr))) &&
            strstr(sql, kByBytes) != nullptr)
          (level_->depth == 0 ? recollates_output_ : needs_.recollates) = true;
        add(sql);
      } else if (IsDistinct()) {
        add(wanted.types == NIL ? TargetSql(*target, wanted) : nullptr);
      }
    }
    if (list.empty() && (query().hasDistinctOn || wanted.types != NIL)) list.Add("NULL");
    return Compose(IsDistinct() ? " DISTINCT %s" : list.empty() ? "%s" : " %s", list.sql());
  }

  const char* SelectSql(const Wanted& wanted) {
    const char* groups = GroupsSql();
    const char* const list = SelectListSql(wanted);
    SqlList having(" AND ");
    if (query().havingQual != nullptr) having.Add(Sql(query().havingQual));

    SqlList distinct;
    for (SortGroupClause* key :
         Each<SortGroupClause>(VaryingKeys(query().hasDistinctOn ? query().distinctClause : NIL)))
      distinct.Add(KeySql(*key));
    SqlList order;
    for (SortGroupClause* key : Each<SortGroupClause>(VaryingKeys(query().sortClause)))
      order.Add(SortKeySql(KeySql(*key), *key, exprType(get_sortgroupclause_expr(key, query().targetList))));
    const char* limit = query().limitCount == nullptr ? "" : Compose(" LIMIT %s", Sql(query().limitCount));
    if (query().limitOffset != nullptr) limit = Compose("%s OFFSET %s", limit, Sql(query().limitOffset));
    if (query().distinctClause != NIL && VaryingKeys(query().distinctClause) == NIL)
      limit = limit != nullptr && *limit == '\0' ? " LIMIT 1" : nullptr;

    // Without rows, there must be no group.
    const bool lost_keys = query().groupClause != NIL && level_->keys == NIL;
    Node* const extreme = lost_keys ? SoughtExtreme() : nullptr;
    const char* const extreme_sql = extreme == nullptr ? nullptr : Sql(extreme);
    if (level_->has_groups && query().groupClause == NIL && !level_->has_aggregate) groups = " GROUP BY ()";
    level_->has_groups = false;
    const char* const source = SourceSql();
    if (extreme != nullptr) {
      having.Add(Compose("(%s IS NOT NULL OR EXISTS (SELECT%s))", extreme_sql, source));
    } else if (lost_keys) {
      having.Add("pg_catalog.count(*) OPERATOR(pg_catalog.>) 0");
    }
    if (query().limitOption == LIMIT_OPTION_WITH_TIES && query().limitCount != nullptr) return nullptr;
    return Compose("SELECT%s%s%s%s%s%s%s",
                   distinct.empty() ? distinct.sql() : Compose(" DISTINCT ON (%s)", distinct.sql()), list,
                   source, groups, having.Clause("HAVING"), order.Clause("ORDER BY"), limit);
  }

  const Verdict& verdict_;
  const QueryScope* around_;
  Level* level_ = nullptr;
  List* items_ = NIL;
  List* ctes_ = NIL;
  bool recollates_output_ = false;
};

}  // namespace

Part* WritePart(Query* query, const Verdict& verdict, const QueryScope* around) {
  return PartWriter(verdict, around).PartOf(query);
}

bool CanWrite(Node* value, Role role, Query* query, const Verdict& verdict, const QueryScope* around) {
  return PartWriter(verdict, around).ValueSql(query, value, role) != nullptr;
}

}  // namespace pgdiode::hub
