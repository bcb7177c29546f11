#include "hub/fdw/disputed_times.h"

#include <algorithm>
#include <utility>

#include "hub/fdw/deparser.h"
#include "hub/fdw/own_tables.h"
#include "hub/fdw/session_settings.h"
#include "hub/fdw/settings.h"
#include "pgext/zone_offsets.h"

extern "C" {
#include <access/xact.h>
#include <catalog/pg_proc.h>
#include <parser/parse_func.h>
#include <utils/date.h>
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

constexpr SettingSet kTimeZone = SettingsNamed({"TimeZone"});
constexpr const char* kCheckOfTime = "undisputed_time";

// Walks a text of ZoneOffsets().
class OffsetReader {
 public:
  explicit OffsetReader(const char* text) : rest_(text), next_start_(Number()) {}

  pg_time_t next_start() const { return next_start_; }
  int64 OffsetAt(pg_time_t time) {
    while (next_start_ <= time) {
      offset_s_ = Number();
      next_start_ = *rest_ == '\0' ? kYear2100 : Number();
    }
    return offset_s_;
  }

 private:
  int64 Number() {
    char* end = nullptr;
    const int64 number = strtoll(rest_, &end, 10);
    rest_ = *end == '\0' ? end : end + 1;
    return number;
  }

  const char* rest_;
  pg_time_t next_start_;
  int64 offset_s_ = 0;
};

// `versions` has texts of ZoneOffsets(). A dispute in the first or the last year goes on beyond it.
List* SpansAmong(const List* versions) {
  List* readers = NIL;
  for (const char* text : Each<char>(versions)) readers = lappend(readers, New<OffsetReader>(text));
  List* spans = NIL;
  for (pg_time_t time = kYear1800; time < kYear2100;) {
    DisputedSpan span{time == kYear1800 ? PG_INT64_MIN / 2 : time, kYear2100, PG_INT64_MAX, PG_INT64_MIN};
    for (OffsetReader* reader : Each<OffsetReader>(readers)) {
      const int64 offset_s = reader->OffsetAt(time);
      span = {span.from, Min(span.until, reader->next_start()), Min(span.least_offset_s, offset_s),
              Max(span.most_offset_s, offset_s)};
    }
    time = span.until;
    if (span.least_offset_s != span.most_offset_s) spans = lappend(spans, New<DisputedSpan>(span));
  }
  if (spans != NIL && As<DisputedSpan>(llast(spans))->until > kYear2100 - 366 * pg_time_t{SECS_PER_DAY})
    As<DisputedSpan>(llast(spans))->until = PG_INT64_MAX / 2;
  return spans;
}

std::span<const DisputedSpan> SpansOf(pg_tz* zone) {
  static const pg_tz* known_zone = nullptr;
  static char* known_offsets = nullptr;
  List* others = NIL;
  const char* const name = pg_get_timezone_name(zone);
  ReadOwnTable("plant_zones", InvalidOid, 0, [&](std::span<Datum> row) {
    if (pg_strcasecmp(TextDatumGetCString(row[0]), name) != 0) return;
    if (zone != known_zone) {
      char* const former =
          std::exchange(known_offsets, MemoryContextStrdup(TopMemoryContext, ZoneOffsets(zone)));
      if (std::exchange(known_zone, zone) != nullptr) pfree(former);
    }
    char* const plants = TextDatumGetCString(row[1]);
    if (strcmp(plants, known_offsets) != 0) others = lappend(others, plants);
  });
  const List* const found = others == NIL ? NIL : SpansAmong(lappend(others, known_offsets));
  const auto spans = NewArray<DisputedSpan>(list_length(found));
  for (size_t i = 0; i < spans.size(); ++i)
    spans[i] = *As<DisputedSpan>(list_nth(found, static_cast<int>(i)));
  return spans;
}

// Whether or not the session has chosen its zone.
std::span<const DisputedSpan> SpansOfSessionsZone() {
  static MemoryContext memory = nullptr;
  static std::pair<TimestampTz, const pg_tz*> known_for;
  static std::span<const DisputedSpan> spans;
  const std::pair<TimestampTz, const pg_tz*> now(GetCurrentStatementStartTimestamp(), session_timezone);
  if (now == known_for) return spans;
  if (memory == nullptr) memory = NewMemoryContext(TopMemoryContext, "pgdiode disputed times");
  known_for = {};
  MemoryContextReset(memory);
  MemoryContext caller = MemoryContextSwitchTo(memory);
  spans = SpansOf(session_timezone);
  MemoryContextSwitchTo(caller);
  known_for = now;
  return spans;
}

bool IsTimeType(Oid type) { return type == TIMESTAMPTZOID || type == TIMESTAMPOID || type == DATEOID; }

// An instant or a local time, in seconds since 1970.
struct ZonedTime {
  // Nothing for an infinite value, or one of another type.
  static std::optional<ZonedTime> Of(Oid type, Datum value) {
    if (type == DATEOID && !DATE_NOT_FINITE(DatumGetDateADT(value))) {
      return ZonedTime{
          (pg_time_t{DatumGetDateADT(value)} + POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * SECS_PER_DAY, true};
    }
    if (type == DATEOID || !IsTimeType(type) || TIMESTAMP_NOT_FINITE(DatumGetTimestamp(value)))
      return std::nullopt;
    return ZonedTime{timestamptz_to_time_t(DatumGetTimestamp(value)), type == TIMESTAMPOID};
  }

  bool IsBefore(const DisputedSpan& span) const {
    return seconds < span.from + (is_local ? span.least_offset_s : 0);
  }
  bool IsAfter(const DisputedSpan& span) const {
    return seconds >= span.until + (is_local ? span.most_offset_s : 0);
  }

  pg_time_t seconds;
  bool is_local;
};

// Of all the times from one to the other.
void RequireUndisputed(const ZonedTime& one, const ZonedTime& other) {
  const auto spans = DisputedSpans();
  const auto span = std::ranges::partition_point(
      spans, [&](const DisputedSpan& each) { return one.IsAfter(each) && other.IsAfter(each); });
  if (span != spans.end() && !(one.IsBefore(*span) && other.IsBefore(*span))) RefuseDisputedTime();
}

Datum PassUndisputedTime(FunctionCallInfo call) {
  const auto time = [&](int place) {
    return ZonedTime::Of(getBaseType(get_fn_expr_argtype(call->flinfo, place)), call->args[place].value);
  };
  const std::optional<ZonedTime> one = time(0);
  const std::optional<ZonedTime> other = time(call->nargs - 1);
  if (one || other) RequireUndisputed(one ? *one : *other, other ? *other : *one);
  return call->args[0].value;
}

// Passes `value` on, and checks all times from that to `other`, if it is given.
Node* Checked(Node* value, Node* other = nullptr) {
  const Oid check = LookupFuncName(
      ListOf({makeString(pstrdup("pgdiode")), makeString(pstrdup(kCheckOfTime))}), -1, nullptr, false);
  return As(makeFuncExpr(check, exprType(value), other == nullptr ? ListOf({value}) : ListOf({value, other}),
                         InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
}

bool HasInstant(Node* operands) {
  if (!IsA(operands, List))
    return !IsA(operands, TargetEntry) && getBaseType(exprType(operands)) == TIMESTAMPTZOID;
  for (Node* each : Each<Node>(As<List>(operands))) {
    if (HasInstant(each)) return true;
  }
  return false;
}

// Each built-in function that reads the setting TimeZone is STABLE, and takes or gives an instant.
bool MayApplyZone(Node* node) {
  const auto is_stable = [](Oid function, void* /*context*/) {
    return function < FirstNormalObjectId && func_volatile(function) == PROVOLATILE_STABLE;
  };
  if (IsA(node, Aggref) || IsA(node, WindowFunc) || !check_functions_in_node(node, is_stable, nullptr))
    return false;
  const FunctionUse use = FunctionUse::Of(node);
  const bool is_same_everywhere =
      (IsA(node, FuncExpr) && use.arguments == NIL) || use.function == F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT ||
      (use.IsNamed({"timestamptz_??_interval"}) && IsFixedInterval(As(llast(use.arguments)))) ||
      (use.IsNamed({"extract", "date_part"}) && IsA(linitial(use.arguments), Const) &&
       use.ArgumentMayFit(0, {"epoch"}));
  bool has_instant = HasInstant(node);
  VisitChildren(node, [&](Node* child) { has_instant |= HasInstant(child); });
  return has_instant && !is_same_everywhere;
}

// `is_operand` says that the zone is applied to `node`, or to each item if that is a list.
Node* CheckTimesIn(Node* node, bool is_operand) {
  const bool applies = MayApplyZone(node);
  const bool to_children = IsA(node, List) ? is_operand : applies;
  Node* const copy = MapChildren(node, [&](Node* child) { return CheckTimesIn(child, to_children); });
  if (IsA(node, List)) return copy;
  if (IsA(node, SQLValueFunction) && exprType(node) != TIMESTAMPTZOID && exprType(node) != NAMEOID)
    return Checked(
        copy, As(makeFuncExpr(F_NOW, TIMESTAMPTZOID, NIL, InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL)));
  if (auto* const series = As<FuncExpr>(copy); applies && IsA(copy, FuncExpr) && series->funcretset) {
    if (list_length(series->args) > 1)
      lsecond(series->args) = Checked(As(lsecond(series->args)), Copy(As(linitial(series->args))));
    return copy;
  }
  const bool is_checked = is_operand ? IsTimeType(getBaseType(exprType(node))) && !IsA(node, NamedArgExpr)
                                     : applies && exprType(node) == TIMESTAMPTZOID;
  return is_checked ? Checked(copy) : copy;
}

}  // namespace

std::span<const DisputedSpan> DisputedSpans() {
  const auto spans = SpansOfSessionsZone();
  if (spans.empty() || (kTimeZone & (ChosenBySession(kTimeZone) | SettingsIn(settings.chosen_settings))) == 0)
    return spans;
  return {};
}

void RefuseDisputedTime() {
  const char* const zone = pg_get_timezone_name(session_timezone);
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("the answer depends on a time at which the hub and a plant have different rules for the "
                 "time zone %s",
                 zone),
          errhint("Install one release of tzdata on both, and restart the hub. To use the hub's rules, SET "
                  "TimeZone = %s, or have the hub's operator choose that zone.",
                  quote_literal_cstr(zone)));
  pg_unreachable();
}

// A text depends on the zone if it reads otherwise in two that are a day apart.
Datum ReadUndisputedTime(Oid type, PGFunction input, FunctionCallInfo call) {
  const Datum value = input(call);
  if (DisputedSpans().empty() || !ZonedTime::Of(type, value)) return value;
  constexpr int64 kHalfDay = SECS_PER_DAY / 2;
  const auto read_at = [&](int64 west_s) {
    pg_tz* const own = std::exchange(session_timezone, pg_tzset_offset(west_s));
    Datum other = 0;
    Finally([&] { other = input(call); }, [&] { session_timezone = own; });
    return other;
  };
  const Datum in_west = read_at(kHalfDay);
  if (in_west == read_at(-kHalfDay)) return value;
  const ZonedTime time = type == TIMESTAMPTZOID
                             ? ZonedTime{timestamptz_to_time_t(DatumGetTimestampTz(in_west)) - kHalfDay, true}
                             : ZonedTime{timestamptz_to_time_t(GetCurrentTransactionStartTimestamp()), false};
  RequireUndisputed(time, time);
  return value;
}

// A plan outlasts SET and RESET.
Query* WithTimesChecked(Query* query) {
  pg_tz* const usual = pg_tzset(GetConfigOptionResetString(FirstSetting(kTimeZone)));
  const bool is_disputed = !SpansOfSessionsZone().empty() ||
                           (usual != nullptr && usual != session_timezone && !SpansOf(usual).empty());
  return is_disputed ? As<Query>(CheckTimesIn(As(query), false)) : query;
}

Node* CheckedTime(Node* node) {
  return CallsOwnFunction(node, kCheckOfTime) ? As(linitial(As<FuncExpr>(node)->args)) : nullptr;
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_undisputed_time);
Datum pgdiode_undisputed_time(PG_FUNCTION_ARGS) { return pgdiode::hub::PassUndisputedTime(fcinfo); }

}  // extern "C"
#pragma GCC visibility pop
