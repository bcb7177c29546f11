#include "hub/fdw/inlined_body.h"

extern "C" {
#include <catalog/pg_language.h>
#include <catalog/pg_proc.h>
#include <executor/functions.h>
#include <optimizer/optimizer.h>
#include <parser/analyze.h>
#include <tcop/tcopprot.h>
}

namespace pgdiode::hub {
namespace {

HeapTuple FunctionRow(Oid function) {
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) elog(ERROR, "cache lookup failed for function %u", function);
  return row;
}

char* TextColumn(HeapTuple function, AttrNumber column) {
  bool is_null = false;
  const Datum value = SysCacheGetAttr(PROCOID, function, column, &is_null);
  return is_null ? nullptr : TextDatumGetCString(value);
}

// These two give null unless the body is one statement.
Query* StoredBody(const char* nodes) {
  Node* const body = As(stringToNode(nodes));
  if (!IsA(body, List)) return As<Query>(body);
  const List* const statements = As<List>(linitial(As<List>(body)));
  return list_length(statements) == 1 ? As<Query>(linitial(statements)) : nullptr;
}

Query* AnalyseBody(HeapTuple function, const FunctionUse& use, Oid result) {
  const char* const source = TextColumn(function, Anum_pg_proc_prosrc);
  const List* const statements = pg_parse_query(source);
  if (list_length(statements) != 1) return nullptr;
  auto* const statement = As<RawStmt>(linitial(statements));
  if (!IsA(statement->stmt, SelectStmt) || As<SelectStmt>(statement->stmt)->fromClause != NIL) return nullptr;
  FuncExpr* const call =
      makeFuncExpr(use.function, result, expand_function_arguments(use.arguments, false, result, function),
                   InvalidOid, use.collation, COERCE_EXPLICIT_CALL);
  ParseState* const parser = make_parsestate(nullptr);
  parser->p_sourcetext = source;
  sql_fn_parser_setup(parser, prepare_sql_fn_parse_info(function, As(call), use.collation));
  return transformTopLevelStmt(parser, statement);
}

}  // namespace

Query* ScalarBodyOf(Node* call) {
  const FunctionUse use = FunctionUse::Of(call);
  if ((!IsA(call, FuncExpr) && !IsA(call, OpExpr)) || use.function < FirstNormalObjectId) return nullptr;
  HeapTuple row = FunctionRow(use.function);
  const auto& function = *As<FormData_pg_proc>(GETSTRUCT(row));
  if (function.prolang != SQLlanguageId || function.prokind != PROKIND_FUNCTION || function.prosecdef ||
      function.proretset || function.prorettype == RECORDOID ||
      !heap_attisnull(row, Anum_pg_proc_proconfig, nullptr))
    return nullptr;
  const char* const stored = TextColumn(row, Anum_pg_proc_prosqlbody);
  Query* const body = stored != nullptr ? StoredBody(stored) : AnalyseBody(row, use, exprType(call));
  const bool is_expression = body != nullptr && body->commandType == CMD_SELECT && body->rtable == NIL &&
                             body->cteList == NIL && !body->hasSubLinks;
  return is_expression ? body : nullptr;
}

const char* SourceOf(Oid function) { return TextColumn(FunctionRow(function), Anum_pg_proc_prosrc); }

}  // namespace pgdiode::hub
