#include "hub/fdw/ties.h"

#include <optional>
#include <utility>

#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/historians.h"
#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/tied_origins.h"

extern "C" {
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parse_coerce.h>
#include <parser/parsetree.h>
}

namespace pgdiode::hub {
namespace {

// The origins that a value is made from, those whose column `historian` is part of it, and the local columns.
struct Provenance {
  void Add(const Provenance& more) {
    origins = bms_union(origins, more.origins);
    historians = bms_union(historians, more.historians);
    locals = bms_union(locals, more.locals);
    varies |= more.varies;
  }
  Bitmapset* sources() const { return bms_union(origins, locals); }

  Bitmapset* origins = nullptr;
  Bitmapset* historians = nullptr;
  Bitmapset* locals = nullptr;
  // In some rows it is made from only some of those, as COALESCE($1, t.historian) is. So it ties nothing.
  bool varies = false;
};

// What an item of FROM, or a subquery, yields.
struct OriginRows {
  Provenance Column(int number) const {
    if (number > 0 && static_cast<size_t>(number) <= columns.size()) return columns[number - 1];
    Provenance all;
    for (const Provenance& column : columns) all.Add(column);
    return all;
  }

  Bitmapset* origins = nullptr;
  std::span<Provenance> columns;
};

struct TieLevel {
  TieLevel& Above(Index levels) { return levels == 0 ? *this : outer->Above(levels - 1); }

  QueryScope scope;
  TieLevel* outer;
  std::span<OriginRows> entries;       // By their place in the range table, from 1.
  Bitmapset* origins = nullptr;        // Those of its FROM.
  Bitmapset* outer_origins = nullptr;  // Those of outer levels whose values it uses.
  const OriginRows* tested = nullptr;  // The subquery whose test is being read.
};

// How many of the historians that this reader may ask can give rows of the table, or of any if that is
// InvalidOid.
int HistoriansWith(Oid table) {
  const List* const options = OidIsValid(table) ? GetForeignTable(table)->options : NIL;
  const List* const without =
      list_concat(ListOption(options, "absent_at"), ListOption(options, "missing_at"));
  int count = 0;
  for (const Historian* historian : Historians())
    count += historian->login.role != nullptr && !IsOneOf(historian->name, without) ? 1 : 0;
  return count;
}

// Unlike a key, a time means the same at every historian.
bool IsTime(const void* value) {
  return TypeCategory(exprType(static_cast<const Node*>(value))) == TYPCATEGORY_DATETIME;
}

// Whether `value` has an aggregate that may keep each row's value, as array_agg() does, and is no total.
// Percentiles are totals, though they may come as an array.
bool CollectsRows(Node* value) {
  return Contains(value, [](Node* node, Index /*depth*/) {
    if (!IsA(node, Aggref) || As<Aggref>(node)->aggdirectargs != NIL ||
        FunctionUse::Of(node).IsNamed({"min", "max", "mode"}))
      return false;
    const TYPCATEGORY kind = TypeCategory(exprType(node));
    return kind != TYPCATEGORY_NUMERIC && kind != TYPCATEGORY_DATETIME && kind != TYPCATEGORY_TIMESPAN &&
           kind != TYPCATEGORY_BOOLEAN;
  });
}

// Whether no row can pass the condition, or its negation, whatever the parameters are.
bool NeverHolds(Node* condition, bool negated) {
  const auto varies = [](Node* node, Index /*depth*/) {
    return IsA(node, Var) || IsA(node, Param) || IsA(node, SubLink) || IsA(node, Aggref);
  };
  if (Contains(condition, varies)) return false;
  const auto* const value = As<Const>(eval_const_expressions(nullptr, condition));
  return IsA(value, Const) && (value->constisnull || DatumGetBool(value->constvalue) == negated);
}

class TieFinder {
 public:
  explicit TieFinder(Query* query) : origins_(lappend(NIL, New<Origin>())) {
    RowsOf({query, nullptr}, nullptr);
  }

  const Meeting* FirstUntied() const {
    for (const MetOrigins* met : Each<MetOrigins>(meetings_)) {
      if (!met->by_key && ties_.IsPicked(met->one) && ties_.IsPicked(met->other)) continue;
      if (!ties_.AreTied(met->one, met->other)) return &met->names;
    }
    return nullptr;
  }

 private:
  static constexpr int kChosen = TiedOrigins::kChosen;

  // A column of local rows is one too, so that it can pass a tie on. It meets nothing.
  struct Origin {
    const char* name = "";
    bool merged = false;  // Its rows are groups that span historians.
  };
  struct MetOrigins {
    int one;
    int other;
    bool by_key;  // The query requires values of theirs to be equal, and those are not times.
    Meeting names;
  };
  struct KnownCte {
    const CommonTableExpr* cte;
    OriginRows rows;
  };
  // Where a condition stands in the one that is being read.
  struct Position {
    bool negated = false;
    bool in_arm = false;
  };

  int NewOrigin(bool listed = false) {
    origins_ = lappend(origins_, New<Origin>());
    return ties_.Add(listed);
  }
  Origin& At(int origin) const { return *As<Origin>(list_nth(origins_, origin)); }
  Bitmapset* NewLocalColumn() { return bms_make_singleton(NewOrigin(/*listed=*/true)); }

  // Returns `read()`, whose conditions remove no row of the origins that there are so far.
  template <typename Read>
  auto KeepingRows(const Read& read) {
    const int outer = std::exchange(first_filtered_, ties_.count());
    const auto result = read();
    first_filtered_ = outer;
    return result;
  }

  // Whether any of them can give the rows of several historians, one by one.
  bool AnyIsFree(const Bitmapset* origins) const {
    bool free = false;
    ForEachMember(origins, [&](int origin) { free |= !ties_.IsChosen(origin) && !At(origin).merged; });
    return free;
  }

  // Two sets of totals for the whole fleet have no historians to mix.
  void Meet(const Bitmapset* some, const Bitmapset* others, bool by_key = false) {
    ForEachMember(some, [&](int one) {
      ForEachMember(others, [&](int other) {
        if (ties_.Root(one) == ties_.Root(other) || (At(one).merged && At(other).merged)) return;
        meetings_ = lappend(meetings_,
                            New<MetOrigins>(MetOrigins{one, other, by_key, {At(one).name, At(other).name}}));
      });
    });
  }

  Provenance OfVar(const Var& var, TieLevel& level) {
    TieLevel& own = level.Above(var.varlevelsup);
    const RangeTblEntry& entry = *rt_fetch(var.varno, own.scope.query->rtable);
    List* aliased = entry.joinaliasvars;
#if PG_VERSION_NUM >= 180000
    if (entry.rtekind == RTE_GROUP) aliased = entry.groupexprs;
#endif
    const Provenance value =
        aliased == NIL ? own.entries[var.varno].Column(var.varattno)
                       : Of(As(var.varattno > 0 ? list_nth(aliased, var.varattno - 1) : aliased), own);
    for (TieLevel* inner = &level; inner != &own; inner = inner->outer)
      inner->outer_origins = bms_union(inner->outer_origins, value.origins);
    return value;
  }

  Provenance OfSubLink(const SubLink& link, TieLevel& level) {
    const OriginRows rows = RowsOf({As<Query>(link.subselect), &level.scope}, &level);
    if (link.subLinkType == EXISTS_SUBLINK || IsTime(&link)) return {};
    if (link.testexpr == nullptr) {
      Provenance value = rows.Column(0);
      if (link.subLinkType == EXPR_SUBLINK) value.locals = nullptr;  // It is one value, as a constant is.
      return value;
    }
    const OriginRows* const outer = std::exchange(level.tested, &rows);
    ReadCondition(link.testexpr, level);
    level.tested = outer;
    return {};
  }

  // The truth of a test says nothing of its historians.
  Provenance Of(Node* node, TieLevel& level) {
    if (node == nullptr) return {};
    Provenance value = OfParts(node, level);
    if ((MakesValue(node) && exprType(node) == BOOLOID) || IsA(node, NullTest) || IsA(node, DistinctExpr) ||
        IsA(node, RowCompareExpr))
      value.historians = nullptr;
    return value;
  }

  // For a value that is one of `values`, chosen by `tests`. With `falls_back`, a later one counts only for a
  // null, as the columns of an outer join are.
  Provenance OfChoice(const List* values, const List* tests, bool falls_back, TieLevel& level) {
    Provenance all;
    for (Node* test : Each<Node>(tests)) all.Add(Of(test, level));
    Bitmapset* const tested = ties_.Roots(all.sources());
    std::optional<Bitmapset*> first;
    for (Node* value : Each<Node>(values)) {
      const Provenance one = Of(value, level);
      all.Add(one);
      // A constant that a historian's name has chosen stands for that name.
      Bitmapset* const roots = IsA(value, Const) ? tested : ties_.Roots(one.sources());
      if ((IsA(value, Const) && As<Const>(value)->constisnull) || (falls_back && first && roots == nullptr))
        continue;
      if (!first) first = roots;
      all.varies |= !bms_equal(*first, roots);
    }
    return all;
  }

  // The values that one operator or function takes meet there.
  Provenance OfParts(Node* node, TieLevel& level) {
    if (IsA(node, Var)) return OfVar(*As<Var>(node), level);
    if (IsA(node, SubLink)) return KeepingRows([&] { return OfSubLink(*As<SubLink>(node), level); });
    if (IsA(node, CoalesceExpr)) return OfChoice(As<CoalesceExpr>(node)->args, NIL, true, level);
    if (IsA(node, MinMaxExpr)) return OfChoice(As<MinMaxExpr>(node)->args, NIL, false, level);
    if (const auto* const choice = As<CaseExpr>(node); IsA(node, CaseExpr)) {
      List* values = lappend(NIL, choice->defresult);
      List* tests = lappend(NIL, choice->arg);
      for (const CaseWhen* branch : Each<CaseWhen>(choice->args)) {
        values = lappend(values, branch->result);
        tests = lappend(tests, branch->expr);
      }
      return OfChoice(values, tests, false, level);
    }
    if (IsA(node, Param) && As<Param>(node)->paramkind == PARAM_SUBLINK && level.tested != nullptr)
      return level.tested->Column(As<Param>(node)->paramid);
    Provenance all;
    const bool compares = IsA(node, OpExpr) || IsA(node, ScalarArrayOpExpr) || IsA(node, DistinctExpr);
    const auto add = [&](Node* child) {
      const Provenance part = Of(child, level);
      if (compares && level.origins != nullptr) Meet(all.origins, part.origins);
      all.Add(part);
    };
    if (IsA(node, ScalarArrayOpExpr)) {
      for (Node* side : Each<Node>(As<ScalarArrayOpExpr>(node)->args)) add(side);
    } else if (compares) {
      for (Node* side : Each<Node>(As<OpExpr>(node)->args)) add(side);
    } else {
      VisitChildren(node, add);
    }
    return all;
  }

  static bool IsEquality(Node* test) {
    return IsA(test, OpExpr) && IsOneOf(get_opname(As<OpExpr>(test)->opno), {"="});
  }

  static void AddLink(List*& links, const Provenance& compared, const Bitmapset* origins, bool pins) {
    if (origins != nullptr && !compared.varies) links = lappend(links, New<TieLink>(TieLink{origins, pins}));
  }

  void ReadEquality(const OpExpr& test, bool negated, TieLevel& level, List*& links) {
    const Provenance left = Of(As(linitial(test.args)), level);
    const Provenance right = Of(As(llast(test.args)), level);
    if (level.origins != nullptr) Meet(left.origins, right.origins, !negated && !IsTime(linitial(test.args)));
    Provenance all = left;
    all.Add(right);
    const auto named_by = [&](const Provenance& side) {
      if (side.historians != nullptr) return side.historians;
      return all.historians != nullptr ? side.sources() : side.locals;
    };
    const bool pins = !negated && (left.sources() == nullptr || right.sources() == nullptr);
    AddLink(links, all, bms_union(named_by(left), named_by(right)), pins);
  }

  // Only what every arm ties is tied.
  void ReadEither(const List* arms, Position position, TieLevel& level, List*& links) {
    List* possible = NIL;
    for (Node* arm : Each<Node>(arms)) {
      List* own = NIL;
      const int first = ties_.count();
      ReadLinks(arm, {position.negated, true}, level, own);
      if (ties_.count() > first) ties_.Apply(own, first);  // Its subqueries' rows count only where it holds.
      if (own != NIL || !NeverHolds(arm, position.negated)) possible = lappend(possible, own);
    }
    if (list_length(possible) == 1) {
      links = list_concat(links, As<List>(linitial(possible)));
    } else if (possible != NIL && !list_member_ptr(possible, NIL)) {
      links = lappend(links, New<TieLink>(TieLink{.arms = possible}));
    }
  }

  // Each branch holds only if its test does.
  void ReadCase(const CaseExpr& choice, Position position, TieLevel& level, List*& links) {
    List* arms = lappend(NIL, choice.defresult);
    Of(As(choice.arg), level);
    for (const CaseWhen* branch : Each<CaseWhen>(choice.args)) {
      if (position.negated || NeverHolds(As(branch->result), false)) {
        Of(As(branch->expr), level);
        arms = lappend(arms, branch->result);
      } else {
        arms = lappend(arms, make_andclause(ListOf({branch->expr, branch->result})));
      }
    }
    ReadEither(arms, position, level, links);
  }

  // Any other condition ties only the historians that it compares itself.
  void ReadLinks(Node* condition, Position position, TieLevel& level, List*& links) {
    check_stack_depth();
    const bool is_and = is_andclause(condition);
    if (is_and || is_orclause(condition)) {
      const List* const parts = As<BoolExpr>(condition)->args;
      if (is_and == position.negated) return ReadEither(parts, position, level, links);
      for (Node* part : Each<Node>(parts)) ReadLinks(part, position, level, links);
    } else if (is_notclause(condition)) {
      ReadLinks(As(get_notclausearg(condition)), {!position.negated, position.in_arm}, level, links);
    } else if (IsA(condition, BooleanTest) && As<BooleanTest>(condition)->booltesttype == IS_TRUE &&
               !position.negated) {
      ReadLinks(As(As<BooleanTest>(condition)->arg), position, level, links);
    } else if (IsA(condition, CaseExpr)) {
      ReadCase(*As<CaseExpr>(condition), position, level, links);
    } else if (IsEquality(condition)) {
      ReadEquality(*As<OpExpr>(condition), position.negated, level, links);
    } else if (const auto* const link = As<SubLink>(condition);
               IsA(condition, SubLink) && !position.negated && !position.in_arm &&
               (link->subLinkType == EXISTS_SUBLINK || link->subLinkType == ANY_SUBLINK)) {
      OfSubLink(*link, level);
    } else {
      const Provenance all = OfParts(condition, level);
      const bool compares = all.historians != nullptr && !IsA(condition, ScalarArrayOpExpr);
      AddLink(links, all, bms_union(all.historians, compares ? all.locals : nullptr), false);
    }
  }

  void ReadCondition(Node* condition, TieLevel& level) {
    if (condition == nullptr) return;
    List* links = NIL;
    ReadLinks(condition, {}, level, links);
    ties_.Apply(links, first_filtered_);
  }

  // New origins for another use of the same rows. One stands for all the plants' origins of `like`.
  OriginRows OneOriginFor(const OriginRows& like) {
    OriginRows rows{nullptr, NewArray<Provenance>(like.columns.size())};
    if (like.origins != nullptr) {
      bool chosen = true;
      bool listed = true;
      Origin all{.merged = true};
      ForEachMember(like.origins, [&](int each) {
        chosen &= ties_.IsChosen(each);
        listed &= ties_.IsPicked(each);
        all = {At(each).name, all.merged && At(each).merged};
      });
      const int origin = NewOrigin(listed);
      At(origin) = all;
      rows.origins = bms_make_singleton(origin);
      if (chosen) ties_.Tie(rows.origins, kChosen);
    }
    for (size_t i = 0; i < rows.columns.size(); ++i) {
      const Provenance& old = like.columns[i];
      Provenance& column = rows.columns[i];
      column.varies = old.varies;
      if (old.origins == nullptr) {
        column.locals = NewLocalColumn();
        if (old.locals != nullptr) KeepTies(old.locals, like.origins, column.locals, rows);
      } else if (like.origins == nullptr) {
        column = old;  // It is an outer row's value, or has collected the rows that it is made from.
      } else {
        column.origins = rows.origins;
        if (old.historians != nullptr) column.historians = rows.origins;
      }
    }
    return rows;
  }

  // Ties the copy of some local columns as each of the originals is tied.
  void KeepTies(const Bitmapset* originals, const Bitmapset* origins, const Bitmapset* copy,
                const OriginRows& rows) {
    const Bitmapset* const roots = ties_.Roots(originals);
    if (bms_is_subset(roots, bms_make_singleton(kChosen))) ties_.Tie(copy, kChosen);
    if (bms_is_subset(roots, ties_.Roots(origins))) ties_.Tie(copy, bms_singleton_member(rows.origins));
  }

  OriginRows RowsOfTable(const RangeTblEntry& entry) {
    const OriginRows rows{bms_make_singleton(NewOrigin()),
                          NewArray<Provenance>(list_length(entry.eref->colnames))};
    for (Provenance& column : rows.columns) column.origins = rows.origins;
    rows.columns[kHistorianColumn - 1].historians = rows.origins;
    if (HistoriansWith(entry.relid) <= 1) ties_.Tie(rows.origins, kChosen);
    return rows;
  }

  OriginRows RowsOfEach(const RangeTblEntry& entry, TieLevel& level) {
    Of(As(entry.functions), level);  // Its argument may have a subquery.
    return RowsOfTable(entry);
  }

  // Each CTE is read once, since a chain of them could otherwise take exponential time.
  OriginRows RowsOfCte(const RangeTblEntry& entry, TieLevel& level) {
    TieLevel& owner = level.Above(entry.ctelevelsup);
    for (const CommonTableExpr* cte : Each<CommonTableExpr>(owner.scope.query->cteList)) {
      if (strcmp(cte->ctename, entry.ctename) != 0) continue;
      for (const KnownCte* known : Each<KnownCte>(ctes_)) {
        if (known->cte == cte) return OneOriginFor(known->rows);
      }
      auto* const known = New<KnownCte>(KnownCte{cte});
      ctes_ = lappend(ctes_, known);
      known->rows = RowsOf({As<Query>(cte->ctequery), &owner.scope}, &owner);
      return cte->cterefcount > 1 ? OneOriginFor(known->rows) : known->rows;
    }
    return {};
  }

  OriginRows RowsOfEntry(const RangeTblEntry& entry, TieLevel& level) {
    if (IsPlantTable(entry)) return RowsOfTable(entry);
    if (IsRowsOfEach(entry)) return RowsOfEach(entry, level);
    if (entry.rtekind == RTE_SUBQUERY) return RowsOf({entry.subquery, &level.scope}, &level);
    if (entry.rtekind == RTE_CTE) return RowsOfCte(entry, level);
    if (const QueryScope body = InlinedBody(entry, level.scope); body.query != nullptr)
      return RowsOf(body, &level);
    Provenance arguments;  // Any of its columns may have any of them.
    for (Node* part : {As(entry.functions), As(entry.tablefunc), As(entry.values_lists)})
      arguments.Add(Of(part, level));
    const OriginRows rows{nullptr, NewArray<Provenance>(list_length(entry.eref->colnames))};
    for (Provenance& column : rows.columns) {
      column = arguments;
      if (arguments.origins == nullptr) column.locals = NewLocalColumn();
    }
    return rows;
  }

  void ReadFrom(Node* item, TieLevel& level) {
    check_stack_depth();
    if (IsA(item, FromExpr)) {
      for (Node* each : Each<Node>(As<FromExpr>(item)->fromlist)) ReadFrom(each, level);
      return ReadCondition(As<FromExpr>(item)->quals, level);
    }
    if (const auto* const join = As<JoinExpr>(item); IsA(item, JoinExpr)) {
      const bool is_right = join->jointype == JOIN_RIGHT;
      ReadFrom(is_right ? join->rarg : join->larg, level);
      const auto read_rest = [&] {
        ReadFrom(is_right ? join->larg : join->rarg, level);
        ReadCondition(join->quals, level);
        return true;
      };
      is_right || join->jointype == JOIN_LEFT ? KeepingRows(read_rest) : read_rest();
      return;
    }
    const int place = As<RangeTblRef>(item)->rtindex;
    const RangeTblEntry& entry = *rt_fetch(place, level.scope.query->rtable);
    const OriginRows& rows = level.entries[place] = RowsOfEntry(entry, level);
    ForEachMember(rows.origins, [&](int origin) { At(origin).name = entry.eref->aliasname; });
    Meet(level.origins, rows.origins);
    level.origins = bms_union(level.origins, rows.origins);
  }

  // It grows with all that a further arm can change of what `rows` tie.
  int Variety(const OriginRows& rows) const {
    int count = (rows.origins != nullptr ? 1 : 0) + (AnyIsFree(rows.origins) ? 1 : 0);
    for (const Provenance& column : rows.columns) {
      for (const bool has : {column.origins != nullptr, column.historians != nullptr, column.varies})
        count += has ? 1 : 0;
    }
    return count;
  }

  // Each row comes from one arm, so one origin stands for those of all. A recursive arm reads the rows of the
  // arms before it, and then its own too, until they bring nothing new.
  OriginRows RowsOfSetOperation(TieLevel& level) {
    const Query& query = *level.scope.query;
    KnownCte* recursive = nullptr;
    for (KnownCte* known : Each<KnownCte>(ctes_)) {
      if (known->cte->cterecursive && As<Query>(known->cte->ctequery) == &query) recursive = known;
    }
    OriginRows all{nullptr, NewArray<Provenance>(list_length(query.targetList))};
    const auto has_constant = NewArray<bool>(all.columns.size());  // Beside the rows of any historian.
    int before = 0;
    do {
      before = Variety(all);
      for (const RangeTblEntry* arm : Each<RangeTblEntry>(query.rtable)) {
        if (arm->rtekind != RTE_SUBQUERY) continue;
        if (recursive != nullptr) recursive->rows = all;
        const OriginRows rows = RowsOf({arm->subquery, &level.scope}, &level);
        all.origins = bms_union(all.origins, rows.origins);
        for (size_t i = 0; i < all.columns.size(); ++i) {
          Provenance column = rows.Column(static_cast<int>(i) + 1);
          if (rows.origins == nullptr) column.locals = nullptr;  // They have no historian to be tied to.
          has_constant[i] |= column.sources() == nullptr && AnyIsFree(rows.origins);
          all.columns[i].Add(column);
          all.columns[i].varies |= has_constant[i] && all.columns[i].historians != nullptr;
        }
      }
    } while (recursive != nullptr && Variety(all) > before);
    return OneOriginFor(all);
  }

  // Groups that span historians are the fleet's own rows if they go by time alone, which is the same
  // everywhere.
  OriginRows AfterGrouping(const OriginRows& rows, const Query& query) {
    const bool groups = query.hasAggs || query.groupClause != NIL;
    if (!groups && (query.distinctClause == NIL || query.hasDistinctOn)) return rows;
    bool by_time = true;
    for (SortGroupClause* key : Each<SortGroupClause>(groups ? query.groupClause : query.distinctClause)) {
      const TargetEntry& target = *get_sortgroupclause_tle(key, query.targetList);
      if (rows.Column(target.resno).historians != nullptr) return rows;
      by_time &= IsTime(target.expr);
    }
    if (by_time) {
      const OriginRows totals{nullptr, NewArray<Provenance>(rows.columns.size())};
      for (TargetEntry* target : Each<TargetEntry>(query.targetList)) {
        if (CollectsRows(As(target->expr))) totals.columns[target->resno - 1] = rows.Column(target->resno);
      }
      return totals;
    }
    ForEachMember(rows.origins, [&](int origin) { At(origin).merged = groups; });
    return rows;
  }

  OriginRows RowsOf(const QueryScope& scope, TieLevel* outer) {
    check_stack_depth();
    const Query& query = *scope.query;
    TieLevel level{scope, outer, NewArray<OriginRows>(list_length(query.rtable) + 1)};
    // Each of these has rows even where a condition within it holds for none.
    if (query.setOperations != nullptr) return KeepingRows([&] { return RowsOfSetOperation(level); });
    if (query.hasAggs && query.groupClause == NIL) return KeepingRows([&] { return RowsOfSelect(level); });
    return RowsOfSelect(level);
  }

  OriginRows RowsOfSelect(TieLevel& level) {
    const Query& query = *level.scope.query;
    if (query.jointree == nullptr) return {};
    ReadFrom(As(query.jointree), level);
    ReadCondition(query.havingQual, level);
    const OriginRows rows{level.origins, NewArray<Provenance>(list_length(query.targetList))};
    int place = 0;
    for (TargetEntry* target : Each<TargetEntry>(query.targetList))
      rows.columns[place++] = Of(As(target->expr), level);
    Meet(level.outer_origins, level.origins);
    return AfterGrouping(rows, query);
  }

  TiedOrigins ties_;
  List* origins_;
  int first_filtered_ = 0;  // As TiedOrigins::Apply() takes it, for the conditions that are being read.
  List* meetings_ = NIL;
  List* ctes_ = NIL;
};

}  // namespace

const Meeting* FindUntiedMeeting(Query* query) { return TieFinder(query).FirstUntied(); }

void RequireTiedJoins(Query* query) {
  if (settings.allow_mixed_joins || HistoriansWith(InvalidOid) <= 1) return;
  const Meeting* const untied = FindUntiedMeeting(query);
  if (untied == nullptr) return;
  const char* const one = quote_identifier(untied->one);
  const char* const other = quote_identifier(untied->other);
  ereport(
      ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
      errmsg("the query would pair rows of %s with other historians' rows of %s", one, other),
      errdetail("On a hub, each table has the rows of all historians, and one key can mean something else "
                "at each."),
      errhint("Add the condition %s.historian = %s.historian. If you mean to mix historians, "
              "SET pgdiode.allow_mixed_joins = on.",
              one, other));
}

}  // namespace pgdiode::hub
