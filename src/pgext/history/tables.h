// The setting pgdiode.history, and the tables whose history this mirror keeps.
#pragma once

#include "pgext/history/nodes.h"
#include "pgext/shared/history_index.h"

namespace pgdiode::kept {

void DefineHistorySettings(GucShowHook show);
bool IsHistoryOn();
bool KeepsHistory();
// Whether history.open names it.
bool IsOpened(Oid schema, const char* name);

// A plan has its own copy, so that both of its halves go by one cut. The index follows it in memory.
struct Table {
  int32 varlena_header;
  Oid relid;
  AttrNumber key;  // Or 0.
  AttrNumber time;
  Oid time_type;  // A domain's base type.
  int64 unit;     // The microseconds that one step of the time column stands for.
  int64 plant_keeps;
  NameData series;
  // If the keeper sets pgdiode.history_file to a file's hash, the table is only that file's rows, in their
  // order.
  HistoryIndex::Hash only_file;
  bool unbroken;  // No gap or fork has come since the keeper last saw the table.

  const HistoryIndex& index() const { return *reinterpret_cast<const HistoryIndex*>(this + 1); }
  // The first value of the time column from that time on, as files have it.
  int64 ValueAt(int64 micros) const { return (micros + unit - 1) / unit; }
  // The same as a constant for SQL.
  Const* ConstantAt(int64 micros) const;
  // The condition that the time is not before the cut. `column` is that of the table or of a partition.
  Expr* FromTheCutOn(const FormData_pg_attribute& column) const;
  // The number since 1970 of the day that has this value of the time column, as files have it.
  int64 DayOf(int64 value) const {
    return std::clamp<int64>(value, 0, HistoryIndex::kYear2100 / unit) * unit / index().day;
  }
  bool IsOneFile() const { return only_file[0] != 0; }
  bool HasSameAttnums() const { return unbroken && index().oid == relid; }
  // Null if the keeper has not seen that column. `table` is a generation.
  const HistoryIndex::Column* Known(Oid table, AttrNumber attnum) const;
  // The same for a column of today's table, which goes by its name unless HasSameAttnums().
  const HistoryIndex::Column* Follow(AttrNumber column) const;
  // The column of today's table that had this number when the keeper last saw it, or 0.
  AttrNumber Successor(AttrNumber attnum) const;
  bool Concerns(const HistoryIndex::Rewrite& rewrite, AttrNumber column) const;
  // Whether an operator has said how this file's values of that column are to be converted.
  bool Converts(const HistoryIndex::Entry& entry, AttrNumber column) const;
  // Whether a scan gives its rows. The plant lacks those that an operator has kept, on either side of the
  // cut.
  bool Gives(const HistoryIndex::Entry& entry) const {
    using enum HistoryIndex::Entry::Kind;
    if (IsOneFile()) return entry.sha256 == only_file;
    return entry.kind == kAdded || (entry.kind == kRows && entry.from < index().cut);
  }
  const char* PathOf(const char* file) const;
};

// It is a constant of the type `internal`, which no SQL can forge.
inline const Table& TableIn(const void* constant) {
  return *As<Table>(DatumGetPointer(As<Const>(constant)->constvalue));  // NOLINT(performance-no-int-to-ptr)
}

// An entry of history.tables.
struct Series {
  const char* name;
  const char* table;
  const char* pattern;  // For ILIKE. Null if it names one table.
  int64 unit;
  int64 plant_keeps;
  Oid named;   // The table that has that name today.
  Oid packed;  // The one that the keeper last read.
};

// The keeper's server of the past is never behind the list, and the keeper knows of gaps and forks.
enum class Viewer { kReader, kKeeper, kKeeperAfterBreak };

// As they are for one statement.
class Tables {
 public:
  static Tables Find();

  bool empty() const { return series_.empty(); }
  // See HistoryIndex::LacksDays().
  bool lack_days() const { return lack_days_; }
  // It fails for a table that lacks the history which a reader would expect of it.
  bool IsKept(Oid relation) const;
  Const* Load(Oid relation, Viewer viewer = Viewer::kReader) const;

 private:
  std::span<Series> series_;
  bool lack_days_ = false;
};

// Its first bytes, which have `room` zeros before them in memory. None if it cannot be read.
std::span<char> ReadSmallFile(const char* path, size_t room = 0, size_t most = SIZE_MAX);
const char* TimeText(int64 micros);

}  // namespace pgdiode::kept
