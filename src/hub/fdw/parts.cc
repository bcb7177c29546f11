#include "hub/fdw/parts.h"

#include "hub/fdw/fleet_table.h"
#include "hub/fdw/guards.h"
#include "hub/fdw/halves.h"
#include "hub/fdw/part_writer.h"
#include "hub/fdw/plain_form.h"
#include "hub/fdw/shared_subqueries.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parse_func.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/fmgroids.h>
}

namespace pgdiode::hub {
namespace {

Node* Int8(int64 value) {
  return As(makeConst(INT8OID, -1, InvalidOid, 8, Int64GetDatum(value), false, true));
}

Node* Int8Call(Oid function, Node* one, Node* other) {
  return As(
      makeFuncExpr(function, INT8OID, ListOf({one, other}), InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
}

// LIMIT plus OFFSET, without an overflow.
Node* RowsUpToLimit(const Query& query) {
  if (query.limitOffset == nullptr) return query.limitCount;
  auto* const offset = makeNode(CoalesceExpr);
  offset->coalescetype = INT8OID;
  offset->args = ListOf({query.limitOffset, Int8(0)});
  Node* const most = Int8(PG_INT64_MAX / 2);
  return Int8Call(F_INT8PL, Int8Call(F_INT8SMALLER, query.limitCount, most),
                  Int8Call(F_INT8SMALLER, As(offset), most));
}

bool HasLink(Node* value) {
  return Contains(
      value, [](Node* node, Index /*depth*/) { return IsA(node, SubLink) && HubValue(node) == nullptr; });
}

bool LooksOutward(Node* value) {
  return Contains(
      value, [](Node* node, Index depth) { return IsA(node, Var) && As<Var>(node)->varlevelsup > depth; });
}

// The places in the range table whose columns `value` uses.
Bitmapset* PlacesIn(Node* value) {
  Bitmapset* places = nullptr;
  Contains(value, [&](Node* node, Index depth) {
    if (IsA(node, Var) && As<Var>(node)->varlevelsup == depth)
      places = bms_add_member(places, As<Var>(node)->varno);
    return false;
  });
  return places;
}

// The executor checks rights, and a plan is made again after a change, only for what is in a range table.
void KeepRelations(Query& from, Query& into) {
  const auto keep = [&](Node* node, Index /*depth*/) {
    if (!IsA(node, Query)) return false;
    for (RangeTblEntry* entry : Each<RangeTblEntry>(As<Query>(node)->rtable)) {
      if (entry->rellockmode == NoLock) continue;
      auto* const kept = New<RangeTblEntry>(*entry);
      RetireEntry(*kept);
#if PG_VERSION_NUM >= 160000
      if (entry->perminfoindex != 0) {
        into.rteperminfos =
            lappend(into.rteperminfos, Copy(getRTEPermissionInfo(As<Query>(node)->rteperminfos, entry)));
        kept->perminfoindex = list_length(into.rteperminfos);
      }
#endif
      into.rtable = lappend(into.rtable, Copy(kept));
    }
    return false;
  };
  Contains(As(&from), keep);
}

// Cuts one level of a query in two: the part, and the rest, which the hub runs over the part's rows. The
// stages go into the part in their order until one cannot: WHERE, groups, windows, DISTINCT, and the first
// rows.
class Cutter {
 public:
  // With `may_be_joined`, the planner can make a join of a level that only filters.
  // `locks` says that a query around it locks rows.
  Cutter(const QueryScope& scope, bool may_be_joined, bool locks)
      : query_(*scope.query),
        around_(scope.outer),
        may_be_joined_(may_be_joined && !IsGrouped(query_) && !query_.hasWindowFuncs &&
                       query_.distinctClause == NIL && query_.sortClause == NIL &&
                       query_.limitCount == nullptr && query_.limitOffset == nullptr),
        locks_(locks),
        rest_(*New<Query>(query_)) {}

  // The rest, or null if nothing is gained.
  Query* Cut() {
    if (!SendSource() || KeepsJoinCondition()) return nullptr;
    bool whole = kept_ == NIL;
    if (IsGrouped(query_)) whole = whole && SendGroups();
    if (query_.hasWindowFuncs) whole = whole && SendWindows();
    whole = whole && !query_.hasTargetSRFs;
    if (query_.distinctClause != NIL) whole = whole && SendDistinct();
    if (whole) SendLimit();
    if (verdict_->sorts_fleet && ShowsOrderOfSource()) return nullptr;
    WriteRest();
    const Verdict* const verdict = failed_ ? nullptr : ApplyRule(&part_, estimates_);
    if (verdict == nullptr || (stages_ == 0 && (!verdict->pairs_rows || locks_ || MultipliesByLocalRows())))
      return nullptr;
    Part* const part = WritePart(&part_, *verdict, around_);
    if (part == nullptr) return nullptr;
    part->stages = stages_ + (verdict->pairs_rows ? 1 : 0);
    return Finish(*part, *verdict);
  }

 private:
  enum class Groups { kOnHub, kInHalves, kWhole };

  // SELECT `value` with the query's FROM and those conditions.
  Query* SourceWith(List* conditions, Node* value = nullptr) const {
    auto* const source = New<Query>(Query{.type = T_Query, .commandType = CMD_SELECT});
    source->rtable = query_.rtable;
    source->cteList = query_.cteList;
#if PG_VERSION_NUM >= 160000
    source->rteperminfos = query_.rteperminfos;
#endif
    source->hasSubLinks = query_.hasSubLinks;
    source->jointree = makeFromExpr(query_.jointree->fromlist, AllOf(conditions));
    if (value != nullptr)
      source->targetList = lappend(NIL, makeTargetEntry(As<Expr>(value), 1, nullptr, false));
    return source;
  }

  // The verdict on a source that can also be written, or null.
  const Verdict* Try(List* conditions) {
    Query* const source = SourceWith(conditions);
    const Verdict* const verdict = ApplyRule(source, estimates_);
    return verdict != nullptr && WritePart(source, *verdict, around_) != nullptr ? verdict : nullptr;
  }

  // The verdict that has seen the subqueries in `value`, or null.
  const Verdict* VerdictWith(Node* value) {
    return HasLink(value) ? ApplyRule(SourceWith(sent_, value), estimates_) : verdict_;
  }

  bool CanSend(Node* value, Role role = Role::kValue) {
    const Verdict* const verdict = VerdictWith(value);
    return verdict != nullptr && CanWrite(value, role, &query_, *verdict, around_);
  }

  // A condition on the rows of an outer query would have the part run again for each of them.
  bool SendSource() {
    List* offered = NIL;
    for (Node* condition : Each<Node>(Conjuncts(query_.jointree->quals))) {
      List*& side =
          may_be_joined_ && LooksOutward(condition) && ArgumentsGivenBy(condition) == NIL ? kept_ : offered;
      side = lappend(side, condition);
    }
    verdict_ = Try(sent_ = offered);
    if (verdict_ == nullptr && !SendSomeOf(offered)) return false;
    part_ = *SourceWith(sent_);
    return true;
  }

  bool SendSomeOf(const List* offered) {
    List* plain = NIL;
    List* linked = NIL;
    for (Node* condition : Each<Node>(offered)) {
      List*& side = HasLink(condition) ? linked : plain;
      side = lappend(side, condition);
    }
    if ((verdict_ = ApplyRule(SourceWith(plain), estimates_)) == nullptr) return false;
    sent_ = NIL;
    for (Node* condition : Each<Node>(plain)) {
      List*& side = ArgumentsGivenBy(condition) != NIL || CanSend(condition) ? sent_ : kept_;
      side = lappend(side, condition);
    }
    if ((verdict_ = Try(sent_)) == nullptr) return false;
    for (Node* condition : Each<Node>(linked)) {
      const Verdict* const with = Try(lappend(list_copy(sent_), condition));
      List*& side = with != nullptr ? sent_ : kept_;
      side = lappend(side, condition);
      if (with != nullptr) verdict_ = with;
    }
    return true;
  }

  // Either of these could have the mirrors send all pairs of rows, where the hub needs only the rows.
  bool KeepsJoinCondition() const {
    for (Node* condition : Each<Node>(kept_)) {
      if (bms_num_members(PlacesIn(condition)) > 1 && !ContainsStub(condition)) return true;
    }
    return false;
  }
  bool MultipliesByLocalRows() const {
    Bitmapset* joined = PlacesIn(As(part_.jointree));
    for (const RangeTblEntry* entry : Each<RangeTblEntry>(query_.rtable))
      joined = bms_join(joined, PlacesIn(As(entry->subquery)));
    for (const LocalRows* local : Each<LocalRows>(verdict_->local_rows)) {
      if (local->level->rtable == query_.rtable && !bms_is_member(local->place, joined)) return true;
    }
    return false;
  }

  // Whether the answer would be another if the historians' rows came one after another. A join has no order.
  bool ShowsOrderOfSource() const {
    const List* const from = query_.jointree->fromlist;
    return list_length(from) == 1 && IsA(linitial(from), RangeTblRef) && !verdict_->is_pinned &&
           groups_ == Groups::kOnHub &&
           (query_.sortClause == NIL || IsGrouped(rest_) || rest_.hasWindowFuncs || query_.hasDistinctOn);
  }

  bool KeepsHistoriansApart(List* keys) const {
    bool apart = verdict_->is_pinned;
    for (Node* value : Each<Node>(get_sortgrouplist_exprs(keys, query_.targetList)))
      apart |= verdict_->IsHistorian(value);
    return apart;
  }

  // The aggregates or the window functions of this level.
  List* Calls(NodeTag tag) {
    List* calls = NIL;
    Contains(As(ListOf({query_.targetList, query_.havingQual})), [&](Node* node, Index depth) {
      if (nodeTag(node) == tag && depth == 0) calls = lappend(calls, node);
      return false;
    });
    return calls;
  }

  Node* ValueOf(SortGroupClause* key) const { return get_sortgroupclause_expr(key, query_.targetList); }

  bool CanSendKeys(const List* keys, Role role, const List* but = NIL) {
    for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
      if (get_sortgroupref_clause_noerr(key->tleSortGroupRef, const_cast<List*>(but)) != nullptr) continue;
      if (!verdict_->IsFixed(ValueOf(key)) && !CanSend(ValueOf(key), role)) return false;
    }
    return true;
  }

  // Gives the part the targets that the keys refer to. A constant takes the place of a key that is the same
  // in all of a mirror's rows.
  List* SendKeys(List* keys) {
    for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
      bool is_sent = false;
      for (const TargetEntry* target : Each<TargetEntry>(junk_))
        is_sent |= target->ressortgroupref == key->tleSortGroupRef;
      if (is_sent) continue;
      Node* value = ValueOf(key);
      if (verdict_->IsFixed(value)) value = makeBoolConst(true, false);
      junk_ = lappend(junk_, makeTargetEntry(As<Expr>(value), 0, nullptr, true));
      As<TargetEntry>(llast(junk_))->ressortgroupref = key->tleSortGroupRef;
    }
    return keys;
  }

  // The rest can then have these only as they are, and not the columns that they are made from.
  void SendAsUnits(const List* keys) {
    for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
      if (!verdict_->IsFixed(ValueOf(key))) units_ = lappend(units_, ValueOf(key));
    }
  }

  bool SendGroups() {
    if (query_.constraintDeps != NIL) return false;
    const bool whole = query_.groupClause != NIL && KeepsHistoriansApart(query_.groupClause);
    sole_ = verdict_->is_pinned;
    for (Aggref* call : Each<Aggref>(Calls(T_Aggref))) {
      if (!CanSend(As(call)) || !(whole || sole_ || Halves::CanSplit(*call))) return false;
    }
    if (!CanSendKeys(query_.groupClause, Role::kGroupKey)) return false;
    ++stages_;
    part_.hasAggs = true;
    part_.groupClause = SendKeys(query_.groupClause);
    SendAsUnits(query_.groupClause);
    groups_ = whole ? Groups::kWhole : Groups::kInHalves;
    if (!whole) return false;
    List* sent = NIL;
    for (Node* condition : Each<Node>(Conjuncts(query_.havingQual))) {
      List*& side = !verdict_->IsFixed(condition) && CanSend(condition) ? sent : kept_;
      side = lappend(side, condition);
    }
    part_.havingQual = AllOf(sent);
    rest_.hasAggs = false;
    rest_.groupClause = NIL;
    rest_.havingQual = nullptr;
    return kept_ == NIL;
  }

  bool SendWindows() {
    const List* const calls = Calls(T_WindowFunc);
    for (const WindowClause* window : Each<WindowClause>(query_.windowClause)) {
      if (!KeepsHistoriansApart(window->partitionClause)) return false;
      for (List* keys : {window->partitionClause, window->orderClause}) {
        if (HasLink(As(get_sortgrouplist_exprs(keys, query_.targetList)))) return false;
      }
      const bool has_offset = window->startOffset != nullptr || window->endOffset != nullptr;
      if (has_offset && window->orderClause != NIL &&
          verdict_->IsFixed(ValueOf(As<SortGroupClause>(linitial(window->orderClause)))))
        return false;
    }
    for (Node* call : Each<Node>(calls)) {
      if (!CanSend(call)) return false;
    }
    ++stages_;
    for (const WindowClause* window : Each<WindowClause>(query_.windowClause)) {
      SendKeys(window->partitionClause);
      SendKeys(window->orderClause);
    }
    part_.windowClause = std::exchange(rest_.windowClause, NIL);
    rest_.hasWindowFuncs = false;
    sends_windows_ = true;
    return true;
  }

  // Unless a key is the historian, the hub does it again.
  bool SendDistinct() {
    if (!CanSendKeys(query_.distinctClause, Role::kGroupKey) ||
        (query_.hasDistinctOn && !CanSendKeys(query_.sortClause, Role::kSortKey, query_.distinctClause)) ||
        (query_.hasDistinctOn && query_.sortClause == NIL && verdict_->has_order))
      return false;
    ++stages_;
    part_.hasDistinctOn = query_.hasDistinctOn;
    part_.distinctClause = SendKeys(query_.distinctClause);
    if (query_.hasDistinctOn) {
      part_.sortClause = SendKeys(query_.sortClause);
    } else {
      units_ = NIL;
      SendAsUnits(query_.distinctClause);
    }
    if (KeepsHistoriansApart(query_.distinctClause)) {
      rest_.distinctClause = NIL;
      rest_.hasDistinctOn = false;
    }
    return true;
  }

  // Each historian's first rows hold the fleet's.
  void SendLimit() {
    if (query_.limitCount == nullptr || query_.limitOption == LIMIT_OPTION_WITH_TIES ||
        HubValue(RowsUpToLimit(query_)) == nullptr || !CanSendKeys(query_.sortClause, Role::kSortKey) ||
        (query_.sortClause == NIL && verdict_->has_order))
      return;
    bool one_row = query_.distinctClause != NIL;
    for (SortGroupClause* key : Each<SortGroupClause>(query_.distinctClause))
      one_row &= verdict_->IsFixed(ValueOf(key));
    if (one_row) return;
    ++stages_;
    part_.sortClause = SendKeys(query_.sortClause);
    part_.limitCount = RowsUpToLimit(query_);
  }

  Node* Output(Node* value) {
    int place = 0;
    while (place < list_length(outputs_) && !equal(list_nth(outputs_, place), value)) ++place;
    if (place == list_length(outputs_)) outputs_ = lappend(outputs_, value);
    return As(makeVar(1, static_cast<AttrNumber>(kHistorianColumn + 1 + place), exprType(value),
                      exprTypmod(value), exprCollation(value), 0));
  }

  // Whether only a mirror can work `value` out, or can do it with far less.
  bool IsForMirror(Node* value, bool guarded) {
    const bool gains = IsA(value, SubLink)
                           ? !guarded && kept_ == NIL && HubValue(value) == nullptr
                           : !IsA(value, List) && !IsA(value, TargetEntry) && !IsA(value, CaseWhen) &&
                                 !IsA(value, Query) && ContainsStub(value);
    const auto is_for_hub = [&](Node* node, Index depth) {
      return depth == 0 &&
             ((IsA(node, Aggref) && groups_ != Groups::kWhole) ||
              (IsA(node, WindowFunc) && !sends_windows_) ||
              (IsA(node, Param) && As<Param>(node)->paramkind == PARAM_SUBLINK && !IsA(value, SubLink)));
    };
    return gains && !Contains(value, is_for_hub) && CanSend(value);
  }

  // The row of a subquery, made from its columns.
  Node* WholeRow(const Var& row) {
    for (const RangeTblEntry* entry : Each<RangeTblEntry>(query_.rtable))
      failed_ |= entry->rtekind == RTE_JOIN && entry->jointype != JOIN_INNER;
    RangeTblEntry* const entry = rt_fetch(row.varno, query_.rtable);
    failed_ |= entry->rtekind != RTE_SUBQUERY;
    if (failed_) return makeBoolConst(true, false);
    auto* const made = makeNode(RowExpr);
    List* names = NIL;
    expandRTE(entry, row.varno, static_cast<int>(row.varlevelsup), SINCE_18(VAR_RETURNING_DEFAULT) - 1, false,
              &names, &made->args);
    made->colnames = row.vartype == RECORDOID ? names : NIL;
    made->row_typeid = row.vartype;
    made->row_format = COERCE_IMPLICIT_CAST;
    return As(made);
  }

  struct Place {
    Index depth = 0;       // The subqueries between the rest and the value.
    bool per_row = true;   // The hub works it out for each of the part's rows, and not for a group of them.
    bool guarded = false;  // The hub may skip it.
  };

  // What the hub computes in the place of `value`.
  Node* OnHub(Node* value, Place place) {
    if (value == nullptr) return nullptr;
    if (IsA(value, Var)) {
      Var* column = Copy(As<Var>(value));
      if (column->varlevelsup != place.depth) return As(column);
      if (column->varattno == 0) return OnHub(WholeRow(*column), place);
      column->varlevelsup = 0;
      const bool is_historian = verdict_->IsHistorian(As(column)) && column->vartype == TEXTOID &&
                                column->varcollid == DEFAULT_COLLATION_OID;
      column = is_historian ? HistorianOfPart() : As<Var>(Output(As(column)));
      column->varlevelsup = place.depth;
      return As(column);
    }
    if (place.depth > 0) {
      failed_ |=
          (IsA(value, Aggref) && As<Aggref>(value)->agglevelsup >= place.depth) || IsA(value, GroupingFunc);
    } else if (Node* whole = OnHubAsOne(value, place)) {
      return whole;
    }
    place.depth += IsA(value, Query) ? 1 : 0;
    place.guarded |= IsA(value, CaseExpr) || IsA(value, CoalesceExpr) || IsA(value, BoolExpr) ||
                     (IsA(value, Aggref) && As<Aggref>(value)->aggfilter != nullptr);
    return MapChildren(value, [&](Node* child) { return OnHub(child, place); });
  }

  // Null if the hub is to compute it from its own parts.
  Node* OnHubAsOne(Node* value, Place& place) {
    if (IsA(value, GroupingFunc) && groups_ == Groups::kWhole)
      return As(makeConst(INT4OID, -1, InvalidOid, 4, 0, false, true));
    if (list_member(units_, value) || (IsA(value, Aggref) && groups_ == Groups::kWhole) ||
        (IsA(value, WindowFunc) && sends_windows_))
      return Output(value);
    if (IsA(value, Aggref) && groups_ == Groups::kInHalves) {
      const auto output = [](void* self, Node* half) { return As<Cutter>(self)->Output(half); };
      return Halves(output, this, sole_).Split(As<Aggref>(value));
    }
    place.per_row |= groups_ == Groups::kOnHub && (IsA(value, Aggref) || list_member(group_keys_, value));
    return place.per_row && IsForMirror(value, place.guarded) ? Output(value) : nullptr;
  }

  bool IsKeyOfRest(Index reference) const {
    List* keys =
        list_concat_copy(list_concat_copy(rest_.groupClause, rest_.distinctClause), rest_.sortClause);
    for (const WindowClause* window : Each<WindowClause>(rest_.windowClause))
      keys = list_concat(list_concat(keys, window->partitionClause), window->orderClause);
    return get_sortgroupref_clause_noerr(reference, keys) != nullptr;
  }

  // Also gives the part the select list that the rest needs.
  void WriteRest() {
    group_keys_ = get_sortgrouplist_exprs(query_.groupClause, query_.targetList);
    const Place above_groups{.per_row = !IsGrouped(rest_)};
    rest_.targetList = NIL;
    for (TargetEntry* target : Each<TargetEntry>(query_.targetList)) {
      if (target->resjunk && !IsKeyOfRest(target->ressortgroupref)) continue;
      target = flatCopyTargetEntry(target);
      target->expr = As<Expr>(OnHub(As(target->expr), above_groups));
      target->resno = static_cast<AttrNumber>(list_length(rest_.targetList) + 1);
      if (!IsKeyOfRest(target->ressortgroupref)) target->ressortgroupref = 0;
      rest_.targetList = lappend(rest_.targetList, target);
    }
    rest_.havingQual = OnHub(rest_.havingQual, above_groups);
    kept_ = As<List>(OnHub(As(kept_), {}));

    for (Node* value : Each<Node>(outputs_)) AddTarget(makeTargetEntry(As<Expr>(value), 0, nullptr, false));
    for (TargetEntry* key : Each<TargetEntry>(junk_)) {
      TargetEntry* const same = tlist_member(key->expr, part_.targetList);
      if (same == nullptr || same->ressortgroupref != 0) {
        AddTarget(key);
      } else {
        same->ressortgroupref = key->ressortgroupref;
      }
    }
  }

  void AddTarget(TargetEntry* target) {
    target->resno = static_cast<AttrNumber>(kHistorianColumn + 1 + list_length(part_.targetList));
    part_.targetList = lappend(part_.targetList, target);
  }

  RangeTblEntry* CallOf(Part& part) const {
    List* const name = ListOf({makeString(pstrdup("pgdiode")), makeString(pstrdup("part"))});
    Const* const address =
        makeConst(INTERNALOID, -1, InvalidOid, sizeof(Datum), PointerGetDatum(&part), false, true);
    FuncExpr* const call = makeFuncExpr(LookupFuncName(name, -1, nullptr, false), RECORDOID,
                                        lcons(address, Copy(part.needs.parameters)), InvalidOid, InvalidOid,
                                        COERCE_EXPLICIT_CALL);
    call->funcretset = true;
    auto* const function = makeNode(RangeTblFunction);
    function->funcexpr = As(call);
    for (Node* value : Each<Node>(lcons(HistorianOfPart(), list_copy(outputs_)))) {
      ++function->funccolcount;
      function->funccolnames =
          lappend(function->funccolnames,
                  makeString(function->funccolnames == NIL ? pstrdup("historian")
                                                           : psprintf("c%d", function->funccolcount)));
      function->funccoltypes = lappend_oid(function->funccoltypes, exprType(value));
      function->funccoltypmods = lappend_int(function->funccoltypmods, exprTypmod(value));
      function->funccolcollations = lappend_oid(function->funccolcollations, exprCollation(value));
    }
    auto* const entry = makeNode(RangeTblEntry);
    entry->rtekind = RTE_FUNCTION;
    entry->functions = lappend(NIL, function);
    entry->eref = makeAlias("part", function->funccolnames);
    entry->inFromCl = true;
    return entry;
  }

  // A CTE that both sides used would be worked out twice.
  bool KeepCtes(const Part& part) {
    rest_.cteList = NIL;
    for (int i = list_length(query_.cteList) - 1; i >= 0; --i) {
      auto* const cte = As<CommonTableExpr>(list_nth(query_.cteList, i));
      if (UsesOfCte(As(&rest_), *cte) == NIL) continue;
      if (list_member_ptr(part.ctes, cte)) return false;
      rest_.cteList = lcons(cte, rest_.cteList);
    }
    return true;
  }

  Query* Finish(Part& part, const Verdict& verdict) {
    List* conditions = NIL;
    for (Node* test : Each<Node>(Copy(verdict.tests))) {
      if (checkExprHasSubLink(
              test)) {  // Or the planner might make a join of it, for which all would be asked.
        auto* const passes = makeNode(BooleanTest);
        passes->arg = As<Expr>(test);
        passes->booltesttype = IS_TRUE;
        test = As(passes);
      }
      conditions = lappend(conditions, test);
    }
    auto* const reference = makeNode(RangeTblRef);
    reference->rtindex = 1;
    rest_.jointree = makeFromExpr(lappend(NIL, reference), AllOf(list_concat(conditions, kept_)));
    rest_.rtable = lappend(NIL, CallOf(part));
    rest_.hasSubLinks = true;
#if PG_VERSION_NUM >= 160000
    rest_.rteperminfos = NIL;
#endif
    // If the planner merged the rest with the query around it, a query that locks rows would want the part's
    // whole rows, and an outer row's historian would no longer choose whom to ask.
    if (rest_.limitOffset == nullptr &&
        (locks_ || LooksOutward(As(part.needs.parameters)) || LooksOutward(As(verdict.tests))))
      rest_.limitOffset = Int8(0);
    if (!KeepCtes(part)) return nullptr;
    KeepRelations(query_, rest_);
    return &rest_;
  }

  Query& query_;
  const QueryScope* around_;
  const bool may_be_joined_;
  const bool locks_;
  Query& rest_;
  Query part_{};
  const Verdict* verdict_ = nullptr;  // On the part's FROM and WHERE.
  List* estimates_ = NIL;
  List* sent_ = NIL;  // Conditions.
  List* kept_ = NIL;
  List* outputs_ = NIL;  // The values of the part's columns after `historian`.
  List* junk_ = NIL;     // The part's targets that are only keys.
  List* units_ = NIL;
  List* group_keys_ = NIL;
  Groups groups_ = Groups::kOnHub;
  int stages_ = 0;
  bool sole_ = false;
  bool sends_windows_ = false;
  bool failed_ = false;
};

bool MayHavePart(Query& query) {
  if (query.commandType != CMD_SELECT || query.setOperations != nullptr || query.rowMarks != NIL ||
      query.hasModifyingCTE || query.groupingSets != NIL)
    return false;
  const List* const from = query.jointree->fromlist;
  const bool only_filters = !IsGrouped(query) && !query.hasWindowFuncs && query.distinctClause == NIL &&
                            query.limitCount == nullptr && !query.hasSubLinks && list_length(from) == 1 &&
                            IsA(linitial(from), RangeTblRef);
  return !only_filters && from != NIL && ReadsPlants(As(&query)) &&
         !Contains(As(&query), [](Node* node, Index depth) {
           return IsA(node, Aggref) && As<Aggref>(node)->agglevelsup >= depth;  // It is an outer query's.
         });
}

// From the top, so that each part is the largest.
bool CutWithin(const QueryScope& scope, bool may_be_joined, bool locks) {
  check_stack_depth();
  Query& query = *scope.query;
  if (HasNoRows(query)) return false;
  Query* const rest = MayHavePart(query) ? Cutter(scope, may_be_joined, locks).Cut() : nullptr;
  if (rest != nullptr) ShareSubqueries(query = *rest);
  locks |= query.rowMarks != NIL || (query.commandType != CMD_SELECT && query.commandType != CMD_INSERT);
  bool cut = rest != nullptr;
  const auto visit = [&](Node* node, bool joins, const auto& self) -> void {
    if (IsA(node, Query)) {
      cut |= CutWithin({As<Query>(node), &scope}, joins, locks);
      return;
    }
    if (IsA(node, SubLink)) joins = As<SubLink>(node)->subLinkType == EXISTS_SUBLINK;
    VisitChildren(node, [&](Node* child) { self(child, joins, self); });
  };
  VisitChildren(As(&query), [&](Node* child) { visit(child, true, visit); });
  return cut;
}

}  // namespace

Query* CutParts(const Query* query, PlannerGlobal* global) {
  Query* const copy = Copy(query);
  MakePlain(copy, global);
  CopyGuardsDown(*copy);
  return CutWithin({copy, nullptr}, false, false) ? copy : nullptr;
}

const Part* PartIn(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION || list_length(entry.functions) != 1) return nullptr;
  const auto* const call = As<FuncExpr>(As<RangeTblFunction>(linitial(entry.functions))->funcexpr);
  const auto* const address =
      As<Const>(IsA(call, FuncExpr) && call->args != NIL ? linitial(call->args) : nullptr);
  if (address == nullptr || !IsA(address, Const) || address->consttype != INTERNALOID || address->constisnull)
    return nullptr;
  auto* const part = New<Part>(*As<Part>(DatumGetPointer(address->constvalue)));
  part->needs.parameters = list_copy_tail(call->args, 1);
  return part;
}

}  // namespace pgdiode::hub
