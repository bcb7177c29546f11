#include "hub/fdw/part_rule.h"

#include "hub/fdw/deparser.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/options.h"
#include "hub/fdw/plain_form.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <catalog/pg_operator.h>
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
}

namespace pgdiode::hub {
namespace {

// A CTE counts at each use, so a chain of them could otherwise take exponential time.
constexpr int kMostEntries = 2000;

}  // namespace

struct RuleOrigin {
  RuleOrigin* Root() { return parent == nullptr ? this : parent->Root(); }

  RuleOrigin* parent = nullptr;
  Node* name = nullptr;  // The hub's value, if it is a pin.
  LocalRows* local = nullptr;
};

// Unless it is null, the value is the historian of that origin's row.
struct HistorianKey {
  bool IsUndecided() const { return origin->local != nullptr && origin->local->key == LocalRows::kUndecided; }
  bool IsValid() const {
    return origin != nullptr && (origin->local == nullptr || origin->local->key == column);
  }
  bool IsSure() const { return IsValid() && !nullable; }

  RuleOrigin* origin = nullptr;
  bool nullable = false;
  AttrNumber column = 0;  // Of local rows.
};

// What is known of the rows of an item of FROM, or of a query.
struct RuleRows {
  void Add(const RuleRows& more) {
    loose = list_concat(loose, more.loose);
    tests = list_concat(tests, more.tests);
    needed = list_concat(needed, more.needed);
    of_plant |= more.of_plant;
  }

  List* loose = NIL;      // The origins that nothing has tied to another.
  List* tests = NIL;      // As Verdict::tests.
  List* needed = NIL;     // The LocalRows without which there are none.
  bool of_plant = false;  // Each stems from a plant's row.
};

struct RuleLevel {
  RuleLevel(Query* own, RuleLevel* around)
      : query(own),
        outer(around),
        depth(around == nullptr ? 0 : around->depth + 1),
        keys(NewArray<std::span<HistorianKey>>(list_length(own->rtable) + 1)) {}

  // Null for a level that is the hub's.
  RuleLevel* Above(Index levels) {
    return levels > depth ? nullptr : levels == 0 ? this : outer->Above(levels - 1);
  }

  HistorianKey KeyOf(Node* value) {
    while (IsA(value, RelabelType) && EqualsByBytes(exprCollation(value)) &&
           (exprType(value) == TEXTOID || exprType(value) == VARCHAROID))
      value = As(As<RelabelType>(value)->arg);
    if (IsA(value, CoalesceExpr)) return KeyOfEither(As<CoalesceExpr>(value)->args);
    const auto* const column = As<Var>(value);
    RuleLevel* const own = IsA(value, Var) && column->varattno > 0 ? Above(column->varlevelsup) : nullptr;
    if (own == nullptr) return {};
    const RangeTblEntry& entry = *rt_fetch(column->varno, own->query->rtable);
    if (entry.rtekind == RTE_JOIN) return KeyOf(JoinedValue(*column, entry));
    if (static_cast<size_t>(column->varattno) > own->keys[column->varno].size()) return {};
    HistorianKey key = own->keys[column->varno][column->varattno - 1];
    key.nullable |= bms_is_member(column->varno, own->nullable);
    return key;
  }

  // As FULL JOIN ... USING (historian) makes it.
  HistorianKey KeyOfEither(const List* values) {
    HistorianKey either = KeyOf(As(linitial(values)));
    for (Node* value : Each<Node>(values)) {
      const HistorianKey key = KeyOf(value);
      if (!key.IsValid() || key.origin->Root() != either.origin->Root()) return {};
      either.nullable &= key.nullable;
    }
    return either;
  }

  bool HasKey(const List* clauses, RuleOrigin* origin) {
    for (SortGroupClause* clause : Each<SortGroupClause>(clauses)) {
      const HistorianKey key = KeyOf(get_sortgroupclause_expr(clause, query->targetList));
      if (key.IsSure() && key.origin->Root() == origin) return true;
    }
    return false;
  }

  Query* query;
  RuleLevel* outer;
  Index depth;
  std::span<std::span<HistorianKey>> keys;  // By place in the range table, and by column.
  Bitmapset* nullable = nullptr;            // The places that the joins so far may have filled with nulls.
};

namespace {

OpExpr* AsEquality(Node* condition) {
  auto* const test = As<OpExpr>(condition);
  return IsA(condition, OpExpr) && test->opno == TextEqualOperator && EqualsByBytes(test->inputcollid)
             ? test
             : nullptr;
}

bool NamesHistorian(Node* test) { return contain_vars_of_level(test, 0); }

// `value` as the hub can work it out for a historian, or null. `is_historian` tells which columns stand for
// that. They become `historian`, or nulls if that is null.
template <typename Test>
Node* ForHistorian(Node* value, Index depth, const Test& is_historian, bool as_null = false) {
  const auto needs_row = [&](Node* node, Index inner) {
    if (IsA(node, Var)) {
      Var column = *As<Var>(node);
      column.varlevelsup -= inner;
      return As<Var>(node)->varlevelsup >= inner && column.varlevelsup <= depth && !is_historian(As(&column));
    }
    if (IsA(node, SubLink)) return inner == 0 && ReadsPlants(node) && HubValue(node, depth) == nullptr;
    return IsA(node, RangeTblEntry) && As<RangeTblEntry>(node)->rtekind == RTE_CTE &&
           As<RangeTblEntry>(node)->ctelevelsup >= inner && depth > 0;
  };
  if (Contains(value, needs_row)) return nullptr;
  const auto map = [&](Node* node, Index inner, bool nulls, const auto& self) -> Node* {
    if (!IsA(node, Var))
      return MapChildren(
          node, [&](Node* child) { return self(child, inner + (IsA(node, Query) ? 1 : 0), nulls, self); });
    Var* const column = Copy(As<Var>(node));
    if (column->varlevelsup > inner + depth) {
      column->varlevelsup -= depth;
    } else if (column->varlevelsup >= inner) {
      if (nulls) return As(makeNullConst(column->vartype, column->vartypmod, column->varcollid));
      if (column->vartype == TEXTOID) return As(HistorianOfPart(inner));
      return As(makeRelabelType(As<Expr>(HistorianOfPart(inner)), column->vartype, column->vartypmod,
                                column->varcollid, COERCE_IMPLICIT_CAST));
    }
    return As(column);
  };
  Node* const without = map(value, 0, true, map);
  if (HubValue(without) == nullptr || ArgumentsGivenBy(value) != NIL) return nullptr;
  return as_null ? without : map(value, 0, false, map);
}

class Rule {
 public:
  explicit Rule(List*& estimates) : estimates_(estimates) {}

  const Verdict* Apply(Query* query) {
    RuleLevel& level = *(found_->top = New<RuleLevel>(query, nullptr));
    RuleRows rows;
    if (!Source(level, rows)) return nullptr;
    Release(rows);
    if (!rows.of_plant || !AdmitsStages(level)) return nullptr;
    const RuleOrigin* const home = As<RuleOrigin>(linitial(origins_))->Root();
    for (RuleOrigin* origin : Each<RuleOrigin>(origins_)) {
      if (origin->Root() != home) return nullptr;
    }
    if (Node* name = home->name) {
      found_->is_pinned = true;
      rows.tests = lcons(make_opclause(TextEqualOperator, BOOLOID, false, As<Expr>(HistorianOfPart()),
                                       As<Expr>(name), InvalidOid, DEFAULT_COLLATION_OID),
                         rows.tests);
    }
    // A query may keep a historian from being asked for a table that it lacks, or that the reader may not
    // read.
    for (Node* test : Each<Node>(side_tests_)) {
      if (NamesHistorian(test) && !list_member(rows.tests, test)) return nullptr;
    }
    if (may_skip_missing_ && !NamesHistorian(As(rows.tests))) return nullptr;
    found_->tests = list_concat_unique(NIL, rows.tests);
    for (LocalRows* local : Each<LocalRows>(found_->local_rows)) {
      local->needed = list_member_ptr(rows.needed, local);
      if (!AreFew(*local)) return nullptr;
    }
    return found_;
  }

 private:
  struct Estimate {
    const RangeTblEntry* entry;
    bool few;
  };

  bool AreFew(const LocalRows& local) {
    const RangeTblEntry* const entry = rt_fetch(local.place, local.level->rtable);
    for (const Estimate* known : Each<Estimate>(estimates_)) {
      if (known->entry == entry) return known->few;
    }
    estimates_ = lappend(estimates_, New<Estimate>(Estimate{entry, local.AreFew()}));
    return As<Estimate>(llast(estimates_))->few;
  }

  // Local rows that have no key by now get none.
  static void Release(RuleRows& rows) {
    for (RuleOrigin* origin : Each<RuleOrigin>(list_copy(rows.loose))) {
      if (!HistorianKey{origin}.IsUndecided()) continue;
      origin->local->key = LocalRows::kNoKey;
      rows.loose = list_delete_ptr(rows.loose, origin);
    }
  }

  // For rows whose absence need not leave the part without rows.
  void SetAside(RuleRows& rows) {
    side_tests_ = list_concat(side_tests_, std::exchange(rows.tests, NIL));
    rows.needed = NIL;
    rows.of_plant = false;
  }

  // Only a loose origin is tied. So a condition never ties two origins whose rows it does not filter.
  void Tie(HistorianKey one, HistorianKey other, List*& loose) {
    if (one.origin == nullptr || other.origin == nullptr) return;
    if (other.IsUndecided()) std::swap(one, other);
    const bool decides = one.IsUndecided() && other.origin->name == nullptr;
    if (!other.IsValid() || !(one.IsValid() || decides)) return;
    RuleOrigin* from = one.origin->Root();
    RuleOrigin* to = other.origin->Root();
    if (!list_member_ptr(loose, from)) std::swap(from, to);
    if (from == to || !list_member_ptr(loose, from)) return;
    from->parent = to;
    loose = list_delete_ptr(loose, from);
    if (!decides) return;
    one.origin->local->key = one.column;
    origins_ = lappend(origins_, one.origin);
  }

  HistorianKey PinOf(Node* value, const RuleLevel& level) {
    Node* const name = HubValue(value, level.depth);
    if (name == nullptr) return {};
    for (RuleOrigin* pin : Each<RuleOrigin>(pins_)) {
      if (equal(pin->name, name)) return {pin};
    }
    pins_ = lappend(pins_, New<RuleOrigin>(RuleOrigin{.name = name}));
    return {As<RuleOrigin>(llast(pins_))};
  }

  // Ties come before pins, so that a subquery which has both stays with the query around it.
  void TieBy(const List* conditions, RuleLevel& level, List*& loose) {
    for (const bool pins : {false, true}) {
      for (Node* condition : Each<Node>(conditions)) {
        const OpExpr* const test = AsEquality(condition);
        for (int side = 0; test != nullptr && side < 2; ++side) {
          const HistorianKey key = level.KeyOf(As(list_nth(test->args, side)));
          Node* const other = As(list_nth(test->args, 1 - side));
          if (key.origin != nullptr) Tie(key, pins ? PinOf(other, level) : level.KeyOf(other), loose);
        }
      }
    }
  }

  static Node* ExactTest(Node* condition, RuleLevel& level) {
    return ForHistorian(condition, level.depth, [&](Node* column) { return level.KeyOf(column).IsSure(); });
  }

  // A test that `condition` implies, or null.
  static Node* ImpliedTest(Node* condition, RuleLevel& level) {
    if (Node* exact = ExactTest(condition, level)) return exact;
    Node* sole = nullptr;
    const auto is_sole_key = [&](Node* column) {
      if (sole == nullptr) sole = Copy(column);
      return level.KeyOf(column).IsValid() && equal(sole, column);
    };
    if (Node* test = ForHistorian(condition, level.depth, is_sole_key))
      return As(make_orclause(ListOf({test, ForHistorian(condition, level.depth, is_sole_key, true)})));
    if (!is_andclause(condition) && !is_orclause(condition)) return nullptr;
    List* tests = NIL;
    for (Node* part : Each<Node>(As<BoolExpr>(condition)->args)) {
      if (Node* test = ImpliedTest(part, level)) {
        tests = lappend(tests, test);
      } else if (is_orclause(condition)) {
        return nullptr;
      }
    }
    return is_orclause(condition) ? As(make_orclause(tests)) : AllOf(tests);
  }

  // The local rows that are all that `condition` uses, if it filters them, or null.
  LocalRows* OwnerOf(Node* condition, const RuleLevel& level, const RuleRows& filtered) const {
    int place = 0;
    const bool uses_more = found_->local_rows == NIL || Contains(condition, [&](Node* node, Index /*depth*/) {
                             if (!IsA(node, Var)) return IsA(node, SubLink);
                             if (place == 0) place = As<Var>(node)->varno;
                             return As<Var>(node)->varlevelsup > 0 || As<Var>(node)->varno != place;
                           });
    if (uses_more || place == 0 || ContainsStub(condition) || contain_volatile_functions(condition))
      return nullptr;
    LocalRows* const local = found_->LocalRowsIn(*rt_fetch(place, level.query->rtable));
    return list_member_ptr(filtered.needed, local) ? local : nullptr;
  }

  // A null equals nothing, so a local row that has one there gives no reason to ask its historian.
  void LeaveOutNulls(Node* condition, const RuleLevel& level, const RuleRows& filtered) const {
    if (!IsA(condition, OpExpr) || !op_strict(As<OpExpr>(condition)->opno)) return;
    for (Node* side : Each<Node>(As<OpExpr>(condition)->args)) {
      while (IsA(side, RelabelType)) side = As(As<RelabelType>(side)->arg);
      LocalRows* const local = IsA(side, Var) ? OwnerOf(side, level, filtered) : nullptr;
      if (local == nullptr) continue;
      auto* const test = makeNode(NullTest);
      test->arg = As<Expr>(side);
      test->nulltesttype = IS_NOT_NULL;
      local->conditions = list_append_unique(local->conditions, test);
    }
  }

  // For conditions that each of `rows` passes.
  bool Filter(Node* clause, RuleLevel& level, RuleRows& rows) {
    const List* const conditions = Conjuncts(clause);
    TieBy(conditions, level, rows.loose);
    for (Node* condition : Each<Node>(conditions)) {
      const OpExpr* const equality = AsEquality(condition);
      bool applied = equality != nullptr && level.KeyOf(As(linitial(equality->args))).IsSure() &&
                     level.KeyOf(As(lsecond(equality->args))).IsSure();
      if (LocalRows* local = applied ? nullptr : OwnerOf(condition, level, rows)) {
        local->conditions = list_append_unique_ptr(local->conditions, condition);
        applied = true;
      } else if (Node* test = applied ? nullptr : ExactTest(condition, level)) {
        rows.tests = lappend(rows.tests, test);
        applied = NamesHistorian(test) || clause == found_->top->query->jointree->quals;
      } else if (!applied && (test = ImpliedTest(condition, level)) != nullptr) {
        rows.tests = lappend(rows.tests, test);
      }
      if (applied) {
        found_->applied = lappend(found_->applied, condition);
        continue;
      }
      LeaveOutNulls(condition, level, rows);
      if (!Admits(condition, level, &rows)) return false;
    }
    return true;
  }

  static void MakeNullable(Node* item, RuleLevel& level) {
    if (IsA(item, RangeTblRef)) {
      level.nullable = bms_add_member(level.nullable, As<RangeTblRef>(item)->rtindex);
    } else {
      for (Node* side : {As<JoinExpr>(item)->larg, As<JoinExpr>(item)->rarg}) MakeNullable(side, level);
    }
  }

  // Both sides must be loose, or the unmatched rows of one would come from every historian.
  bool FullJoin(const JoinExpr& join, RuleLevel& level, RuleRows& left, RuleRows& right) {
    for (Node* side : {join.larg, join.rarg}) MakeNullable(side, level);
    Release(left);
    Release(right);
    if (list_length(left.loose) != 1 || list_length(right.loose) != 1) return false;
    auto* const other = As<RuleOrigin>(linitial(right.loose));
    TieBy(Conjuncts(join.quals), level, right.loose);
    const bool of_plant = left.of_plant && right.of_plant;
    SetAside(left);
    SetAside(right);
    left.of_plant = of_plant;
    return other->Root() == linitial(left.loose) && Admits(join.quals, level);
  }

  bool OuterJoin(const JoinExpr& join, Node* nullable_item, RuleLevel& level, RuleRows& nullable) {
    const bool admitted = Filter(join.quals, level, nullable);
    Release(nullable);
    SetAside(nullable);
    MakeNullable(nullable_item, level);
    return admitted && nullable.loose == NIL;
  }

  bool Join(const JoinExpr& join, RuleLevel& level, RuleRows& rows) {
    RuleRows left;
    RuleRows right;
    if (!From(join.larg, level, left) || !From(join.rarg, level, right)) return false;
    found_->pairs_rows = true;
    bool passes = false;
    if (join.jointype == JOIN_INNER) {
      left.Add(std::exchange(right, {}));
      passes = Filter(join.quals, level, left);
    } else if (join.jointype == JOIN_LEFT) {
      passes = OuterJoin(join, join.rarg, level, right);
    } else if (join.jointype == JOIN_RIGHT) {
      passes = OuterJoin(join, join.larg, level, left);
    } else if (join.jointype == JOIN_FULL) {
      passes = FullJoin(join, level, left, right);
    }
    rows.Add(left);
    rows.Add(right);
    return passes;
  }

  // A CTE may be used again with other ties, so local rows in one get no key.
  void AddLocalRows(RangeTblEntry& entry, int place, RuleLevel& level, RuleRows& rows) {
    LocalRows* local = found_->LocalRowsIn(entry);
    if (local == nullptr)
      found_->local_rows = lappend(found_->local_rows, local = New<LocalRows>(LocalRows{level.query, place}));
    rows.needed = lappend(rows.needed, local);
    if (open_ctes_ > 0) {
      local->key = LocalRows::kNoKey;
      return;
    }
    auto* const origin = New<RuleOrigin>(RuleOrigin{.local = local});
    rows.loose = lappend(rows.loose, origin);
    level.keys[place] = NewArray<HistorianKey>(list_length(entry.eref->colnames));
    AttrNumber column = 0;
    for (HistorianKey& key : level.keys[place]) key = {.origin = origin, .column = ++column};
  }

  bool From(Node* item, RuleLevel& level, RuleRows& rows) {
    check_stack_depth();
    if (IsA(item, JoinExpr)) return Join(*As<JoinExpr>(item), level, rows);
    if (++entries_ > kMostEntries) return false;
    const int place = As<RangeTblRef>(item)->rtindex;
    RangeTblEntry& entry = *rt_fetch(place, level.query->rtable);
    if (IsPlantTable(entry)) {
      origins_ = lappend(origins_, New<RuleOrigin>());
      level.keys[place] = NewArray<HistorianKey>(kHistorianColumn);
      level.keys[place].back().origin = As<RuleOrigin>(llast(origins_));
      rows.Add({.loose = lappend(NIL, llast(origins_)), .of_plant = true});
      found_->tables = list_append_unique_oid(found_->tables, entry.relid);
      may_skip_missing_ |=
          open_loops_ > 0 && ListOption(GetForeignTable(entry.relid)->options, "missing_at") != NIL;
      return true;
    }
    if (LocalRows::AreIn(entry)) return AddLocalRows(entry, place, level, rows), true;
    // A mirror would not keep the query's conditions from the rows that a barrier hides.
    if (entry.security_barrier) return false;
    if (entry.rtekind == RTE_SUBQUERY) {
      return entry.lateral ? SubqueryOfEachRow(entry.subquery, level, rows, level.keys[place])
                           : Subquery(entry.subquery, level, rows, level.keys[place]);
    }
    RuleLevel* const owner = entry.rtekind == RTE_CTE ? level.Above(entry.ctelevelsup) : nullptr;
    if (owner == nullptr || CteOf(entry, *owner->query)->cterecursive) return false;
    ++open_ctes_;
    const bool passes =
        Subquery(As<Query>(CteOf(entry, *owner->query)->ctequery), *owner, rows, level.keys[place]);
    --open_ctes_;
    return passes;
  }

  // For FROM and WHERE.
  bool Source(RuleLevel& level, RuleRows& rows) {
    const Query& query = *level.query;
    if (query.commandType != CMD_SELECT || query.setOperations != nullptr || query.rowMarks != NIL ||
        query.hasModifyingCTE || query.groupingSets != NIL || HasNoRows(query))
      return false;
    found_->pairs_rows |= list_length(query.jointree->fromlist) > 1;
    for (Node* item : Each<Node>(query.jointree->fromlist)) {
      if (!From(item, level, rows)) return false;
    }
    if (!Filter(query.jointree->quals, level, rows)) return false;
    if (list_length(rows.loose) > 1) Release(rows);
    return list_length(rows.loose) <= 1;
  }

  bool AdmitsStages(RuleLevel& level) {
    const Query& query = *level.query;
    for (Node* part : {As(query.targetList), query.havingQual, query.limitCount, query.limitOffset}) {
      if (!Admits(part, level)) return false;
    }
    for (const WindowClause* window : Each<WindowClause>(query.windowClause)) {
      if (!Admits(window->startOffset, level) || !Admits(window->endOffset, level)) return false;
    }
    return true;
  }

  // Each row comes from one arm, so the arms' origins can stand for each other.
  bool UnionAll(RuleLevel& level, RuleRows& into, std::span<HistorianKey>& keys) {
    const Query& query = *level.query;
    if (!IsUnionAll(query) || query.sortClause != NIL || query.limitCount != nullptr ||
        query.limitOffset != nullptr)
      return false;
    RuleRows all;
    bool first = true;
    for (RangeTblEntry* arm : Each<RangeTblEntry>(query.rtable)) {
      if (arm->rtekind != RTE_SUBQUERY) continue;
      RuleRows rows;
      std::span<HistorianKey> own;
      if (!Subquery(arm->subquery, level, rows, own)) return false;
      Release(rows);
      if (std::exchange(first, false)) {
        all = {.loose = rows.loose, .tests = list_copy(rows.tests), .of_plant = true};
        keys = own;
      } else if (list_length(rows.loose) != list_length(all.loose)) {
        return false;
      } else if (rows.loose != NIL) {
        As<RuleOrigin>(linitial(rows.loose))->parent = As<RuleOrigin>(linitial(all.loose));
      }
      for (size_t i = 0; i < keys.size(); ++i) {
        const bool same = i < own.size() && keys[i].IsValid() && own[i].IsValid() &&
                          own[i].origin->Root() == keys[i].origin->Root();
        keys[i] = same ? HistorianKey{keys[i].origin, keys[i].nullable || own[i].nullable, keys[i].column}
                       : HistorianKey{};
      }
      all.tests = list_intersection(all.tests, rows.tests);
      all.of_plant &= rows.of_plant;
      SetAside(rows);
    }
    into.Add(all);
    return true;
  }

  bool Subquery(Query* query, RuleLevel& outer, RuleRows& into, std::span<HistorianKey>& keys) {
    RuleLevel& level = *New<RuleLevel>(query, &outer);
    if (query->setOperations != nullptr) return UnionAll(level, into, keys);
    RuleRows rows;
    if (!Source(level, rows) || query->hasTargetSRFs || query->constraintDeps != NIL) return false;
    const bool limited = query->limitCount != nullptr || query->limitOffset != nullptr;
    if (IsGrouped(*query) || query->windowClause != NIL || query->distinctClause != NIL || limited ||
        query->sortClause != NIL)
      Release(rows);
    if (!AdmitsStages(level)) return false;
    if (rows.loose != NIL) {
      auto* const origin = As<RuleOrigin>(linitial(rows.loose));
      for (const WindowClause* window : Each<WindowClause>(query->windowClause)) {
        if (!level.HasKey(window->partitionClause, origin)) return false;
      }
      // The order of a subquery's rows shows in the query around it.
      if ((IsGrouped(*query) && !level.HasKey(query->groupClause, origin)) ||
          (query->distinctClause != NIL && !level.HasKey(query->distinctClause, origin)) ||
          CutsRows(*query) || (query->sortClause != NIL && !query->hasDistinctOn))
        return false;
      found_->sorts_fleet |= query->sortClause != NIL;
    }
    found_->has_order |= query->sortClause != NIL;
    if (IsGrouped(*query) && query->groupClause == NIL) SetAside(rows);
    keys = NewArray<HistorianKey>(list_length(query->targetList));
    for (TargetEntry* target : Each<TargetEntry>(query->targetList))
      keys[target->resno - 1] = level.KeyOf(As(target->expr));
    into.Add(rows);
    return true;
  }

  // The hub would ask for its tables only at the historians whose rows reach it.
  bool SubqueryOfEachRow(Query* query, RuleLevel& outer, RuleRows& into, std::span<HistorianKey>& keys) {
    ++open_loops_;
    const bool passes = Subquery(query, outer, into, keys);
    --open_loops_;
    return passes;
  }

  // OFFSET 0 does not.
  static bool CutsRows(const Query& query) {
    const auto* const offset = As<Const>(query.limitOffset);
    return query.limitCount != nullptr ||
           (offset != nullptr &&
            !(IsA(offset, Const) && (offset->constisnull || DatumGetInt64(offset->constvalue) == 0)));
  }

  // `filtered` is set if the link is a condition that those rows pass. Otherwise it may be negated, and then
  // a null in (historian, tag) IN (SELECT historian, id ...) would count.
  bool AdmitsLink(const SubLink& link, RuleLevel& level, RuleRows* filtered) {
    RuleRows rows;
    std::span<HistorianKey> keys;
    if (!SubqueryOfEachRow(As<Query>(link.subselect), level, rows, keys)) return false;
    found_->pairs_rows = true;
    if (link.subLinkType != ANY_SUBLINK && link.subLinkType != EXISTS_SUBLINK) filtered = nullptr;
    for (Node* condition : Each<Node>(link.subLinkType == ANY_SUBLINK ? Conjuncts(link.testexpr) : NIL)) {
      const OpExpr* const test = AsEquality(condition);
      const auto* const column =
          As<Param>(test == nullptr ? nullptr : strip_implicit_coercions(As(lsecond(test->args))));
      if (column == nullptr || !IsA(column, Param) || column->paramkind != PARAM_SUBLINK ||
          (column->paramtype != TEXTOID && column->paramtype != VARCHAROID))
        continue;
      const HistorianKey sought = level.KeyOf(As(linitial(test->args)));
      const HistorianKey found = keys[column->paramid - 1];
      if (filtered != nullptr || (sought.IsSure() && found.IsSure() && rows.of_plant))
        Tie(found, sought, rows.loose);
    }
    Release(rows);
    filtered != nullptr ? filtered->Add(rows) : SetAside(rows);
    return rows.loose == NIL && Admits(link.testexpr, level);
  }

  bool Admits(Node* value, RuleLevel& level, RuleRows* filtered = nullptr) {
    if (value == nullptr) return true;
    if (IsA(value, SubLink))
      return HubValue(value, level.depth) != nullptr || AdmitsLink(*As<SubLink>(value), level, filtered);
    if (IsA(value, Var) && level.KeyOf(value).IsSure())
      found_->historians = lappend(found_->historians, value);
    bool admitted = true;
    VisitChildren(value, [&](Node* child) { admitted = admitted && Admits(child, level); });
    return admitted;
  }

  List*& estimates_;
  Verdict* found_ = New<Verdict>();
  List* origins_ = NIL;  // Those of the plants' tables, and of local rows that have a key.
  List* pins_ = NIL;
  List* side_tests_ = NIL;
  int entries_ = 0;
  int open_ctes_ = 0;
  int open_loops_ = 0;
  bool may_skip_missing_ = false;  // A subquery of each row reads a table that some plant lacks.
};

}  // namespace

bool Verdict::IsHistorian(Node* value) const { return top->KeyOf(value).IsSure(); }

bool Verdict::IsFixed(Node* value) const {
  return ForHistorian(value, 0, [&](Node* column) { return IsHistorian(column); }) != nullptr;
}

LocalRows* Verdict::LocalRowsIn(const RangeTblEntry& entry) const {
  for (LocalRows* local : Each<LocalRows>(local_rows)) {
    if (rt_fetch(local->place, local->level->rtable) == &entry) return local;
  }
  return nullptr;
}

const Verdict* ApplyRule(Query* query, List*& estimates) { return Rule(estimates).Apply(query); }

Var* HistorianOfPart(Index levels_up) {
  return makeVar(1, kHistorianColumn, TEXTOID, -1, DEFAULT_COLLATION_OID, levels_up);
}

}  // namespace pgdiode::hub
