// Writes a mirror's row in the form that the client gets, if the query does nothing else to it. That spares
// an extract a tuple for each row, and the executor. See journal/extracts-through-a-hub.md.
//
// It never quotes, escapes or converts. A row that needs any of that is left to PostgreSQL.
#pragma once

#include <string_view>

#include "hub/fdw/historians.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/types.h"

extern "C" {
#include <datatype/timestamp.h>
#include <executor/execdesc.h>
}

namespace pgdiode::hub {

// Calls `run`, which runs a utility command. A COPY's count of rows then includes those that a writer has
// sent.
void WatchCopy(const Node& command, QueryCompletion* completion, Callback<> run);

class RowWriter {
 public:
  // Null unless the client takes the scan's rows as text, and as they are. The scan is the whole plan of
  // `query`, which is running to its end. `targets` is as in Statement.
  static RowWriter* For(const QueryDesc& query, const List* targets);

  // Appends the row to `written` unless it needs more than this class does. `decoders` has one for each of
  // its columns. It may allocate in the current memory context.
  bool Write(const PGresult* rows, int row, std::span<Decoder> decoders, const Historian& historian,
             StringInfo written);
  // Sends what Write() has appended.
  void Send(std::string_view written) const;

 private:
  // How the times of one local day are written, if it has one offset from UTC.
  struct Day {
    TimestampTz start = 0;
    TimestampTz end = 0;
    std::array<char, sizeof "2027-01-05 "> date{};
    std::array<char, sizeof "+00:00:00"> offset{};
  };

  struct Column {
    int source = 0;  // Its place in the mirror's row, or -1 for `historian`.
    FmgrInfo output{};
    Day day;
  };

  bool TakeCopyOptions(const List* options);
  std::string_view TextOf(Column& column, Decoder& decoder, std::span<char> bytes);
  std::string_view TimeText(const Day& day, TimestampTz time);
  static Day DayOf(TimestampTz time, const char* text);
  bool IsPlain(std::string_view text) const;

  EState* executor_ = nullptr;
  bool is_copy_ = false;
  char delimiter_ = '\t';
  std::string_view null_ = "\\N";
  std::array<bool, 256> is_special_{};
  std::span<Column> columns_;
  std::array<char, 64> text_{};  // Of the last number or time.
};

}  // namespace pgdiode::hub
