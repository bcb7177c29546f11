#include "hub/fdw/oid_check.h"

#include "hub/fdw/query_tree.h"

extern "C" {
#include <parser/parse_coerce.h>
}

namespace pgdiode::hub {
namespace {

Oid ElementOrSelf(Oid type) { return type_is_array(type) ? get_element_type(type) : type; }

// regclass and its like.
bool NamesCatalogRow(Oid type) {
  return type != OIDOID && type != INT4OID && type < FirstGenbkiObjectId && IsBinaryCoercible(type, OIDOID);
}

// Whether `node` reads the hub's catalogs, or can go by an OID in them.
bool UsesHubsOids(Node* node, const FunctionUse& use) {
  if (IsA(node, RangeTblEntry))
    return As<RangeTblEntry>(node)->rtekind == RTE_RELATION &&
           As<RangeTblEntry>(node)->relid < FirstNormalObjectId;
  if (use.IsNamed({"pg_typeof"})) return false;
  for (const Node* argument : Each<Node>(use.arguments)) {
    if (exprType(argument) == OIDOID &&
        use.IsNamed({"pg_*", "has_*", "*_description", "format_type", "lo_*", "row_security_active"}))
      return true;
  }
  return MakesValue(node) && exprType(node) != REGCONFIGOID && NamesCatalogRow(ElementOrSelf(exprType(node)));
}

// The column or subquery that `node` is or casts, if the result is an OID. Otherwise null.
Node* ColumnReadAsOid(Node* node) {
  if (!MakesValue(node)) return nullptr;
  const Oid type = ElementOrSelf(exprType(node));
  if (type != OIDOID && !NamesCatalogRow(type)) return nullptr;
  if (IsA(node, RelabelType)) node = As(As<RelabelType>(node)->arg);
  if (IsA(node, FuncExpr) && FunctionUse::Of(node).IsNamed({"oid"}))
    node = As(linitial(As<FuncExpr>(node)->args));
  return IsA(node, Var) || IsA(node, Param) || IsA(node, SubLink) ? node : nullptr;
}

void RequireNoOidOfPlants(Node* node, const QueryScope& scope) {
  if (IsPassedOn(node, scope)) return;
  VisitSources(ColumnReadAsOid(node), scope, [](const PlantColumn& column) {
    if (TypeCategory(ElementOrSelf(get_atttype(column.table, column.number))) != TYPCATEGORY_NUMERIC) return;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("column \"%s\" has a plant's OIDs, which mean nothing in the hub's catalogs",
                   get_attname(column.table, column.number, false)),
            errhint("Ask the historian's mirror, or a view on the plant that looks them up."));
  });
}

}  // namespace

void RequireOidsApart(Query* query) {
  bool uses_hubs_oids = false;
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    uses_hubs_oids = uses_hubs_oids || UsesHubsOids(node, FunctionUse::Of(node));
  });
  if (uses_hubs_oids)
    VisitQuery(query, [](Node* node, const QueryScope& scope) { RequireNoOidOfPlants(node, scope); });
}

}  // namespace pgdiode::hub
