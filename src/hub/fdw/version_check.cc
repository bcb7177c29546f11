#include "hub/fdw/version_check.h"

#include <cmath>
#include <ctime>
#include <optional>
#include <utility>

#include "hub/fdw/query_tree.h"
#include "hub/fdw/settings.h"

extern "C" {
#include <pgtime.h>
#include <utils/datetime.h>
#include <utils/formatting.h>
}

static_assert(PG_MAJORVERSION_NUM <= 19, "look for functions and literals whose meaning has changed");

namespace pgdiode::hub {
namespace {

// Whether a change in that major version lies between the hub and some plant.
bool Divides(int major) {
  if (settings.oldest_plant == 0) return false;
  return PG_MAJORVERSION_NUM < major ? settings.newest_plant >= major : settings.oldest_plant < major;
}

void RefuseChangeIn(int major, const char* subject, const char* way_round) {
  ereport(
      ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
      errmsg("%s changed in PostgreSQL %d, and the hub has version %d where a plant has %d", subject, major,
             PG_MAJORVERSION_NUM,
             PG_MAJORVERSION_NUM < major ? settings.newest_plant : settings.oldest_plant),
      errhint("%s, or have the hub's operator give it the plants' version in postgres.bin_dir.", way_round));
}

std::optional<int64> OffsetInZone(const char* abbreviation, const pg_tz* zone) {
  const pg_time_t now = time(nullptr);
  int64 offset_s = 0;
  int is_summer = 0;
  if (!pg_interpret_timezone_abbrev(asc_toupper(abbreviation, strlen(abbreviation)), &now, &offset_s,
                                    &is_summer, zone))
    return std::nullopt;
  return offset_s;
}

// As timezone_abbreviations has it.
std::optional<int64> ListedOffset(char* abbreviation) {
  int kind = UNKNOWN_FIELD;
  int offset_s = 0;
  pg_tz* zone = nullptr;
#if PG_VERSION_NUM >= 160000
  const auto use_zone = [](pg_tz* wanted) {
#if PG_VERSION_NUM >= 180000
    ClearTimeZoneAbbrevCache();
#endif
    return std::exchange(session_timezone, wanted);
  };
  pg_tz* const own = use_zone(nullptr);
  DateTimeErrorExtra unused;
  Finally([&] { DecodeTimezoneAbbrev(0, abbreviation, &kind, &offset_s, &zone, &unused); },
          [&] { use_zone(own); });
#else
  kind = DecodeTimezoneAbbrev(0, abbreviation, &offset_s, &zone);
#endif
  if (zone != nullptr) return OffsetInZone(abbreviation, zone);
  return kind == TZ || kind == DTZ ? std::optional<int64>(offset_s) : std::nullopt;
}

// From 15 on, a fraction is rounded to a month and not cut off. `before` is the text up to its unit.
// Version 14 cuts off the sum so far, so with a minus sign anywhere only whole months are the same.
void RequireSameMonths(std::string_view before, int years_in_unit, bool has_minus) {
  before = before.substr(0, before.find_last_of("0123456789") + 1);
  const size_t point = before.find_last_not_of("0123456789");
  if (point == std::string_view::npos || before[point] != '.') return;
  const double fraction = strtod(pnstrdup(&before[point], before.size() - point), nullptr);
  const double months = fraction * MONTHS_PER_YEAR * years_in_unit;
  if ((has_minus ? months : trunc(months)) != rint(fraction * years_in_unit * MONTHS_PER_YEAR))
    RefuseChangeIn(15, "a fraction of a year", "Give months");
}

// 0 if `word` is no unit of a year or more.
int YearsInUnit(char* word) {
  int unit = 0;
  if (DecodeUnits(0, word, &unit) != UNITS) return 0;
  for (const auto& [each, years] :
       {std::pair{DTK_YEAR, 1}, {DTK_DECADE, 10}, {DTK_CENTURY, 100}, {DTK_MILLENNIUM, 1000}}) {
    if (unit == each) return years;
  }
  return 0;
}

// The argument that names a time zone, or null.
Node* ZoneOf(const FunctionUse& use) {
  const int count = list_length(use.arguments);
  if (count == 2 && use.IsNamed({"timezone"})) return As(linitial(use.arguments));
  const bool is_last = (count == 3 && use.IsNamed({"date_trunc", "date_add", "date_subtract"})) ||
                       (count == 4 && use.IsNamed({"generate_series"})) ||
                       (count == 7 && use.IsNamed({"make_timestamptz"}));
  return is_last ? As(llast(use.arguments)) : nullptr;
}

// A zone that is not a constant, or that a function of the hub's uses, may be any of the query's texts.
void CheckZoneNames(Query* query, bool has_times) {
  const auto check = [](Node* node, const QueryScope& /*scope*/) {
    if (IsA(node, Const) && !As<Const>(node)->constisnull &&
        (exprType(node) == TEXTOID || exprType(node) == VARCHAROID))
      RequireSameAbbreviationInVersions(TextDatumGetCString(As<Const>(node)->constvalue));
  };
  bool may_be_any = false;
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    const FunctionUse use = FunctionUse::Of(node);
    Node* const zone = ZoneOf(use);
    if (zone != nullptr) check(zone, scope);
    may_be_any |= zone != nullptr ? !IsA(zone, Const) : has_times && use.function >= FirstNormalObjectId;
  });
  if (may_be_any) VisitQuery(query, check);
}

// Version 14 knows these patterns only in capitals.
void RequireNoSmallZonePattern(std::string_view format) {
  for (bool quoted = false; !format.empty(); format.remove_prefix(1)) {
    if (format.starts_with(R"(\")")) {
      format.remove_prefix(1);
    } else if (format.starts_with('"')) {
      quoted = !quoted;
    } else if (!quoted &&
               (format.starts_with("of") || format.starts_with("tzh") || format.starts_with("tzm"))) {
      RefuseChangeIn(15, R"(the meaning of "of", "tzh" and "tzm" in a format)",
                     "Write it in capitals or in double quotes");
    }
  }
}

void CheckCall(const FunctionUse& use) {
  if (use.arguments == NIL) return;
  const Oid last = exprType(As(llast(use.arguments)));
  if (last == NUMERICOID && Divides(16) && use.IsNamed({"numeric_power", "power", "pow"}))
    RefuseChangeIn(16, "the precision of a power of a numeric", "Cast it to double precision");
  if (last == INTERVALOID && Divides(18) && use.IsNamed({"extract", "date_part"}) &&
      use.ArgumentMayFit(0, {"[Qq]*"}))
    RefuseChangeIn(18, "the quarter of an interval", "Use its months");
  if (Divides(15) && use.IsNamed({"to_char"}) && IsA(llast(use.arguments), Const) &&
      use.ArgumentMayFit(1, {"*of*", "*tz[hm]*"}))
    RequireNoSmallZonePattern(TextDatumGetCString(As<Const>(llast(use.arguments))->constvalue));
}

}  // namespace

bool VersionsDiffer() { return Divides(PG_MAJORVERSION_NUM) || Divides(PG_MAJORVERSION_NUM + 1); }

// From 18 on, the session's zone comes before the list.
void RequireSameAbbreviationInVersions(const char* word) {
  if (!Divides(18)) return;
  char* const lower = asc_tolower(word, strlen(word));
  const std::optional<int64> in_zone = OffsetInZone(lower, session_timezone);
  if (!in_zone || ListedOffset(lower).value_or(*in_zone) == *in_zone) return;
  RefuseChangeIn(18, psprintf("the meaning of \"%s\" in this time zone", lower), "Give an offset");
}

void RequireSameIntervalInVersions(const char* text, int32 typmod) {
  if (!Divides(15) || strchr(text, '.') == nullptr) return;
  constexpr const char* kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  const bool has_minus = strchr(text, '-') != nullptr;
  while (const char* word = strpbrk(text, kLetters)) {
    const size_t length = strspn(word, kLetters);
    if (const int years = YearsInUnit(asc_tolower(word, length)))
      RequireSameMonths({text, word}, years, has_minus);
    text = word + length;
  }
  if (typmod >= 0 && INTERVAL_RANGE(typmod) == INTERVAL_MASK(YEAR)) RequireSameMonths(text, 1, has_minus);
}

void RequireSameMeaningInVersions(Query* query, SettingSet used) {
  if (!VersionsDiffer()) return;
  CheckZoneNames(query, (used & SettingsNamed({"TimeZone"})) != 0);
  VisitQuery(query, [](Node* node, const QueryScope& /*scope*/) { CheckCall(FunctionUse::Of(node)); });
}

}  // namespace pgdiode::hub
