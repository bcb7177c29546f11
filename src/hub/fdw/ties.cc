#include "hub/fdw/ties.h"

#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/historians.h"
#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/settings.h"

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
  }

  Bitmapset* origins = nullptr;
  Bitmapset* historians = nullptr;
  Bitmapset* locals = nullptr;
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

template <typename Visit>
void ForEachMember(const Bitmapset* set, const Visit& visit) {
  for (int member = -1; (member = bms_next_member(set, member)) >= 0;) visit(member);
}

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

class TieFinder {
 public:
  explicit TieFinder(Query* query) {
    NewOrigin();  // kChosen
    RowsOf({query, nullptr}, nullptr);
  }

  const Meeting* FirstUntied() const {
    for (const MetOrigins* met : Each<MetOrigins>(meetings_)) {
      if (Root(met->one) == Root(met->other)) continue;
      if (met->by_key || !IsPicked(met->one) || !IsPicked(met->other)) return &met->names;
    }
    return nullptr;
  }

 private:
  static constexpr int kChosen = 0;

  // A column of local rows is one too, so that it can pass a tie on. It meets nothing.
  struct Origin {
    int parent;
    const char* name = "";
    bool listed = false;  // Of a root: a local column names the historians of those that it stands for.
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

  int NewOrigin() {
    origins_ = lappend(origins_, New<Origin>(Origin{list_length(origins_)}));
    return list_length(origins_) - 1;
  }
  Origin& At(int origin) const { return *As<Origin>(list_nth(origins_, origin)); }
  int Root(int origin) const {
    while (At(origin).parent != origin) origin = At(origin).parent;
    return origin;
  }
  void Tie(const Bitmapset* origins, int to) {
    ForEachMember(origins, [&](int origin) {
      At(Root(to)).listed |= At(Root(origin)).listed;
      At(Root(origin)).parent = Root(to);
    });
  }
  bool IsPicked(int origin) const { return Root(origin) == Root(kChosen) || At(Root(origin)).listed; }
  Bitmapset* NewLocalColumn() {
    const int column = NewOrigin();
    At(column).listed = true;
    return bms_make_singleton(column);
  }
  void TieTogether(const Bitmapset* origins) { Tie(origins, bms_next_member(origins, -1)); }

  // Two sets of totals for the whole fleet have no historians to mix.
  void Meet(const Bitmapset* some, const Bitmapset* others, bool by_key = false) {
    ForEachMember(some, [&](int one) {
      ForEachMember(others, [&](int other) {
        if (Root(one) == Root(other) || (At(one).merged && At(other).merged)) return;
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

  // The values that one operator or function takes meet there.
  Provenance Of(Node* node, TieLevel& level) {
    if (node == nullptr) return {};
    if (IsA(node, Var)) return OfVar(*As<Var>(node), level);
    if (IsA(node, SubLink)) return OfSubLink(*As<SubLink>(node), level);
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

  // A condition that ties those origins, or that pins them to a value of the hub's.
  struct Link {
    const Bitmapset* origins;
    bool pins;
  };

  void ReadEquality(const OpExpr& test, TieLevel& level, Provenance& all, List*& links) {
    const Provenance left = Of(As(linitial(test.args)), level);
    const Provenance right = Of(As(llast(test.args)), level);
    if (level.origins != nullptr) Meet(left.origins, right.origins, !IsTime(linitial(test.args)));
    all = left;
    all.Add(right);
    const auto named_by = [&](const Provenance& side) {
      if (side.historians != nullptr) return side.historians;
      return all.historians != nullptr ? bms_union(side.origins, side.locals) : side.locals;
    };
    const bool pins = (left.origins == nullptr && left.locals == nullptr) ||
                      (right.origins == nullptr && right.locals == nullptr);
    links = lappend(links, New<Link>(Link{bms_union(named_by(left), named_by(right)), pins}));
  }

  // An arm that says nothing of the historians lets them mix. The others may each pin to another name.
  void ReadEither(const List* arms, TieLevel& level, Provenance& all, List*& links) {
    List* found = NIL;
    bool each_names = true;
    for (Node* arm : Each<Node>(arms)) {
      List* own = NIL;
      const Provenance used = LinksOf(arm, level, own);
      all.Add(used);
      each_names &= used.historians != nullptr || used.origins == nullptr;
      Bitmapset* pinned = nullptr;
      for (Link* link : Each<Link>(own)) {
        if (link->pins) pinned = bms_union(pinned, link->origins);
        if (!link->pins) found = lappend(found, link);
      }
      found = lappend(found, New<Link>(Link{pinned, false}));
    }
    if (each_names) links = list_concat(links, found);
  }

  Provenance LinksOf(Node* condition, TieLevel& level, List*& links) {
    check_stack_depth();
    Provenance all;
    if (is_andclause(condition)) {
      for (Node* part : Each<Node>(As<BoolExpr>(condition)->args)) all.Add(LinksOf(part, level, links));
    } else if (is_orclause(condition)) {
      ReadEither(As<BoolExpr>(condition)->args, level, all, links);
    } else if (IsEquality(condition)) {
      ReadEquality(*As<OpExpr>(condition), level, all, links);
    } else {
      all = Of(condition, level);
      const bool compares = all.historians != nullptr && !IsA(condition, ScalarArrayOpExpr);
      links =
          lappend(links, New<Link>(Link{bms_union(all.historians, compares ? all.locals : nullptr), false}));
    }
    return all;
  }

  void ReadCondition(Node* condition, TieLevel& level) {
    if (condition == nullptr) return;
    List* links = NIL;
    LinksOf(condition, level, links);
    for (const Link* link : Each<Link>(links))
      link->pins ? Tie(link->origins, kChosen) : TieTogether(link->origins);
  }

  // New origins for another use of the same rows. One stands for all the plants' origins of `like`.
  OriginRows OneOriginFor(const OriginRows& like) {
    OriginRows rows{nullptr, NewArray<Provenance>(like.columns.size())};
    if (like.origins != nullptr) {
      Origin& origin = At(NewOrigin());
      rows.origins = bms_make_singleton(origin.parent);
      bool chosen = true;
      origin.merged = origin.listed = true;
      ForEachMember(like.origins, [&](int each) {
        chosen &= Root(each) == Root(kChosen);
        origin.listed &= IsPicked(each);
        origin.merged &= At(each).merged;
        origin.name = At(each).name;
      });
      if (chosen) Tie(rows.origins, kChosen);
    }
    for (size_t i = 0; i < rows.columns.size(); ++i) {
      const Provenance& old = like.columns[i];
      Provenance& column = rows.columns[i];
      if (old.origins != nullptr) column.origins = rows.origins;
      if (old.historians != nullptr) column.historians = rows.origins;
      if (old.origins == nullptr) column.locals = NewLocalColumn();
      if (old.origins == nullptr && old.locals != nullptr)
        KeepTies(old.locals, like.origins, column.locals, rows);
    }
    return rows;
  }

  // Ties the copy of a local column as the original is tied.
  void KeepTies(const Bitmapset* original, const Bitmapset* origins, const Bitmapset* copy,
                const OriginRows& rows) {
    if (bms_num_members(original) != 1) return;
    const int root = Root(bms_singleton_member(original));
    if (root == Root(kChosen)) Tie(copy, kChosen);
    ForEachMember(origins, [&](int each) {
      if (Root(each) == root) TieTogether(bms_union(copy, rows.origins));
    });
  }

  OriginRows RowsOfTable(const RangeTblEntry& entry) {
    const OriginRows rows{bms_make_singleton(NewOrigin()),
                          NewArray<Provenance>(list_length(entry.eref->colnames))};
    for (Provenance& column : rows.columns) column.origins = rows.origins;
    rows.columns[kHistorianColumn - 1].historians = rows.origins;
    if (HistoriansWith(entry.relid) <= 1) Tie(rows.origins, kChosen);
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
    if (IsA(item, JoinExpr)) {
      ReadFrom(As<JoinExpr>(item)->larg, level);
      ReadFrom(As<JoinExpr>(item)->rarg, level);
      return ReadCondition(As<JoinExpr>(item)->quals, level);
    }
    const int place = As<RangeTblRef>(item)->rtindex;
    const RangeTblEntry& entry = *rt_fetch(place, level.scope.query->rtable);
    const OriginRows& rows = level.entries[place] = RowsOfEntry(entry, level);
    ForEachMember(rows.origins, [&](int origin) { At(origin).name = entry.eref->aliasname; });
    Meet(level.origins, rows.origins);
    level.origins = bms_union(level.origins, rows.origins);
  }

  // Each row comes from one arm, so one origin stands for those of all.
  OriginRows RowsOfSetOperation(TieLevel& level) {
    const Query& query = *level.scope.query;
    OriginRows all{nullptr, NewArray<Provenance>(list_length(query.targetList))};
    for (const RangeTblEntry* arm : Each<RangeTblEntry>(query.rtable)) {
      if (arm->rtekind != RTE_SUBQUERY) continue;
      const OriginRows rows = RowsOf({arm->subquery, &level.scope}, &level);
      all.origins = bms_union(all.origins, rows.origins);
      for (size_t i = 0; i < all.columns.size(); ++i)
        all.columns[i].Add(rows.Column(static_cast<int>(i) + 1));
    }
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
    if (by_time) return {};
    ForEachMember(rows.origins, [&](int origin) { At(origin).merged = groups; });
    return rows;
  }

  OriginRows RowsOf(const QueryScope& scope, TieLevel* outer) {
    check_stack_depth();
    const Query& query = *scope.query;
    TieLevel level{scope, outer, NewArray<OriginRows>(list_length(query.rtable) + 1)};
    if (query.setOperations != nullptr) return RowsOfSetOperation(level);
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

  List* origins_ = NIL;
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
