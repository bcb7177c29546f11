#include "hub/fdw/plant_views.h"

#include "hub/fdw/mixed_reals.h"
#include "hub/fdw/query_tree.h"

extern "C" {
#include <access/relation.h>
#include <catalog/heap.h>
#include <catalog/namespace.h>
#include <parser/analyze.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <tcop/utility.h>
#include <utils/rel.h>
}

namespace pgdiode::hub {
namespace {

post_parse_analyze_hook_type next_analysis_hook = nullptr;

// Puts the foreign table in place of its view, which has the same columns. The planner clears `inh` of every
// table that has no children on the hub, so ONLY is marked by a security condition that is always true.
void PassOnOnly([[maybe_unused]] const Query& query, RangeTblEntry& entry) {
  if (entry.rtekind != RTE_RELATION || entry.inh || !entry.inFromCl) return;
  const Oid table = TableShownBy(entry.relid);
  if (!OidIsValid(table)) return;
  LockRelationOid(table, entry.rellockmode);
#if PG_VERSION_NUM >= 160000
  getRTEPermissionInfo(query.rteperminfos, &entry)->relid = table;
#endif
  entry.relid = table;
  entry.relkind = RELKIND_FOREIGN_TABLE;
  if (entry.alias == nullptr) entry.alias = makeAlias(entry.eref->aliasname, NIL);
  entry.securityQuals = lappend(NIL, makeBoolConst(true, false));
}

struct QueryLevel {
  ParseState* parser;
  const Query* query;
  const QueryLevel* outer;
};

// On a plant, a bare xmin in a subquery is that of the subquery's table. Here it has been found further out.
void RefuseOuterSystemColumn(const Var& column, const QueryLevel* level) {
  ParseState* const parser = level->parser;
  if (column.varattno >= 0 || column.location < 0 || parser->p_sourcetext == nullptr) return;
  const char* const name = NameStr(SystemAttributeDefinition(column.varattno)->attname);
  const char* const written = parser->p_sourcetext + strnlen(parser->p_sourcetext, column.location);
  if (pg_strncasecmp(written + strspn(written, "\""), name, strlen(name)) != 0) return;
  for (Index i = 0; i < column.varlevelsup && level != nullptr; ++i, level = level->outer) {
    for (Node* item : Each<Node>(level->query->jointree->fromlist)) {
      if (!IsA(item, RangeTblRef)) continue;
      if (!OidIsValid(TableShownBy(rt_fetch(As<RangeTblRef>(item)->rtindex, level->query->rtable)->relid)))
        continue;
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("the hub does not show the plants' system columns"),
              parser_errposition(parser, column.location));
    }
  }
}

bool VisitAnalyzed(Node* node, void* context) {
  if (node == nullptr) return false;
  const auto* const outer = As<QueryLevel>(context);
  if (IsA(node, Var)) RefuseOuterSystemColumn(*As<Var>(node), outer);
  if (!IsA(node, Query)) return expression_tree_walker(node, AsWalker(VisitAnalyzed), context);
  auto* const query = As<Query>(node);
  QueryLevel level{outer->parser, query, outer};
  query_tree_walker(query, AsWalker(VisitAnalyzed), &level, 0);
  for (RangeTblEntry* entry : Each<RangeTblEntry>(query->rtable)) PassOnOnly(*query, *entry);
  return false;
}

// For the parts of commands that PostgreSQL parses and stores without calling the hook.
bool RefuseOnly(Node* node, void* /*context*/) {
  if (node == nullptr || IsA(node, NotifyStmt) || IsA(node, CallStmt)) return false;
  if (IsA(node, ReturnStmt)) return RefuseOnly(As<ReturnStmt>(node)->returnval, nullptr);
  const auto* const name = As<RangeVar>(node);
  if (IsA(node, RangeVar) && !name->inh &&
      OidIsValid(TableShownBy(RangeVarGetRelid(name, AccessShareLock, true)))) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the hub cannot apply ONLY to \"%s\" in a policy, a rule or an unquoted function body",
                   name->relname),
            errhint("Put ONLY in a view, and use that."));
  }
  return raw_expression_tree_walker(node, AsWalker(RefuseOnly), nullptr);
}

void VisitCommand(Node* command, QueryLevel& top) {
  const auto refuse_in = [](Node* one, Node* other) {
    for (Node* part : {one, other}) RefuseOnly(part, nullptr);
  };
  switch (nodeTag(command)) {
    case T_CreateFunctionStmt:
      return refuse_in(As<CreateFunctionStmt>(command)->sql_body, nullptr);
    case T_CreatePolicyStmt:
      return refuse_in(As<CreatePolicyStmt>(command)->qual, As<CreatePolicyStmt>(command)->with_check);
    case T_AlterPolicyStmt:
      return refuse_in(As<AlterPolicyStmt>(command)->qual, As<AlterPolicyStmt>(command)->with_check);
    case T_RuleStmt:
      return refuse_in(As<RuleStmt>(command)->whereClause, As(As<RuleStmt>(command)->actions));
    default:
      VisitAnalyzed(As(UtilityContainsQuery(command)), &top);
  }
}

template <typename... Rest>
void AfterAnalysis(ParseState* parser, Query* query, Rest... rest) {
  QueryLevel top{parser, query};
  if (query->utilityStmt != nullptr) {
    VisitCommand(query->utilityStmt, top);
  } else {
    VisitAnalyzed(As(query), &top);
  }
  MarkUntypedNumbers(*parser, *query);
  if (next_analysis_hook != nullptr) next_analysis_hook(parser, query, rest...);
}

}  // namespace

// Only the hub itself makes views as a superuser.
Oid TableShownBy(Oid relation) {
  if (relation < FirstNormalObjectId || get_rel_relkind(relation) != RELKIND_VIEW) return InvalidOid;
  Relation view = relation_open(relation, AccessShareLock);
  Oid table = InvalidOid;
  for (const RangeTblEntry* entry : Each<RangeTblEntry>(get_view_query(view)->rtable)) {
    if (entry->relkind == RELKIND_FOREIGN_TABLE) table = entry->relid;
  }
  if (!superuser_arg(view->rd_rel->relowner)) table = InvalidOid;
  relation_close(view, AccessShareLock);
  return table;
}

void InstallPlantViews() {
  next_analysis_hook = post_parse_analyze_hook;
  post_parse_analyze_hook = AfterAnalysis;
}

// A foreign table cannot have policies.
bool ExcludesChildren(const RangeTblEntry& entry) { return entry.securityQuals != NIL; }

}  // namespace pgdiode::hub
