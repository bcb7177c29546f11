#include "hub/fdw/date_input.h"

#include <utility>

#include "hub/fdw/disputed_times.h"
#include "hub/fdw/setting_check.h"

extern "C" {
#include <utils/datetime.h>
}

namespace pgdiode::hub {
namespace {

// As PostgreSQL splits a date or a time. Bad input has none.
struct DateFields {
  explicit DateFields(const char* text) {
    if (ParseDateTime(text, buffer.data(), buffer.size(), texts.data(), kinds.data(), MAXDATEFIELDS,
                      &count) != 0)
      count = 0;
  }

  std::array<char, MAXDATELEN + MAXDATEFIELDS> buffer{};
  std::array<char*, MAXDATEFIELDS> texts{};
  std::array<int, MAXDATEFIELDS> kinds{};
  int count = 0;
};

// The year, month and day that `text` has under that order. They are 0 if it has none, or is no valid input.
std::array<int, 3> DayOf(const char* text, int order) {
  DateFields fields(text);
  pg_tm time{};
  int kind = 0;
  int fault = 0;
  const int own = std::exchange(DateOrder, order);
  Finally(
      [&] {
        fsec_t fraction = 0;
        int offset_s = 0;
#if PG_VERSION_NUM >= 160000
        DateTimeErrorExtra unused;
        fault = DecodeDateTime(fields.texts.data(), fields.kinds.data(), fields.count, &kind, &time,
                               &fraction, &offset_s, &unused);
#else
        fault = DecodeDateTime(fields.texts.data(), fields.kinds.data(), fields.count, &kind, &time,
                               &fraction, &offset_s);
#endif
      },
      [&] { DateOrder = own; });
  if (fault != 0 || kind != DTK_DATE) return {};
  return {time.tm_year, time.tm_mon, time.tm_mday};
}

void CheckInput(const char* text) {
  if (!LacksDateOrder()) return;
  const std::array<int, 3> day = DayOf(text, DATEORDER_YMD);
  if (day != DayOf(text, DATEORDER_DMY) || day != DayOf(text, DATEORDER_MDY))
    RefuseUnchosenSetting(kDateStyle);
}

PGFunction BuiltinInput(Oid type) {
  switch (type) {
    case DATEOID:
      return date_in;
    case TIMESTAMPOID:
      return timestamp_in;
    case TIMESTAMPTZOID:
      return timestamptz_in;
    case TIMETZOID:
      return timetz_in;
    default:
      elog(ERROR, "type %u is no date or time", type);
  }
}

}  // namespace

Datum ReadAsThePlantsDo(FunctionCallInfo call) {
  const Oid type = get_func_rettype(call->flinfo->fn_oid);
  CheckInput(DatumGetCString(call->args[0].value));
  return ReadUndisputedTime(type, BuiltinInput(type), call);
}

}  // namespace pgdiode::hub
