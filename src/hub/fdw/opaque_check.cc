#include "hub/fdw/opaque_check.h"

#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/types.h"

extern "C" {
#include <foreign/foreign.h>
}

namespace pgdiode::hub {
namespace {

void RefuseIfOpaqueArray(const PlantColumn& column) {
  const char* const is_array =
      TextOption(GetForeignColumnOptions(column.table, column.number), "is_opaque_array");
  if (is_array == nullptr || !IsOneOf(is_array, {"true"})) return;
  ereport(
      ERROR, errcode(ERRCODE_UNDEFINED_FUNCTION),
      errmsg("column \"%s\" is an array on a plant, but the hub has it as one value of type pgdiode.opaque",
             get_attname(column.table, column.number, false)),
      errhint("Cast it to text to use it as text."));
}

}  // namespace

void RequireOpaqueUnopened(Query* query) {
  const Oid opaque = OpaqueType();
  const Oid array = get_array_type(opaque);
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (IsA(node, Const) && !As<Const>(node)->constisnull &&
        (exprType(node) == opaque || exprType(node) == array)) {
      ereport(
          ERROR, errcode(ERRCODE_UNDEFINED_FUNCTION),
          errmsg("the hub cannot read a constant of type pgdiode.opaque, since it lacks the plant's type"),
          errhint("Cast the column to text to use it as text."));
    }
    const List* values = NIL;
    if (IsA(node, XmlExpr)) {
      values = list_concat_copy(As<XmlExpr>(node)->named_args, As<XmlExpr>(node)->args);
    } else if ((MakesValue(node) || IsA(node, ArrayExpr)) && exprType(node) == array) {
      values = lappend(NIL, node);
    }
    for (Node* value : Each<Node>(values)) {
      if (exprType(value) == opaque || exprType(value) == array)
        VisitSources(value, scope, [](const PlantColumn& column) { RefuseIfOpaqueArray(column); });
    }
  });
}

}  // namespace pgdiode::hub
