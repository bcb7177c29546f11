// A series' table, as a server of the past has it.
#pragma once

#include "past/history/changed_pages.h"
#include "past/history/row_files.h"
#include "past/history/schedule.h"
#include "primary/connection.h"

namespace pgdiode::history {

// An Error::code. A transaction had the table locked at this moment, and so has for as long as it is served.
inline constexpr const char* kLocked = "55P03";
// Another. At this moment the table is not as the settings describe it.
inline constexpr const char* kMisfit = "misfit";

// Whether the error lies in what the vault has for that moment, and not in this machine.
bool IsOfTheMoment(const Error& error);

// The type and typmod that a Rewrite records for it.
std::pair<uint32_t, int32_t> TypeInRewrites(const TableColumn& column);

// Opens the superuser's session in which the tables are read.
Result<Connection> OpenPackingSession(const std::string& conninfo, const std::string& database,
                                      const std::stop_token& stop);

class PlantTable {
 public:
  // Nothing if there is no such table. `list` finds columns that have since been renamed.
  static Result<std::optional<PlantTable>> Find(Connection& session, const Series& series, const List& list,
                                                const Moment& moment);

  const TableIdentity& identity() const { return identity_; }

  // A table or a partition that has rows of its own.
  struct Heap {
    std::string name;  // For FROM.
    uint32_t database = 0;
    uint64_t file = 0;
    uint32_t pages = 0;
    uint32_t oid = 0;
  };
  // Fails if no query can read the table at this moment.
  Result<> FindHeaps();
  const std::vector<Heap>& heaps() const { return heaps_; }
  // Pairs of a relfilenode and an OID. The table's rows cannot change unless one is locked or has a row
  // written.
  const std::vector<uint32_t>& watched() const { return watched_; }
  // False if some rows lie elsewhere than in the heaps, as TimescaleDB's compressed ones do.
  bool is_in_wal() const { return is_in_wal_; }
  // It reads only those ranges of pages. Each zone lies within one.
  Result<std::vector<PageDays::Zone>> FindZones(const Heap& heap, std::span<const uint32_t> ranges);
  Result<OpenTransactions> FindOpenTransactions();

  // The rows of those ranges, whose ends begin days. No tally equals that of another period.
  Result<Census> Count(const std::vector<std::pair<Micros, Micros>>& ranges, const Moment& moment);
  Result<bool> HasRows(Micros from, Micros to);
  // Whether a column that was added has, throughout that slice, got other values than it was added with.
  Result<bool> IsFilled(const Reading& slice, const TableColumn& added);
  // The columns whose older days may not mean what they do today, new ones included. The server must have the
  // mirror's settings of history. `changed` is as in ChangedDays.
  Result<std::vector<Rewrite>> FindRewrites(const List& list, const std::optional<Days>& changed);
  // Fails if its times are whole numbers, and only another unit makes sense of them.
  Result<> CheckTimeUnit(Micros now);

  // Writes a file for each of `readings`, which must have rows, and none between them.
  Result<std::vector<RowFile>> Read(std::span<const Reading> readings, const RowFiles& files,
                                    const std::function<void(uint64_t rows)>& progress);
  // Writes a copy of a listed file, in which some columns have the values that SQL gives for them today.
  // `attnums` maps theirs in that file to today's.
  Result<RowFile> ReadConverted(const RowFile& file, const std::map<int32_t, int32_t>& attnums,
                                const RowFiles& files);
  // Writes all of a small table, after a column that has `day` in each row.
  Result<RowFile> ReadWhole(Micros day, const RowFiles& files);

 private:
  struct Column {
    std::string name;
    int32_t attnum = 0;
    uint32_t type = 0;  // A domain's base type.
    int32_t typmod = -1;
  };
  // The table, or one that its pattern matches.
  struct Member {
    std::string oid;
    std::string name;  // For FROM.
    std::map<std::string, Column> columns;
  };
  // How a column is asked for.
  struct Shape {
    std::vector<parquet::Field> fields;
    std::vector<std::string> expressions;
  };
  class RowStream;

  PlantTable(Connection& session, const Series& series) : session_(&session), series_(&series) {}

  Result<> TakeMembers(const Rows& members);
  Result<> FindOrder(const std::optional<TableIdentity>& known);
  Result<std::string> Ask(std::string_view word, const Member& member, int32_t attnum,
                          std::string_view more = "");
  Result<> DescribeColumns();
  void NumberColumnsByName(const List& list);
  Result<> DescribePatternsColumns();
  std::vector<Rewrite> FindRedefinitions(const List& list) const;
  Result<std::string> StandInFor(const std::map<int32_t, int32_t>& attnums);
  Shape ShapeOfColumns() const;
  std::string Literal(Micros time) const;
  std::string Between(Micros from, Micros to) const;
  std::string MicrosOfTime() const;
  // Calls `read` again in a plainer shape if a value does not fit this one.
  template <typename Query>
  std::invoke_result_t<Query> InAShapeThatFits(const Query& read);

  Connection* session_;
  const Series* series_;
  TableIdentity identity_;
  std::string source_;  // For FROM.
  std::vector<Column> columns_;
  std::set<std::string> partial_;  // The columns that some member lacks.
  std::vector<Member> members_;
  std::vector<Heap> heaps_;
  std::vector<uint32_t> watched_;
  bool is_in_wal_ = true;
  std::vector<size_t> order_;  // Of the keys and the time, in `columns_`.
  bool in_utf8_ = true;
  bool text_may_be_invalid_ = false;
  std::string
      untranslatable_;  // The characters that UTF-8 has been found to lack, as escapes of their bytes.
};

}  // namespace pgdiode::history
