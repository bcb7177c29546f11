#include "hub/fdw/each.h"

#include "hub/fdw/stubs.h"

extern "C" {
#include <catalog/namespace.h>
}

namespace pgdiode::hub {
namespace {

constexpr const char* kExample =
    "Write FROM pgdiode.each($$ SELECT max(ts) FROM readings $$) AS t (historian text, ts timestamptz).";

// The plant's collation may be nondeterministic, which a database's own never is.
const char* ConvertedSql(const char* name, Oid type, int32 typmod) {
  if (!IsPortable(type)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("pgdiode.each() cannot give a column of type %s", format_type_be(type)),
            errhint("Declare it as text."));
  }
  return psprintf("%1$s::%2$s%3$s AS %1$s", name,
                  typmod < 0 ? TypeSql(type) : format_type_with_typemod(type, typmod),
                  type_is_collatable(type) ? R"( COLLATE pg_catalog."default")" : "");
}

}  // namespace

bool IsCallOfEach(Node* node) { return CallsOwnFunction(node, "each"); }

bool IsRowsOfEach(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_FUNCTION && list_length(entry.functions) == 1 && !entry.funcordinality &&
         IsCallOfEach(As<RangeTblFunction>(linitial(entry.functions))->funcexpr);
}

const Part* PartOfEach(const RangeTblEntry& entry) {
  if (!IsRowsOfEach(entry)) return nullptr;
  const auto& function = *As<RangeTblFunction>(linitial(entry.functions));
  if (linitial_oid(function.funccoltypes) != TEXTOID ||
      !IsOneOf(strVal(linitial(function.funccolnames)), {"historian"})) {
    ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
            errmsg("the first column of pgdiode.each() must be historian, of type text"),
            errhint("%s", kExample));
  }
  SqlList names;
  SqlList converted;
  for (int i = kHistorianColumn; i < function.funccolcount; ++i) {
    const char* const name = psprintf("c%d", i + 1);
    names.Add(name);
    converted.Add(
        ConvertedSql(name, list_nth_oid(function.funccoltypes, i), list_nth_int(function.funccoltypmods, i)));
  }
  auto* const use = New<TableUse>(TableUse{get_relname_relid("plants", get_namespace_oid("pgdiode", false))});
  use->is_readers_query = true;
  return New<Part>(
      Part{.sql = psprintf(names.empty() ? "SELECT %s FROM (%s) q" : "SELECT %s FROM (%s) q (%s)",
                           converted.sql(), TableSlotSql(0), names.sql()),
           .needs = {.parameters = As<FuncExpr>(function.funcexpr)->args,
                     .tables = lappend(NIL, use),
                     .encodings = PlantEncodings(use->table)}});
}

// It may end with a semicolon, or with a comment.
const char* ReadersQuerySql(NullableDatum query) {
  if (query.isnull) {
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED), errmsg("the query of pgdiode.each() is null"));
  }
  const std::string_view sql = TextDatumGetCString(query.value);
  return psprintf("%s\n", pnstrdup(sql.data(), sql.find_last_not_of("; \t\r\n") + 1));
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_each);
Datum pgdiode_each(FunctionCallInfo /*fcinfo*/) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("pgdiode.each() must be a plain item of FROM, without WITH ORDINALITY"),
          errhint("%s", pgdiode::hub::kExample));
}

}  // extern "C"
#pragma GCC visibility pop
