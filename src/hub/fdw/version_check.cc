#include "hub/fdw/version_check.h"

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

// From 18 on, the session's zone comes before the list.
void RequireSameAbbreviation(char* word) {
  const std::optional<int64> in_zone = OffsetInZone(word, session_timezone);
  if (!in_zone || ListedOffset(word).value_or(*in_zone) == *in_zone) return;
  RefuseChangeIn(18, psprintf("the meaning of \"%s\" in this time zone", word), "Give an offset");
}

// From 15 on, it is rounded to a month and not cut off. `before` is the text up to `word`.
void RequireWholeYears(std::string_view before, char* word) {
  int unit = 0;
  if (DecodeUnits(0, word, &unit) != UNITS ||
      (unit != DTK_YEAR && unit != DTK_DECADE && unit != DTK_CENTURY && unit != DTK_MILLENNIUM))
    return;
  const size_t point = before.find_last_not_of("0123456789 ");
  if (point == std::string_view::npos || point + 1 == before.size() || before[point] != '.' ||
      before[point + 1] == ' ')
    return;
  RefuseChangeIn(15, "a fraction of a year", "Give months");
}

// The parser has made values of the literals, so this goes by the query's words.
void CheckWords(const char* text, SettingSet used) {
  const bool zones = Divides(18) && (used & SettingsNamed({"TimeZone"})) != 0;
  const bool intervals = Divides(15) && (used & SettingsNamed({"IntervalStyle"})) != 0;
  if (text == nullptr || !(zones || intervals)) return;
  constexpr const char* kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_";
  for (const char* at = strpbrk(text, kLetters); at != nullptr;
       at = strpbrk(at + strspn(at, kLetters), kLetters)) {
    char* const word = asc_tolower(at, strspn(at, kLetters));
    if (zones) RequireSameAbbreviation(word);
    if (intervals) RequireWholeYears({text, at}, word);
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
}

}  // namespace

void RequireSameMeaningInVersions(Query* query, const char* text, SettingSet used) {
  if (!Divides(PG_MAJORVERSION_NUM) && !Divides(PG_MAJORVERSION_NUM + 1)) return;
  CheckWords(text, used);
  VisitQuery(query, [](Node* node, const QueryScope& /*scope*/) { CheckCall(FunctionUse::Of(node)); });
}

}  // namespace pgdiode::hub
