#include "pgext/history/bounds.h"

#include <cmath>
#include <optional>

#include "pgext/shared/history_values.h"

extern "C" {
#include <optimizer/clauses.h>
#include <utils/array.h>
#include <utils/date.h>
#include <utils/numeric.h>
#include <utils/typcache.h>
#include <utils/uuid.h>
}

namespace pgdiode::kept {
namespace {

bool IsWhole(Oid type) { return type == INT2OID || type == INT4OID || type == INT8OID; }
bool IsTime(Oid type) { return type == DATEOID || type == TIMESTAMPOID || type == TIMESTAMPTZOID; }
bool IsFractional(Oid type) { return type == NUMERICOID || type == FLOAT8OID; }
bool IsString(Oid type) { return type == TEXTOID || type == UUIDOID; }

Oid ComparedType(Oid type) { return getBaseType(type) == VARCHAROID ? TEXTOID : getBaseType(type); }

// PostgreSQL casts a whole number to compare it with a numeric or a float8, as extract() gives.
Node* Uncast(Node* side) {
  constexpr std::array<Oid, 6> kCasts{F_NUMERIC_INT2, F_NUMERIC_INT4, F_NUMERIC_INT8,
                                      F_FLOAT8_INT2,  F_FLOAT8_INT4,  F_FLOAT8_INT8};
  const bool is_cast = IsA(side, FuncExpr) && std::ranges::count(kCasts, As<FuncExpr>(side)->funcid) > 0;
  return Unlabelled(is_cast ? As(linitial(As<FuncExpr>(side)->args)) : side);
}

int StrategyOf(Oid comparison, Oid type) {
  return get_op_opfamily_strategy(comparison, lookup_type_cache(type, TYPECACHE_BTREE_OPFAMILY)->btree_opf);
}

struct Comparison {
  Oid op;
  Oid collation;
  List* sides;
};

Comparison PartsOf(const Expr* clause) {
  if (const auto* plain = As<OpExpr>(clause); IsA(clause, OpExpr))
    return {plain->opno, plain->inputcollid, plain->args};
  const auto* const array = As<ScalarArrayOpExpr>(clause);
  return {array->opno, array->inputcollid, array->args};
}

Oid TypeOfValue(Oid comparison) {
  Oid left = InvalidOid;
  Oid right = InvalidOid;
  op_input_types(comparison, &left, &right);
  return right;
}

struct Around {
  int64 low = INT64_MIN;
  int64 high = INT64_MAX;
  bool exact = false;
};

// By how much the session's local times repeat or leap within two days of that time.
int64 LeapAround(int64 micros) {
  constexpr pg_time_t kNear = pg_time_t{2} * SECS_PER_DAY;
  int64 seconds = 0;
  for (pg_time_t from = micros / USECS_PER_SEC - kNear;;) {
    std::array<long, 2> offsets{};  // NOLINT(google-runtime-int)
    int is_summer = 0;
    pg_time_t next = 0;
    const int found = pg_next_dst_boundary(&from, offsets.data(), &is_summer, &next, &offsets[1], &is_summer,
                                           session_timezone);
    if (found < 0) return USECS_PER_DAY;
    if (found == 0 || next > micros / USECS_PER_SEC + kNear) return seconds * USECS_PER_SEC;
    seconds += std::abs(offsets[1] - offsets[0]);
    from = next;
  }
}

// The whole numbers next to a numeric or a float8. If it lies between two, `low` is the greater.
Around WholeNumbersAt(Datum value, Oid type) {
  constexpr int64 kMostExact = int64{1} << 53;
  const auto rounded = [&](PGFunction of_numeric, PGFunction of_float) {
    return DatumGetFloat8(type == FLOAT8OID ? DirectFunctionCall1(of_float, value)
                                            : DirectFunctionCall1(numeric_float8_no_overflow,
                                                                  DirectFunctionCall1(of_numeric, value)));
  };
  const double above = rounded(numeric_ceil, dceil);
  const double below = rounded(numeric_floor, dfloor);
  if (std::isnan(above) || above >= static_cast<double>(kMostExact)) return {kMostExact - 1, INT64_MAX};
  if (below <= static_cast<double>(-kMostExact)) return {INT64_MIN, 1 - kMostExact};
  return {static_cast<int64>(above), static_cast<int64>(below), above == below};
}

// The values of a time column that stand for a time of another type.
Around Converted(Datum value, Oid type, Oid column) {
  constexpr int64 kNearDays = 700'000;  // No conversion overflows.
  const int64 days = type == DATEOID ? DatumGetDateADT(value) : DatumGetInt64(value) / USECS_PER_DAY;
  if (days < -kNearDays || days > kNearDays) return {};
  if (type == DATEOID) value = TimestampGetDatum(days * USECS_PER_DAY);
  if (column == TIMESTAMPTZOID) value = DirectFunctionCall1(timestamp_timestamptz, value);
  if (type == TIMESTAMPTZOID) value = DirectFunctionCall1(timestamptz_timestamp, value);
  const int64 micros = InFiles(value, TIMESTAMPOID);
  const int64 slack = type == TIMESTAMPTZOID ? LeapAround(micros) : 0;
  if (column != DATEOID) return {micros - slack, micros + slack, slack == 0};
  const auto day_of = [](int64 time) { return time / USECS_PER_DAY - (time % USECS_PER_DAY < 0 ? 1 : 0); };
  return {day_of(micros - slack), day_of(micros + slack), slack == 0 && micros % USECS_PER_DAY == 0};
}

// Nothing if the files may spell it otherwise.
std::optional<std::string_view> BytesInFiles(Datum value, Oid type) {
  if (type == UUIDOID) return std::string_view(static_cast<const char*>(DatumGetPointer(value)), UUID_LEN);
  const std::string_view bytes = TextDatumGetCString(value);
  const bool ascii = std::ranges::none_of(bytes, [](char byte) { return IS_HIGHBIT_SET(byte); });
  return ascii || GetDatabaseEncoding() == PG_UTF8 ? std::optional(bytes) : std::nullopt;
}

template <typename T>
bool AnyBetween(std::span<T> sorted, T least, T greatest) {
  const auto next = std::ranges::lower_bound(sorted, least);
  return next != sorted.end() && *next <= greatest;
}

// Those that are not null.
std::span<Datum> ValuesOf(const Bound& bound) {
  if (bound.value.isnull) return {};
  if (!bound.any) return {As<Datum>(&bound.value.value), 1};
  ArrayType* const array = DatumGetArrayTypeP(bound.value.value);
  const TypeCacheEntry* const type = lookup_type_cache(ARR_ELEMTYPE(array), 0);
  Datum* values = nullptr;
  bool* nulls = nullptr;
  int count = 0;
  deconstruct_array(array, type->type_id, type->typlen, type->typbyval, type->typalign, &values, &nulls,
                    &count);
  size_t kept = 0;
  for (int i = 0; i < count; ++i) {
    if (!nulls[i]) values[kept++] = values[i];
  }
  return {values, kept};
}

}  // namespace

int64 InFiles(Datum value, Oid type) {
  if (type == INT2OID) return DatumGetInt16(value);
  if (type == INT4OID) return DatumGetInt32(value);
  if (type == DATEOID) return Since1970(DatumGetDateADT(value), kEpochDays, INT32_MAX);
  return type == INT8OID ? DatumGetInt64(value) : Since1970(DatumGetInt64(value), kEpochMicros, INT64_MAX);
}

bool AreAlike(Oid column, Oid field) {
  return IsWhole(column) ? IsWhole(field) : column == (field == VARCHAROID ? TEXTOID : field);
}

Expr* AsBound(PlannerInfo* root, const RelOptInfo& rel, Expr* clause) {
  const auto is_ours = [&](void* side) {
    return bms_is_member(static_cast<int>(rel.relid), pull_varnos(root, As(side)));
  };
  const bool is_any = IsA(clause, ScalarArrayOpExpr) && As<ScalarArrayOpExpr>(clause)->useOr;
  if ((!is_any && !IsA(clause, OpExpr)) || list_length(PartsOf(clause).sides) != 2) return nullptr;
  if (IsA(clause, OpExpr) && is_ours(ValueOfBound(clause)) &&
      get_commutator(PartsOf(clause).op) != InvalidOid) {
    clause = CopyOf(clause);
    CommuteOpExpr(As<OpExpr>(clause));
  }
  const auto [op, collation, sides] = PartsOf(clause);
  Node* const column = Uncast(As(linitial(sides)));
  Node* const value = As(ValueOfBound(clause));
  if (!IsA(column, Var) || !is_ours(column) || is_ours(value) || contain_volatile_functions(value) ||
      contain_subplans(value) || op >= FirstNormalObjectId)
    return nullptr;
  const Oid type = ComparedType(exprType(column));
  const Oid other = TypeOfValue(op);
  const bool alike = (IsWhole(type) && (IsWhole(other) || IsFractional(other))) ||
                     (IsTime(type) && IsTime(other)) || (IsString(type) && type == other);
  const int strategy = alike ? StrategyOf(op, IsFractional(other) ? other : type) : 0;
  if (strategy == 0 || (strategy != BTEqualStrategyNumber && (IsString(type) || !IsA(clause, OpExpr))))
    return nullptr;
  const bool by_bytes =
      type != TEXTOID || (collation != InvalidOid && get_collation_isdeterministic(collation) &&
                          get_collation_isdeterministic(exprCollation(column)));
  return by_bytes ? clause : nullptr;
}

const Var& ColumnOfBound(const Expr* clause) { return *As<Var>(Uncast(As(linitial(PartsOf(clause).sides)))); }

Expr* ValueOfBound(const Expr* clause) { return As<Expr>(lsecond(PartsOf(clause).sides)); }

PlannedBounds PlanBounds(PlannerInfo* root, const RelOptInfo& rel, const List* clauses) {
  check_stack_depth();
  PlannedBounds planned{};
  const auto add = [](PlannedBounds& to, void* description, void* value) {
    to = {lappend(to.descriptions, description), lappend(to.values, value)};
  };
  for (Expr* clause : Items<Expr>(clauses)) {
    if (const Expr* const bound = AsBound(root, rel, clause)) {
      const Var& column = ColumnOfBound(bound);
      add(planned,
          list_make4_oid(static_cast<Oid>(column.varattno), ComparedType(column.vartype), PartsOf(bound).op,
                         IsA(bound, OpExpr) ? 0U : 1U),
          ValueOfBound(bound));
    } else if (is_orclause(clause)) {
      PlannedBounds arms{};
      for (Expr* arm : Items<Expr>(As<BoolExpr>(clause)->args)) {
        const PlannedBounds own = PlanBounds(root, rel, make_ands_implicit(arm));
        add(arms, own.descriptions, own.values);
      }
      if (!list_member_ptr(arms.descriptions, NIL)) add(planned, arms.descriptions, arms.values);
    }
  }
  return planned;
}

std::span<Bound> PrepareBounds(const PlannedBounds& planned, PlanState* parent) {
  const auto bounds = Allocate<Bound>(list_length(planned.descriptions));
  for (size_t i = 0; i < bounds.size(); ++i) {
    List* const description = Items<List>(planned.descriptions)[i];
    Node* const value = Items(planned.values)[i];
    if (IsA(description, List)) {
      bounds[i] = {.column = -1, .arms = Allocate<std::span<Bound>>(list_length(description))};
      for (size_t arm = 0; arm < bounds[i].arms.size(); ++arm)
        bounds[i].arms[arm] =
            PrepareBounds({Items<List>(description)[arm], Items<List>(As<List>(value))[arm]}, parent);
      continue;
    }
    const Oid type = lsecond_oid(description);
    const Oid comparison = lthird_oid(description);
    const Oid other = TypeOfValue(comparison);
    bounds[i] = {static_cast<AttrNumber>(linitial_oid(description)),
                 type,
                 other,
                 comparison,
                 StrategyOf(comparison, IsFractional(other) ? other : type),
                 lfourth_oid(description) != 0,
                 ExecInitExpr(As<Expr>(value), parent)};
  }
  return bounds;
}

void Bound::Evaluate(ExprContext* context) {
  for (const std::span<Bound> arm : arms) {
    for (Bound& bound : arm) bound.Evaluate(context);
  }
  if (!arms.empty()) return;
  value.value = ExecEvalExpr(expression, context, &value.isnull);
  const std::span<Datum> values = ValuesOf(*this);
  listed = strategy == BTEqualStrategyNumber || values.empty();
  low = INT64_MAX;
  high = INT64_MIN;
  numbers = Allocate<int64>(values.size());
  strings = Allocate<std::string_view>(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    Around around;
    if (IsString(column_type)) {
      const auto bytes = BytesInFiles(values[i], column_type);
      strings[i] = bytes.value_or("");
      around.exact = bytes.has_value();
    } else if (IsFractional(value_type)) {
      around = WholeNumbersAt(values[i], value_type);
    } else if (IsWhole(column_type) || column_type == value_type) {
      const int64 number = InFiles(values[i], value_type);
      around = {number, number, IsWhole(column_type) || number != kTooLateTimestamp};
    } else {
      around = Converted(values[i], value_type, column_type);
    }
    listed &= around.exact;
    numbers[i] = around.low;
    if (around.exact && strategy == BTLessStrategyNumber && around.high > INT64_MIN) --around.high;
    if (around.exact && strategy == BTGreaterStrategyNumber && around.low < INT64_MAX) ++around.low;
    low = std::min(low, strategy < BTEqualStrategyNumber ? INT64_MIN : around.low);
    high = std::max(high, strategy > BTEqualStrategyNumber ? INT64_MAX : around.high);
  }
  std::ranges::sort(numbers);
  std::ranges::sort(strings);
}

bool Bound::Fits(const parquet::Field& field) const {
  return (listed || !IsString(column_type)) && AreAlike(column_type, field.type_oid);
}

bool Bound::MayHoldIn(int64 least, int64 greatest) const {
  return listed ? AnyBetween(numbers, least, greatest) : low <= greatest && least <= high;
}

bool Bound::MayHoldIn(const parquet::Chunk& chunk) const {
  if (chunk.nulls == chunk.rows) return false;
  if (!chunk.min.present) return true;
  return IsString(column_type) ? AnyBetween(strings, chunk.min.bytes, chunk.max.bytes)
                               : MayHoldIn(chunk.min.number, chunk.max.number);
}

bool Bound::HoldsThroughout(const parquet::Chunk& chunk) const {
  if (chunk.nulls > 0 || !chunk.min.present) return false;
  return listed ? chunk.min == chunk.max && MayHoldIn(chunk)
                : low <= chunk.min.number && chunk.max.number <= high;
}

std::span<uint32> Bound::Filter(const parquet::Column& values, std::span<uint32> rows) const {
  size_t left = 0;
  const auto keep = [&](const auto& holds) {
    for (const uint32 row : rows) {
      if (holds(row) && values.present[row] != 0) rows[left++] = row;
    }
  };
  if (IsString(column_type)) {
    keep([&](uint32 row) { return std::ranges::binary_search(strings, values.strings[row]); });
  } else {
    keep([&](uint32 row) {
      const int64 number = values.numbers[row];
      return low <= number && number <= high && MayHoldIn(number, number);
    });
  }
  return rows.first(left);
}

bool MayTouch(const Table& table, std::span<const Bound> bounds, int64 from, int64 to) {
  int64 least = from == 0 ? INT64_MIN : table.ValueAt(from);
  int64 greatest = to > HistoryIndex::kYear2100 ? INT64_MAX : table.ValueAt(to) - 1;
  for (const Bound& bound : bounds) {
    const auto may_touch = [&](std::span<const Bound> arm) { return MayTouch(table, arm, from, to); };
    if (!bound.arms.empty() && std::ranges::none_of(bound.arms, may_touch)) return false;
    if (bound.column != table.time) continue;
    if (!bound.MayHoldIn(least, greatest)) return false;
    least = std::max(least, bound.low);
    greatest = std::min(greatest, bound.high);
  }
  return least <= greatest;
}

}  // namespace pgdiode::kept
