#include "hub/fdw/aggregates.h"

#include <string_view>

#include "hub/fdw/types.h"

extern "C" {
#include <catalog/pg_aggregate.h>
#include <libpq/pqformat.h>
#include <utils/fmgroids.h>
#include <utils/numeric.h>
}

// SerializeState() follows numeric_serialize() and its kin in PostgreSQL's utils/adt/numeric.c.
static_assert(PG_MAJORVERSION_NUM >= 15 && PG_MAJORVERSION_NUM <= 19, "check the formats of the states");

namespace pgdiode::hub {
namespace {

FormData_pg_aggregate AggregateDefinition(Oid function) {
  HeapTuple row = SearchSysCache1(AGGFNOID, ObjectIdGetDatum(function));
  if (!HeapTupleIsValid(row)) elog(ERROR, "cache lookup failed for aggregate %u", function);
  const FormData_pg_aggregate definition = *As<FormData_pg_aggregate>(GETSTRUCT(row));
  ReleaseSysCache(row);
  return definition;
}

Conversion ConversionFor(Oid serialization_function) {
  switch (serialization_function) {
    case F_INT8_AVG_SERIALIZE:
      return Conversion::kIntegerSum;
    case F_NUMERIC_POLY_SERIALIZE:
      return Conversion::kIntegerSquares;
    case F_NUMERIC_AVG_SERIALIZE:
      return Conversion::kNumericSum;
    case F_NUMERIC_SERIALIZE:
      return Conversion::kNumericSquares;
    default:
      return Conversion::kNone;
  }
}

bool HasSquares(Conversion conversion) {
  return conversion == Conversion::kIntegerSquares || conversion == Conversion::kNumericSquares;
}

bool IsFinite(Datum sum) {
  return !numeric_is_nan(DatumGetNumeric(sum)) && !numeric_is_inf(DatumGetNumeric(sum));
}

// A state holds a sum as numeric_send() gives it, but with its four header fields widened to 32 bits. It
// counts NaNs and infinities apart, so they are written as 0.
void AppendSum(StringInfo state, Datum sum) {
  if (!IsFinite(sum)) sum = NumericGetDatum(int64_to_numeric(0));
  bytea* const sent = DatumGetByteaP(DirectFunctionCall1(numeric_send, sum));
  StringInfoData fields{.data = VARDATA(sent), .len = static_cast<int>(VARSIZE(sent) - VARHDRSZ)};
  pq_sendint32(state, pq_getmsgint(&fields, 2));                      // The number of digits.
  pq_sendint32(state, static_cast<int16>(pq_getmsgint(&fields, 2)));  // The weight, which has a sign.
  pq_sendint32(state, pq_getmsgint(&fields, 2));                      // The sign.
  pq_sendint32(state, pq_getmsgint(&fields, 2));                      // The scale.
  pq_sendbytes(state, fields.data + fields.cursor, fields.len - fields.cursor);
}

// From PostgreSQL 19 on, a state holds a sum of integers in 128 bits.
void AppendInt128(StringInfo state, Datum sum) {
  const std::string_view text = DatumGetCString(DirectFunctionCall1(numeric_out, sum));
  const bool negative = text.starts_with('-');
  __uint128_t value = 0;
  for (const char digit : text.substr(negative ? 1 : 0)) value = 10 * value + (digit - '0');
  if (negative) value = -value;
  pq_sendint64(state, static_cast<uint64>(value >> 64));
  pq_sendint64(state, static_cast<uint64>(value));
}

}  // namespace

PartialAggregate DeparseAggregate(const Aggref& aggregate, Deparser& deparser) {
  if (aggregate.aggfnoid >= FirstGenbkiObjectId || aggregate.aggkind != AGGKIND_NORMAL ||
      aggregate.aggdistinct != NIL || aggregate.aggorder != NIL || list_length(aggregate.args) > 1) {
    return {};
  }
  const char* const name = get_func_name(aggregate.aggfnoid);
  const char* const filter = aggregate.aggfilter == nullptr
                                 ? ""
                                 : Compose(" FILTER (WHERE %s)", deparser.Sql(As(aggregate.aggfilter)));
  const auto call = [&](const char* function, const char* argument) {
    return Compose("pg_catalog.%s(%s)%s", function, argument, filter);
  };
  if (aggregate.aggstar) return {call(name, "*")};

  Node* const argument = As(As<TargetEntry>(linitial(aggregate.args))->expr);
  const bool orders = IsOneOf(name, {"min", "max"});
  const char* const x = deparser.Branch([&] {
    if (aggregate.aggfilter != nullptr) deparser.Assume(As(aggregate.aggfilter), IS_TRUE);
    return orders ? deparser.OrderedSql(argument, aggregate.inputcollid) : deparser.Sql(argument);
  });
  if (orders) return {aggregate.aggtype == BYTEAOID ? nullptr : call(name, x)};  // Of bytea, new in 18.
  const FormData_pg_aggregate definition = AggregateDefinition(aggregate.aggfnoid);
  if (!OidIsValid(definition.aggfinalfn))  // The state is the result.
    return {IsOneOf(name, {"count", "sum", "bool_and", "bool_or", "every", "bit_and", "bit_or"})
                ? call(name, x)
                : nullptr};

  // Aggregates with the same transition function may share a state, so each state is complete, whatever part
  // of it this aggregate needs.
  const char* const count = call("count", x);
  const auto sum = [&](const char* term) { return Compose("COALESCE(%s, '0')", call("sum", term)); };
  if (definition.aggtransfn == F_INT2_AVG_ACCUM || definition.aggtransfn == F_INT4_AVG_ACCUM)
    return {Compose("ARRAY[%s, %s]", count, sum(x))};
  if (definition.aggtransfn == F_FLOAT4_ACCUM || definition.aggtransfn == F_FLOAT8_ACCUM) {
    return {Compose("ARRAY[%s, %s, COALESCE(%s OPERATOR(pg_catalog.*) %s, '0')]::pg_catalog.float8[]", count,
                    sum(Compose("%s::pg_catalog.float8", x)), call("var_pop", x), count)};
  }
  const Conversion conversion = ConversionFor(definition.aggserialfn);
  if (conversion == Conversion::kNone) return {};
  SqlList sums;
  sums.Add(count);
  sums.Add(sum(x));
  if (HasSquares(conversion))
    sums.Add(sum(Compose("%s::pg_catalog.numeric OPERATOR(pg_catalog.*) %s::pg_catalog.numeric", x, x)));
  return {Compose("ARRAY[%s]::pg_catalog.numeric[]", sums.sql()), conversion};
}

Datum SerializeState(Conversion conversion, Datum sums) {
  Datum* items = nullptr;
  int length = 0;
  deconstruct_array(DatumGetArrayTypeP(sums), NUMERICOID, -1, false, TYPALIGN_INT, &items, nullptr, &length);
  if (length != (HasSquares(conversion) ? 3 : 2))
    elog(ERROR, "a mirror sent %d sums for an aggregate", length);

  StringInfoData state;
  pq_begintypsend(&state);
  // A sum that is not finite is counted below, as one such value.
  pq_sendint64(&state,
               DatumGetInt64(DirectFunctionCall1(numeric_int8, items[0])) - (IsFinite(items[1]) ? 0 : 1));
  const bool of_numerics = conversion == Conversion::kNumericSum || conversion == Conversion::kNumericSquares;
  const auto append = of_numerics || PG_MAJORVERSION_NUM < 19 ? AppendSum : AppendInt128;
  for (int i = 1; i < length; ++i) append(&state, items[i]);
  if (of_numerics) {
    pq_sendint32(&state, 0);  // maxScale and maxScaleCount, which only window functions use.
    pq_sendint64(&state, 0);
    const char* const sum = DatumGetCString(DirectFunctionCall1(numeric_out, items[1]));
    for (const char* special : {"NaN", "Infinity", "-Infinity"})
      pq_sendint64(&state, strcmp(sum, special) == 0 ? 1 : 0);
  }
  return PointerGetDatum(pq_endtypsend(&state));
}

}  // namespace pgdiode::hub
