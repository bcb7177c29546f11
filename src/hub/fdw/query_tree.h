// Walks a rewritten query before it is planned, and follows its values back to the plants' columns.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace pgdiode::hub {

// Where an expression stands.
struct QueryScope {
  Query* query;
  const QueryScope* outer;
  const SubLink* sublink = nullptr;  // The one whose test the expression is part of.
  Oid function = InvalidOid;         // The SQL function whose body the query is.

  const QueryScope& Above(Index levels) const { return levels == 0 ? *this : outer->Above(levels - 1); }
};

// Refers to a lambda, which must outlive it. std::function would need a destructor.
template <typename... Arguments>
class Callback {
 public:
  template <typename Function>
  Callback(const Function& function)  // NOLINT(google-explicit-constructor)
      : function_(&function), call_([](const void* f, Arguments... arguments) {
          (*static_cast<const Function*>(f))(arguments...);
        }) {}
  void operator()(Arguments... arguments) const { call_(function_, arguments...); }

 private:
  const void* function_;
  void (*call_)(const void*, Arguments...);
};

// As PostgreSQL's tree walkers take it.
inline auto AsWalker(bool (*typed)(Node*, void*)) {
#if PG_VERSION_NUM >= 160000
  return typed;
#else
  return reinterpret_cast<bool (*)()>(reinterpret_cast<void (*)()>(typed));
#endif
}

bool IsPlantTable(const RangeTblEntry& entry);

// Visits the children of an expression or a Query that are not null. A Query's include its RangeTblEntries.
void VisitChildren(Node* node, Callback<Node*> visit);

// Whether `test(node, depth)` holds for `node` or anything below it. The depth counts the queries between.
template <typename Test>
bool Contains(Node* node, const Test& test, Index depth = 0) {
  if (node == nullptr) return false;
  bool found = test(node, depth);
  const Index below = depth + (IsA(node, Query) ? 1 : 0);
  if (!found) VisitChildren(node, [&](Node* child) { found = found || Contains(child, test, below); });
  return found;
}

// A copy of an expression or a Query, in which `map` has replaced each child.
template <typename Map>
Node* MapChildren(Node* node, const Map& map) {
  check_stack_depth();
  Node* (*const typed)(Node*, void*) = [](Node* child, void* context) -> Node* {
    return child == nullptr ? nullptr : (*static_cast<const Map*>(context))(child);
  };
#if PG_VERSION_NUM >= 160000
  const auto mutator = typed;
#else
  const auto mutator = reinterpret_cast<Node* (*)()>(reinterpret_cast<void (*)()>(typed));
#endif
  void* const context = const_cast<Map*>(&map);
  return IsA(node, Query) ? As(query_tree_mutator(As<Query>(node), mutator, context, 0))
                          : expression_tree_mutator(node, mutator, context);
}

template <typename T>
T* Copy(const T* node) {
  return static_cast<T*>(copyObjectImpl(node));
}

// The conditions that `clause`, which may be null, joins by AND.
List* Conjuncts(Node* clause);
// Null if there are none.
Node* AllOf(List* conditions);

bool IsGrouped(const Query& query);
bool ReadsPlants(Node* node);

// The CTE that `entry` reads. `owner` is the query that defines it.
CommonTableExpr* CteOf(const RangeTblEntry& entry, const Query& owner);

// What a column of a join stands for, as seen from where `column` is.
Node* JoinedValue(const Var& column, const RangeTblEntry& join);

// The planner's own inlining of a function in FROM. Null if that cannot be done.
Query* InlineFunction(PlannerInfo* root, RangeTblEntry* entry);

// The query that the planner may put in place of a function in FROM. It is null if there is none.
QueryScope InlinedBody(const RangeTblEntry& entry, const QueryScope& caller);

// Visits each Query, RangeTblEntry and expression, also in the SQL functions that the planner will inline.
void VisitQuery(Query* query, Callback<Node*, const QueryScope&> visit);

// Whether `node` is a column that a subquery only passes on. A view names all its columns, whichever are
// used.
bool IsPassedOn(Node* node, const QueryScope& scope);

// Whether `node` is an expression whose type need not be that of any of its parts.
bool MakesValue(Node* node);

struct PlantColumn {
  Oid table;
  AttrNumber number;
  bool gives_collation;  // False if the value has been of a type without a collation on the way.
};

struct FunctionUse;

// Whether `value` has a COLLATE clause other than "default".
bool NamesCollation(Node* value);

// Visits the plants' columns that `value` is made from, except through a node for which `hides` holds.
void VisitSources(Node* value, const QueryScope& scope, Callback<const PlantColumn&> visit,
                  bool (*hides)(Node*) = NamesCollation);

// Visits the calls of functions and operators that `value` is made from, except through a COLLATE clause.
void VisitSourceCalls(Node* value, const QueryScope& scope, Callback<const FunctionUse&> visit);

// Follows a Var, a subquery or its Param by one step, to the plants' columns and the expressions that it
// stands for.
void VisitOrigins(Node* reference, const QueryScope& scope, Callback<const PlantColumn&> visit_column,
                  Callback<Node*, const QueryScope&> visit_value);

// A function, an operator or an aggregate. `function` is InvalidOid for any other node.
struct FunctionUse {
  static FunctionUse Of(Node* node);

  // Whether the function is built in, and its name fits one of these patterns of fnmatch().
  bool IsNamed(std::initializer_list<const char*> patterns) const;
  // Whether the text of that argument fits one of these patterns, or is not known yet.
  bool ArgumentMayFit(int place, std::initializer_list<const char*> patterns) const;

  Oid function = InvalidOid;
  Oid collation = InvalidOid;
  List* arguments = NIL;
};

}  // namespace pgdiode::hub
