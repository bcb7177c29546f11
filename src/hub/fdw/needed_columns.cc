#include "hub/fdw/needed_columns.h"

#include "hub/fdw/options.h"
#include "hub/fdw/plain_form.h"
#include "hub/fdw/query_tree.h"

extern "C" {
#include <foreign/foreign.h>
}

namespace pgdiode::hub {
namespace {

// Whether the column is an item of its query's select list, and no key of its groups or its order.
bool IsOnlyListed(const Node* column, const Query& query) {
  for (const TargetEntry* output : Each<TargetEntry>(query.targetList)) {
    if (As(output->expr) == column) return output->ressortgroupref == 0;
  }
  return false;
}

// What `node` works on by itself, or null.
Node* WorkedOnBy(Node* node, const Query& query) {
  if (IsA(node, Var)) return IsOnlyListed(node, query) ? nullptr : node;
  if (IsA(node, SubLink))
    return As<SubLink>(node)->subLinkType == EXISTS_SUBLINK ? nullptr : As<SubLink>(node)->subselect;
  return IsA(node, Query) && query.setOperations != nullptr && !IsUnionAll(query) ? As(query.targetList)
                                                                                  : nullptr;
}

}  // namespace

void NeededColumns::AddFrom(Query* query, const List* tables) {
  List* awaiting = NIL;
  for (int i = 0; i < list_length(tables); ++i) {
    const char* const awaits =
        TextOption(GetForeignTable(list_nth_oid(tables, i))->options, "awaits_columns");
    if (awaits != nullptr && IsOneOf(awaits, {"true"}))
      awaiting = lappend_oid(awaiting, list_nth_oid(tables, i));
  }
  if (awaiting == NIL) return;
  const auto add = [&](const PlantColumn& column) {
    if (list_member_oid(awaiting, column.table)) columns_ = lappend(columns_, New<PlantColumn>(column));
  };
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (Node* value = WorkedOnBy(node, *scope.query))
      VisitSources(value, scope, add, [](Node*) { return false; });
  });
}

List* NeededColumns::Of(Oid table) const {
  List* numbers = NIL;
  for (const PlantColumn* column : Each<PlantColumn>(columns_)) {
    if (column->table == table) numbers = list_append_unique_int(numbers, column->number);
  }
  return numbers;
}

}  // namespace pgdiode::hub
