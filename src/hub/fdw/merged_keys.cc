#include "hub/fdw/merged_keys.h"

namespace pgdiode::hub {
namespace {

bool CallBack(Node* node, void* visit) {
  if (node != nullptr) (*As<Callback<Node*>>(visit))(node);
  return false;
}

void VisitRawChildren(Node* raw, Callback<Node*> visit) {
  raw_expression_tree_walker(raw, AsWalker(CallBack), &visit);
}

void AddPlaces(Node* node, Bitmapset*& places) {
  const auto add = [&](Node* child) { AddPlaces(child, places); };
  Callback<Node*> visit = add;
  if (IsA(node, Query)) {
    query_tree_walker(As<Query>(node), AsWalker(CallBack), &visit, 0);
    return;
  }
  const int place = IsA(node, OpExpr) ? As<OpExpr>(node)->location : exprLocation(node);
  if (place >= 0) places = bms_add_member(places, place);
  expression_tree_walker(node, AsWalker(CallBack), &visit);
}

const char* LastName(const List* names) { return IsA(llast(names), String) ? strVal(llast(names)) : ""; }

// A column, a literal, an operator or a call.
struct Term {
  const char* name;
  int place;
  List* types;   // Those that it is cast to, the outermost first.
  List* places;  // Of those casts.
};

// All ways to write a number give the same name.
void NameLiteral(A_Const& literal, Term& term) {
  Node* const value = As(&literal.val);
  term.name = "";
  if (literal.isnull) return;
  if (IsA(value, Integer)) term.name = psprintf("%g", static_cast<double>(intVal(value)));
  if (IsA(value, String)) term.name = psprintf("%g", strtod(strVal(value), nullptr));
  if (!IsA(value, Float)) return;
  term.name = psprintf("%g", strtod(As<Float>(value)->fval, nullptr));
  term.types = lappend(term.types, pstrdup("numeric"));
  term.places = lappend_int(term.places, literal.location);
}

void AddTerms(Node* raw, List*& terms, Term term = {}) {
  check_stack_depth();
  const auto add_cast = [&](const char* type, int place, Node* value) {
    AddTerms(value, terms,
             {.types = lappend(term.types, pstrdup(type)), .places = lappend_int(term.places, place)});
  };
  term.place = IsA(raw, A_Expr) ? As<A_Expr>(raw)->location : exprLocation(raw);
  if (const auto* const cast = As<TypeCast>(raw); IsA(raw, TypeCast))
    return add_cast(LastName(cast->typeName->names), PlaceOfCast(*cast), cast->arg);
  if (const auto* const call = As<FuncCall>(raw); IsA(raw, FuncCall)) {
    term.name = LastName(call->funcname);
    if (list_length(call->args) == 1 && IsOneOf(term.name, {"numeric", "float8", "float4", "int8"}))
      return add_cast(term.name, call->location, As(linitial(call->args)));
  }
  if (IsA(raw, A_Expr)) term.name = LastName(As<A_Expr>(raw)->name);
  if (IsA(raw, ColumnRef)) term.name = LastName(As<ColumnRef>(raw)->fields);
  if (IsA(raw, A_Const)) NameLiteral(*As<A_Const>(raw), term);
  const auto* const field = As<A_Indirection>(raw);
  const bool is_column =
      IsA(raw, A_Indirection) && IsA(field->arg, ColumnRef) && *LastName(field->indirection) != '\0';
  if (is_column) term.name = LastName(field->indirection);
  if (term.name == nullptr) term.name = "";
  terms = lappend(terms, New<Term>(term));
  if (!is_column) VisitRawChildren(raw, [&](Node* child) { AddTerms(child, terms); });
}

// Whether they are the same but for casts.
bool AreTwins(const List* one, const List* other) {
  if (list_length(one) != list_length(other)) return false;
  for (int i = 0; i < list_length(one); ++i) {
    if (strcmp(As<Term>(list_nth(one, i))->name, As<Term>(list_nth(other, i))->name) != 0) return false;
  }
  return true;
}

// A cast of the whole result is left out, since it changes nothing that leads to it.
List* CastsThatKeyLacks(const List* key, const List* twin) {
  List* places = NIL;
  for (int i = 0; i < list_length(key); ++i) {
    const Term& term = *As<Term>(list_nth(twin, i));
    for (int cast = i == 0 ? 1 : 0; cast < list_length(term.types); ++cast) {
      if (!IsOneOf(As<char>(list_nth(term.types, cast)), As<Term>(list_nth(key, i))->types))
        places = lappend_int(places, list_nth_int(term.places, cast));
    }
  }
  return places;
}

// The raw expressions that one query or one aggregate may merge.
struct Uses {
  void AddKey(Node* key) {
    if (key == nullptr || IsA(key, ColumnRef) || IsA(key, A_Const)) return;
    if (!IsA(key, List) && !IsA(key, GroupingSet)) keys = lappend(keys, key);
    if (IsA(key, List) || IsA(key, GroupingSet) || IsA(key, RowExpr))
      VisitRawChildren(key, [&](Node* part) { AddKey(part); });
  }

  List* outputs = NIL;
  List* keys = NIL;
};

class Finder {
 public:
  Finder(int start, Query* analysed) : start_(start), analysed_(analysed) {}

  void Visit(Node* raw, Uses& outer) {
    Uses own;
    const bool is_aggregate = IsA(raw, FuncCall) && As<FuncCall>(raw)->agg_order != NIL;
    Uses& uses = is_aggregate || IsA(raw, SelectStmt) ? own : outer;
    if (is_aggregate) own.outputs = list_copy(As<FuncCall>(raw)->args);
    if (IsA(raw, SelectStmt)) {
      own.AddKey(As(As<SelectStmt>(raw)->distinctClause));
      own.AddKey(As(As<SelectStmt>(raw)->groupClause));
    }
    if (IsA(raw, SortBy)) uses.AddKey(As<SortBy>(raw)->node);
    if (IsA(raw, WindowDef)) uses.AddKey(As(As<WindowDef>(raw)->partitionClause));
    if (IsA(raw, ResTarget) && As<ResTarget>(raw)->val != nullptr)
      uses.outputs = lappend(uses.outputs, As<ResTarget>(raw)->val);
    VisitRawChildren(raw, [&](Node* child) { Visit(child, uses); });
    if (own.keys != NIL) Compare(own);
  }

  Bitmapset* found() const { return found_; }

 private:
  void Compare(const Uses& uses) {
    if (kept_places_ == nullptr) AddPlaces(As(analysed_), kept_places_);
    List* kept = NIL;
    List* merged = NIL;
    for (const List* expressions : {uses.outputs, uses.keys}) {
      for (Node* raw : Each<Node>(expressions)) {
        List* terms = NIL;
        AddTerms(raw, terms);
        List*& kind = expressions == uses.outputs || IsKept(terms) ? kept : merged;
        kind = lappend(kind, terms);
      }
    }
    for (const List* key : Each<List>(merged)) {
      const List* const places = CastsOfTwins(key, kept);
      for (int i = 0; i < list_length(places); ++i) {
        if (const int place = list_nth_int(places, i); place >= 0)
          found_ = bms_add_member(found_, start_ + place);
      }
    }
  }

  static List* CastsOfTwins(const List* key, const List* kept) {
    CHECK_FOR_INTERRUPTS();
    List* places = NIL;
    for (const List* other : Each<List>(kept)) {
      if (!AreTwins(key, other)) continue;
      const List* const more = CastsThatKeyLacks(key, other);
      if (more == NIL && CastsThatKeyLacks(other, key) == NIL)
        return NIL;  // It is checked in the key's place.
      places = list_concat(places, more);
    }
    return places;
  }

  bool IsKept(const List* terms) const {
    for (const Term* term : Each<Term>(terms)) {
      if (term->place >= 0 && bms_is_member(start_ + term->place, kept_places_)) return true;
    }
    return false;
  }

  const int start_;
  Query* const analysed_;
  Bitmapset* kept_places_ = nullptr;
  Bitmapset* found_ = nullptr;
};

}  // namespace

Bitmapset* CastsThatMergedKeysLack(Node* raw, int start, Query* analysed) {
  Finder finder(start, analysed);
  Uses none;
  if (raw != nullptr) finder.Visit(raw, none);
  return finder.found();
}

}  // namespace pgdiode::hub
