#include "hub/fdw/stubs.h"

#include <optional>

#include "hub/fdw/options.h"
#include "hub/fdw/own_tables.h"
#include "hub/fdw/plant_rules.h"
#include "hub/fdw/readings.h"

extern "C" {
#include <access/xact.h>
#include <catalog/dependency.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_namespace.h>
#include <commands/defrem.h>
#include <foreign/foreign.h>
#include <nodes/pathnodes.h>
#include <nodes/supportnodes.h>
#include <optimizer/optimizer.h>
#include <optimizer/planmain.h>
#include <parser/parse_coerce.h>
#include <parser/parse_type.h>
}

namespace pgdiode::hub {
namespace {

constexpr int32 kOmittedTypmod = -3;  // No null of the query's own has it.

Stub* StubOfRow(std::span<Datum> row) {
  return New<Stub>(Stub{DatumGetObjectId(row[0]), DatumGetObjectId(row[1]), DatumGetObjectId(row[2]),
                        static_cast<Stub::Kind>(DatumGetChar(row[3])), DatumGetBool(row[4]),
                        TextDatumGetCString(row[5]), TextDatumGetCString(row[6]), TextList(row[7]),
                        TextList(row[8]), TextDatumGetCString(row[9]), TextDatumGetCString(row[10]),
                        TextDatumGetCString(row[11])});
}

const char* Describe(const Stub& stub) {
  if (stub.kind != Stub::Kind::kCast)
    return psprintf("%s %s", stub.kind == Stub::Kind::kOperator ? "operator" : "function", stub.name_sql);
  return psprintf("cast from %s to %s", As<char>(linitial(stub.types_sql)),
                  format_type_be(get_func_rettype(stub.function)));
}

const char* WayRound(const Stub& stub) {
  if (stub.kind == Stub::Kind::kCast) return "Cast the value to another type first.";
  return stub.is_overload ? "To use the built-in one, cast the arguments to its types."
                          : "One of the hub's SQL files can define a function of that name.";
}

void RequireSendable(const Stub& stub) {
  if (*stub.refusal == '\0') return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a hub cannot call the plants' own %s, since %s", Describe(stub), stub.refusal),
          errhint("%s", WayRound(stub)));
}

void RefuseCallOnHub(const Stub* stub) {
  if (stub == nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the hub cannot send this call of a plants' function that returns rows"),
            errhint("Call it in FROM, with arguments that use no table and no subquery."));
  }
  RequireSendable(*stub);
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("the plants' own %s runs only on a plant, and the hub cannot send this use of it",
                 Describe(*stub)),
          errhint("Apply it to one historian's rows: join on historian, and group by it. If it needs no "
                  "table, select it FROM pgdiode.plants. %s",
                  WayRound(*stub)));
}

bool UsesPlainColumn(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  return IsA(node, Var) ? As<Var>(node)->varlevelsup == 0 : AnyChild(node, UsesPlainColumn);
}

// The planner works a call out by itself if it uses no column. So it gets a volatile last argument, which is
// never sent.
Node* NewAnchor() {
  return As(
      makeFuncExpr(F_CLOCK_TIMESTAMP, TIMESTAMPTZOID, NIL, InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
}

// A cast has no schema, so it also catches the hub's own queries, and those by which tools read its catalog.
// Where no plant's row is about, it is the conversion by text that PostgreSQL has without it.
bool ConvertsByText(const Stub& stub, Oid source) {
  return stub.kind == Stub::Kind::kCast && !AnyOpenQueryScans() &&
         (TypeCategory(source) == TYPCATEGORY_STRING ||
          TypeCategory(get_func_rettype(stub.function)) == TYPCATEGORY_STRING);
}

Datum RunOnHub(FunctionCallInfo call) {
  const Stub* const stub = FindStub(call->flinfo->fn_oid);
  const Oid source = get_fn_expr_argtype(call->flinfo, 0);
  if (stub == nullptr || !OidIsValid(source) || !ConvertsByText(*stub, source)) RefuseCallOnHub(stub);
  Oid output = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(source, &output, &is_varlena);
  Oid input = InvalidOid;
  Oid parameter = InvalidOid;
  getTypeInputInfo(get_func_rettype(call->flinfo->fn_oid), &input, &parameter);
  return OidInputFunctionCall(input, OidOutputFunctionCall(output, call->args[0].value), parameter, -1);
}

// What the planner takes in place of a call of a stub, or of pgdiode.called_with().
Node* PlanCall(const SupportRequestSimplify& request) {
  auto* const call = As<FuncExpr>(copyObjectImpl(request.fcall));
  for (int i = 0; i < list_length(call->args); ++i) {
    void*& argument = lfirst(list_nth_cell(call->args, i));
    if (CallsOwnFunction(As(argument), "omitted"))
      argument = makeNullConst(exprType(As(argument)), kOmittedTypmod, exprCollation(As(argument)));
  }
  const Stub* const stub = FindStub(call->funcid);
  if (stub == nullptr || (stub->kind == Stub::Kind::kCast && !PlannedQueryReadsPlants())) return As(call);
  RequireSendable(*stub);
  // The statement then has a transaction on each mirror, whose end undoes what the function sets.
  if (request.root != nullptr) record_plan_function_dependency(request.root, call->funcid);
  if (list_length(call->args) <= list_length(stub->types_sql) && !UsesPlainColumn(As(call->args), nullptr))
    call->args = lappend(call->args, NewAnchor());
  return As(call);
}

// What a command of an SQL file defines.
struct FilesDefinition {
  Stub::Kind kind;
  List* name = NIL;
  List* types = NIL;  // TypeNames. Those of a cast are its source and its target.
};

List* InputTypes(const List* parameters) {
  List* types = NIL;
  for (const FunctionParameter* each : Each<FunctionParameter>(parameters)) {
    if (each->mode != FUNC_PARAM_OUT && each->mode != FUNC_PARAM_TABLE) types = lappend(types, each->argType);
  }
  return types;
}

std::optional<FilesDefinition> DefinitionIn(Node* command) {
  if (const auto* const function = As<CreateFunctionStmt>(command); IsA(command, CreateFunctionStmt))
    return FilesDefinition{Stub::Kind::kFunction, function->funcname, InputTypes(function->parameters)};
  if (const auto* const cast = As<CreateCastStmt>(command); IsA(command, CreateCastStmt))
    return FilesDefinition{Stub::Kind::kCast, NIL, lappend(lappend(NIL, cast->sourcetype), cast->targettype)};
  if (const auto* const domain = As<CreateDomainStmt>(command); IsA(command, CreateDomainStmt))
    return FilesDefinition{Stub::Kind::kType, domain->domainname};
  if (!IsA(command, DefineStmt)) return std::nullopt;
  const auto& define = *As<DefineStmt>(command);
  if (define.kind == OBJECT_AGGREGATE && !define.oldstyle)
    return FilesDefinition{Stub::Kind::kFunction, define.defnames,
                           InputTypes(As<List>(linitial(define.args)))};
  if (define.kind != OBJECT_OPERATOR) return std::nullopt;
  FilesDefinition op{Stub::Kind::kOperator, define.defnames};
  for (DefElem* part : Each<DefElem>(define.definition)) {
    if (IsOneOf(part->defname, {"leftarg"})) op.types = lcons(defGetTypeName(part), op.types);
    if (IsOneOf(part->defname, {"rightarg"})) op.types = lappend(op.types, defGetTypeName(part));
  }
  return op;
}

Oid SchemaOf(const Stub& stub) {
  const ObjectAddress address{stub.catalog, stub.object, 0};
  return get_object_namespace(&address);
}

bool StillExists(const Stub& stub) {
  const ObjectAddress address{stub.catalog, stub.object, 0};
  return getObjectDescription(&address, true) != nullptr;
}

// Without its stub, an overload's calls would go to the built-in function. So it yields only to its very
// twin.
bool IsInTheWay(const Stub& stub, const FilesDefinition& definition) {
  if (stub.kind != definition.kind) return false;
  const bool is_cast = stub.kind == Stub::Kind::kCast;
  if ((!is_cast && !IsOneOf(stub.name, {strVal(llast(definition.name))})) || !StillExists(stub)) return false;
  if (!stub.is_overload) return true;
  char* unused = nullptr;
  if (!is_cast && QualifiedNameGetCreationNamespace(definition.name, &unused) != SchemaOf(stub)) return false;
  if (stub.kind == Stub::Kind::kType) return true;
  Oid* types = nullptr;
  int count = 0;
  const Oid result = get_func_signature(stub.function, &types, &count);
  bool same = list_length(definition.types) == count + (is_cast ? 1 : 0);
  for (int i = 0; same && i < list_length(definition.types); ++i)
    same = LookupTypeNameOid(nullptr, As<TypeName>(list_nth(definition.types, i)), true) ==
           (i < count ? types[i] : result);
  return same;
}

List* AllStubs() {
  List* stubs = NIL;
  ReadOwnTable("stubs", InvalidOid, 0, [&](std::span<Datum> row) { stubs = lappend(stubs, StubOfRow(row)); });
  return stubs;
}

// The files' role owns a schema that only stubs need, so a file that makes it may take it as it is.
bool WasMadeForStubs(const char* name) {
  const Oid schema = get_namespace_oid(name, true);
  HeapTuple row = SearchSysCacheCopy1(NAMESPACEOID, ObjectIdGetDatum(schema));
  if (row == nullptr || As<FormData_pg_namespace>(GETSTRUCT(row))->nspowner != GetUserId()) return false;
  for (const Stub* stub : Each<Stub>(AllStubs())) {
    if (stub->kind != Stub::Kind::kCast && StillExists(*stub) && SchemaOf(*stub) == schema) return true;
  }
  return false;
}

}  // namespace

bool CallsOwnFunction(Node* node, const char* name) {
  if (!IsA(node, FuncExpr)) return false;
  const Oid function = As<FuncExpr>(node)->funcid;
  return function >= FirstNormalObjectId && IsOneOf(get_func_name(function), {name}) &&
         get_func_namespace(function) == get_namespace_oid("pgdiode", false);
}

const Stub* FindStub(Oid function) {
  const Stub* stub = nullptr;
  if (function >= FirstNormalObjectId)
    ReadOwnTable("stubs", F_OIDEQ, ObjectIdGetDatum(function),
                 [&](std::span<Datum> row) { stub = StubOfRow(row); });
  return stub;
}

bool ContainsStub(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  return (IsA(node, FuncExpr) && FindStub(As<FuncExpr>(node)->funcid) != nullptr) ||
         AnyChild(node, ContainsStub);
}

void RemoveAnchors(Node* node) {
  VisitChildren(node, [](Node* child) { RemoveAnchors(child); });
  auto* const call = As<FuncExpr>(node);
  if (const Stub* stub = IsA(node, FuncExpr) ? FindStub(call->funcid) : nullptr)
    call->args = list_truncate(call->args, list_length(stub->types_sql));
}

bool IsOmittedArgument(const Node* argument) { return exprTypmod(argument) == kOmittedTypmod; }

const Stub* StubBehind(Oid table) {
  const char* const function = TextOption(GetForeignTable(table)->options, "calls");
  return function == nullptr ? nullptr : FindStub(atooid(function));
}

bool IsCalledTable(Oid table) { return TextOption(GetForeignTable(table)->options, "calls") != nullptr; }

List* ArgumentsGivenBy(Node* condition) {
  return CallsOwnFunction(condition, "called_with") ? As<FuncExpr>(condition)->args : NIL;
}

void MakeWayForCommand(PlannedStmt*& statement) {
  if (const auto* const schema = As<CreateSchemaStmt>(statement->utilityStmt);
      IsA(schema, CreateSchemaStmt) && schema->schemaname != nullptr && schema->schemaElts == NIL &&
      WasMadeForStubs(schema->schemaname)) {
    statement = As<PlannedStmt>(copyObjectImpl(statement));
    As<CreateSchemaStmt>(statement->utilityStmt)->if_not_exists = true;
  }
  const std::optional<FilesDefinition> definition = DefinitionIn(statement->utilityStmt);
  if (!definition) return;
  for (const Stub* stub : Each<Stub>(AllStubs())) {
    const ObjectAddress address{stub->catalog, stub->object, 0};
    if (IsInTheWay(*stub, *definition)) performDeletion(&address, DROP_RESTRICT, 0);
  }
  CommandCounterIncrement();
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_stub);
Datum pgdiode_stub(PG_FUNCTION_ARGS) { return pgdiode::hub::RunOnHub(fcinfo); }

PG_FUNCTION_INFO_V1(pgdiode_plan_stub);
Datum pgdiode_plan_stub(PG_FUNCTION_ARGS) {
  auto* const request = pgdiode::hub::As<SupportRequestSimplify>(PG_GETARG_POINTER(0));
  PG_RETURN_POINTER(IsA(request, SupportRequestSimplify) ? pgdiode::hub::PlanCall(*request) : nullptr);
}

}  // extern "C"
#pragma GCC visibility pop
