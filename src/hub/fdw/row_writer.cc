#include "hub/fdw/row_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "hub/fdw/fleet_table.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <commands/defrem.h>
#include <common/shortest_dec.h>
#include <executor/executor.h>
#include <libpq/libpq.h>
#include <libpq/pqformat.h>
#include <mb/pg_wchar.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <utils/float.h>
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kLongestWrittenValue = 8192;  // A longer one gains nothing, and would be copied once more.

struct RunningCopy {
  const CopyStmt* command = nullptr;
  uint64 rows_sent = 0;
};
RunningCopy running_copy;

// `bytes` has 2, 4 or 8, the highest first.
int64 IntegerIn(std::span<const char> bytes) {
  const auto read = [&](auto value) {
    memcpy(&value, bytes.data(), sizeof value);
    return value;
  };
  if (bytes.size() == 2) return static_cast<int16>(pg_ntoh16(read(uint16{})));
  if (bytes.size() == 4) return static_cast<int32>(pg_ntoh32(read(uint32{})));
  return static_cast<int64>(pg_ntoh64(read(uint64{})));
}

void AppendBytes(StringInfo written, std::string_view bytes) {
  appendBinaryStringInfoNT(written, bytes.data(), static_cast<int>(bytes.size()));
}

bool TakesTextRows(const QueryDesc& query) {
  const CommandDest to = query.dest->mydest;
  if ((to != DestRemote && to != DestRemoteExecute) || ActivePortal == nullptr ||
      ActivePortal->queryDesc != &query)
    return false;
  const int16* const formats = ActivePortal->formats;
  return formats == nullptr || std::count(formats, formats + query.tupDesc->natts, 0) == query.tupDesc->natts;
}

}  // namespace

void WatchCopy(const Node& command, QueryCompletion* completion, Callback<> run) {
  if (!IsA(&command, CopyStmt)) return run();
  const RunningCopy outer = std::exchange(running_copy, {reinterpret_cast<const CopyStmt*>(&command)});
  Finally(run, [&] {
    if (completion != nullptr) completion->nprocessed += running_copy.rows_sent;
    running_copy = outer;
  });
}

RowWriter* RowWriter::For(const QueryDesc& query, const List* targets) {
  const Plan& plan = *query.planstate->plan;
  const CopyStmt* const copy = query.dest->mydest == DestCopyOut ? running_copy.command : nullptr;
  const bool to_client =
      copy == nullptr ? TakesTextRows(query) : copy->filename == nullptr && copy->attlist == NIL;
  if (!to_client || whereToSendOutput != DestRemote || query.operation != CMD_SELECT || plan.qual != NIL ||
      plan.targetlist == NIL || list_length(targets) > MaxHeapAttributeNumber ||
      (query.estate->es_top_eflags & (EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD)) != 0)
    return nullptr;

  auto* const writer = New<RowWriter>();
  writer->executor_ = query.estate;
  writer->columns_ = NewArray<Column>(list_length(plan.targetlist));
  auto column = writer->columns_.begin();
  for (const TargetEntry* target : Each<TargetEntry>(plan.targetlist)) {
    const auto* const value = As<Var>(target->expr);
    if (target->resjunk || !IsA(value, Var) || value->vartype == RECORDOID) return nullptr;
    column->source = list_length(targets) - 1;
    while (column->source >= 0 && list_nth_int(targets, column->source) != value->varattno) --column->source;
    if (column->source < 0 && value->varattno != kHistorianColumn) return nullptr;
    Oid output = InvalidOid;
    bool is_varlena = false;
    getTypeOutputInfo(value->vartype, &output, &is_varlena);
    fmgr_info(output, &column++->output);
  }
  if (pg_get_client_encoding() != GetDatabaseEncoding())
    std::fill(writer->is_special_.begin() + 0x80, writer->is_special_.end(), true);
  return copy == nullptr || writer->TakeCopyOptions(copy->options) ? writer : nullptr;
}

// PostgreSQL has checked them, and has sent the header.
bool RowWriter::TakeCopyOptions(const List* options) {
  is_copy_ = true;
  for (DefElem* option : Each<DefElem>(options)) {
    if (!IsOneOf(option->defname, {"format"}) || IsOneOf(defGetString(option), {"text"})) continue;
    if (!IsOneOf(defGetString(option), {"csv"})) return false;
    delimiter_ = ',';
    null_ = "";
    is_special_['"'] = true;
  }
  for (DefElem* option : Each<DefElem>(options)) {
    if (IsOneOf(option->defname, {"delimiter"})) {
      delimiter_ = *defGetString(option);
    } else if (IsOneOf(option->defname, {"null"})) {
      null_ = defGetString(option);
    } else if (!IsOneOf(option->defname, {"format", "header"})) {
      return false;
    }
  }
  std::fill_n(is_special_.begin(), ' ', true);
  is_special_['\\'] = is_special_[static_cast<unsigned char>(delimiter_)] = true;
  return !IS_HIGHBIT_SET(delimiter_) &&
         std::ranges::none_of(null_, [](char each) { return IS_HIGHBIT_SET(each); });
}

bool RowWriter::IsPlain(std::string_view text) const {
  bool is_special = is_copy_ && text == null_;
  for (const unsigned char each : text) is_special |= is_special_[each];
  return !is_special;
}

// Each row has its length, and then the body of its message.
bool RowWriter::Write(const PGresult* rows, int row, std::span<Decoder> decoders, const Historian& historian,
                      StringInfo written) {
  const int start = written->len;
  pq_sendint32(written, 0);
  if (!is_copy_) pq_sendint16(written, columns_.size());
  for (Column& column : columns_) {
    std::string_view text = historian.name;
    const int length = column.source < 0 ? 0 : PQgetlength(rows, row, column.source);
    const bool is_null = column.source >= 0 && length == 0 && PQgetisnull(rows, row, column.source) != 0;
    if (column.source >= 0 && !is_null && length <= kLongestWrittenValue) {
      text = TextOf(column, decoders[column.source],
                    {PQgetvalue(rows, row, column.source), static_cast<size_t>(length)});
    }
    if (!is_null && (length > kLongestWrittenValue || !IsPlain(text))) {
      written->len = start;
      return false;
    }
    if (is_copy_) {
      AppendBytes(written, is_null ? null_ : text);
      appendStringInfoCharMacro(written, &column == &columns_.back() ? '\n' : delimiter_);
    } else {
      pq_sendint32(written, is_null ? PG_UINT32_MAX : text.size());
      if (!is_null) AppendBytes(written, text);
    }
  }
  const uint32 length = written->len - start - sizeof length;
  memcpy(written->data + start, &length, sizeof length);
  return true;
}

// As the type's output function would write it. The usual types of an extract need neither that nor a Datum.
std::string_view RowWriter::TextOf(Column& column, Decoder& decoder, std::span<char> bytes) {
  const auto is = [&](Oid type, size_t size) { return decoder.type() == type && bytes.size() == size; };
  const auto taken = [&](int length) { return std::string_view(text_.data(), length); };
  if (is(INT2OID, 2) || is(INT4OID, 4) || is(INT8OID, 8))
    return taken(pg_lltoa(IntegerIn(bytes), text_.data()));
  if (is(FLOAT8OID, 8) && extra_float_digits > 0)
    return taken(double_to_shortest_decimal_bufn(std::bit_cast<double>(IntegerIn(bytes)), text_.data()));
  const bool is_time = is(TIMESTAMPTZOID, 8) && DateStyle == USE_ISO_DATES;
  const TimestampTz time = is_time ? IntegerIn(bytes) : 0;
  if (is_time && time >= column.day.start && time < column.day.end) return TimeText(column.day, time);
  const char* const text =
      OutputFunctionCall(&column.output, decoder.Decode(bytes.data(), static_cast<int>(bytes.size())));
  if (is_time) column.day = DayOf(time, text);
  return text;
}

// `text` is PostgreSQL's for that time. The day is empty if it is not from 1901 to 2099, or is near a change
// of the offset.
RowWriter::Day RowWriter::DayOf(TimestampTz time, const char* text) {
  constexpr int64 kSpanUs = 99 * 365 * USECS_PER_DAY;
  if (time < -kSpanUs || time > kSpanUs) return {};
  const pg_time_t earlier = timestamptz_to_time_t(time) - 2 * SECS_PER_DAY;
  std::array<long, 2> offsets{};  // NOLINT(google-runtime-int)
  std::array<int, 2> is_summer{};
  pg_time_t change = 0;
  const int found = pg_next_dst_boundary(&earlier, offsets.data(), is_summer.data(), &change, &offsets[1],
                                         &is_summer[1], session_timezone);
  if (found < 0 || (found > 0 && change < earlier + 4 * SECS_PER_DAY)) return {};
  Day day;
  const int64 since_midnight =
      ((time + offsets[0] * USECS_PER_SEC) % USECS_PER_DAY + USECS_PER_DAY) % USECS_PER_DAY;
  day.start = time - since_midnight;
  day.end = day.start + USECS_PER_DAY;
  strlcpy(day.date.data(), text, day.date.size());
  const char* const offset = strpbrk(text + day.date.size(), "+-");
  return strlcpy(day.offset.data(), offset, day.offset.size()) < day.offset.size() ? day : Day{};
}

std::string_view RowWriter::TimeText(const Day& day, TimestampTz time) {
  char* end = std::copy_n(day.date.data(), day.date.size() - 1, text_.data());
  const auto seconds = static_cast<int>((time - day.start) / USECS_PER_SEC);
  for (const int part :
       {seconds / SECS_PER_HOUR, seconds / SECS_PER_MINUTE % MINS_PER_HOUR, seconds % SECS_PER_MINUTE}) {
    *end++ = static_cast<char>('0' + part / 10);
    *end++ = static_cast<char>('0' + part % 10);
    *end++ = ':';
  }
  --end;
  if (const auto fraction = static_cast<uint32>((time - day.start) % USECS_PER_SEC); fraction != 0) {
    *end++ = '.';
    end = pg_ultostr_zeropad(end, fraction, 6);
    while (end[-1] == '0') --end;
  }
  return {text_.data(), stpcpy(end, day.offset.data())};
}

void RowWriter::Send(std::string_view written) const {
  while (!written.empty()) {
    uint32 length = 0;
    memcpy(&length, written.data(), sizeof length);
    (void)pq_putmessage(is_copy_ ? 'd' : 'D', written.data() + sizeof length, length);
    written.remove_prefix(sizeof length + length);
    ++executor_->es_processed;
    running_copy.rows_sent += is_copy_ ? 1 : 0;
  }
}

}  // namespace pgdiode::hub
