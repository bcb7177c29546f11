// The list of one series: a file of JSON lines that only grows, each with the hash of all before it.
// docs/internals/history.md describes it.
#pragma once

#include <set>

#include "base/text/json.h"
#include "past/history/config.h"
#include "pgformat/lsn.h"

namespace pgdiode::history {

// A restored moment of the vault.
struct Moment {
  uint32_t period = 0;
  Lsn lsn = 0;
  Micros time = 0;
  // 0.6.0 recorded none of these.
  uint64_t run = 0;         // The sender's, which brought the WAL before `lsn`.
  uint64_t xid = 0;         // The xmax of its snapshot.
  Micros last_commit = 0;   // 0 if its server has replayed none.
  std::string period_name;  // A vault that is begun again gives the numbers again, but not the names.

  // Whether no gap or fork lies between the two.
  bool Continues(const Moment& earlier) const {
    return period == earlier.period && lsn >= earlier.lsn &&
           (earlier.period_name.empty() || period_name == earlier.period_name);
  }
  bool operator==(const Moment&) const = default;
};

struct RowFile {
  enum class Role {
    // These three count as the slice's rows.
    kRows,      // What the plant had at the slice's moment.
    kVanished,  // What it had earlier and no longer, while that is disputed.
    kAdded,     // Vanished or late rows that were kept, or those that a retention has taken.
    kLate,      // What came after the plant had dropped the slice, until an operator decides.
    kLeftOut,   // Vanished or late rows that an operator has left out.
    kReplaced,  // Rows that the plant has corrected, or corrected away.
    kDamaged,   // A file that could not be compared, until it is put back or an operator decides.
  };

  Role role = Role::kRows;
  std::string sha256;
  uint64_t bytes = 0;
  uint64_t rows = 0;
  uint64_t digest = 0;        // The sum of the rows' hashes, so neither order nor compression changes it.
  std::vector<size_t> order;  // The positions of the columns by which it is sorted: the keys, then the time.
  uint32_t table =
      0;  // The generation of the table whose attnums it has. 0 for a pattern, which goes by names.
  size_t rewrites = 0;     // How many of List::rewrites() there had been when its rows were read.
  int64_t age = 0;         // Of removed rows: how many days old their day was then.
  bool recurs = false;     // Other days have lost rows at that age too.
  bool unescaped = false;  // It is known that all its text could be UTF-8, so none has its bytes escaped.

  bool visible() const { return role <= Role::kAdded; }
  bool operator==(const RowFile&) const = default;
};

// The rows of a day, or of a 24th of a busy one. A slice that never had rows or a dispute is not listed.
struct Slice {
  Micros from = 0;  // The one from 0 also has all earlier rows.
  Micros to = 0;    // The one that ends after kYear2100 also has all later rows.
  bool closed = false;
  Moment moment;        // At which its rows were read.
  std::string seen;     // Tally::Text() of the plant's rows, at the last look.
  std::string dispute;  // Why it may lack rows, or have some that it should not.
  std::vector<RowFile> files;
  bool dropped = false;  // The plant's retention has taken all its rows, so any others are late.

  uint64_t RowsOnPlant() const { return std::strtoull(seen.c_str(), nullptr, 10); }
  bool Has(const std::string& sha256) const {
    return std::ranges::count(files, sha256, &RowFile::sha256) > 0;
  }
  uint64_t Rows(RowFile::Role role) const;
  uint64_t VisibleRows() const;
  bool HasOutlastedRows() const { return VisibleRows() > RowsOnPlant(); }
  bool AwaitsOperator() const { return !dispute.empty() || Rows(RowFile::Role::kLate) > 0; }
  // In the series' directory, whenever List::Visible() has that file.
  std::string NameOf(const RowFile& file) const;
  bool operator==(const Slice&) const = default;
};

// What other programs are given for a file, which is most often that file itself. See shown_files.h.
struct ShownFile {
  std::string sha256;
  uint64_t bytes = 0;
  std::map<size_t, std::string> conversions;  // List::ConversionsOf(), as it was when this was made.
};
using ShownFiles = std::map<std::string, ShownFile>;  // By the SHA-256 of the file that each stands for.

using Older = HistoryIndex::Column::Older;

struct TableColumn {
  int32_t attnum = 0;
  std::string name;
  uint32_t type = 0;  // A domain's base type.
  int32_t typmod = -1;
  Older older = Older::kNull;  // What it would be in the rows from before it, if it were new.
  std::string value;
  uint64_t version = 0;    // It changes with any ALTER COLUMN, and when the table is made again.
  std::string definition;  // Its type's labels and fields, and its formula. See pgext/history/definition.h.

  bool operator==(const TableColumn&) const = default;
};

// The plant's table, so that a renamed column can be followed.
struct TableIdentity {
  uint32_t oid = 0;
  std::vector<int32_t> attnums;      // Of the keys and the time.
  std::vector<std::string> names;    // Theirs, for when the table is made again.
  std::vector<TableColumn> columns;  // None of a small table.
  // The OIDs of the table or of its newest partition, and of that one's file, which any rewrite replaces.
  std::array<uint32_t, 2> anchor{};
  // An OID or an attnum counts only within one unbroken history. So this number is another after a gap or a
  // fork, as it is for a table that is made again. In the lines of 0.6.0 it is the OID.
  uint32_t generation = oid;
  Moment seen;  // 0.6.0 did not record it.

  bool operator==(const TableIdentity&) const = default;
};

// The plant has changed a column's values in all its rows, as by ALTER COLUMN ... TYPE ... USING, or nothing
// proves that it has not.
struct Rewrite {
  uint32_t id = 0;  // See List::KnownColumn.
  Micros seen = 0;
  std::pair<uint32_t, int32_t> type_before;  // With its typmod.
  std::pair<uint32_t, int32_t> type_after;
  // An operator's decision: the SQL that makes today's value of `old`, or nothing if that stays.
  std::optional<std::string> expression;
};

// All that was due at a moment has been done.
struct Step {
  Moment moment;
  Micros closed_until = 0;
  Micros drafted_until = 0;
  std::optional<TableIdentity> table;  // Nothing if the plant had no such table.

  bool operator==(const Step&) const = default;
};

// Whether a sibling's history has rows that the plant had dropped before this one began.
struct Start {
  Micros lacks_until = 0;      // One has, or had, before this time.
  Micros unvouched_until = 0;  // One that has yet to answer may have, before this time.
  bool settled = false;        // All have answered, or an operator has declared it.

  bool operator==(const Start&) const = default;
};

// The ages, in days, at which rows have lately been removed from day after day.
struct RecurringRemovals {
  std::map<int64_t, int64_t> last_days;  // By age, the number since 1970 of the last day that lost rows then.

  // Whether a removal from that day goes on with them. They do not come back to a day that they have passed.
  bool Include(int64_t day, int64_t age) const;
};

// As in 2027-01-05, or 2027-01-05T140000 if it is not midnight in UTC.
std::string NameOfTime(Micros time);

class List {
 public:
  // A last line that is not ended was cut short by a crash, and does not count.
  static Result<List> Parse(std::string_view text);

  // Each takes the entry in, and returns the line to write at size().
  std::string Begin(const Series& series);
  // Its files keep what they are shown as, unless `shown` has them.
  std::string Put(const Slice& slice, const ShownFiles& shown = {});
  std::string Put(const Step& step);
  std::string Put(const Start& start);
  // It comes before any file of the table in that shape.
  std::string Put(const TableIdentity& table, const std::vector<Rewrite>& rewrites);
  std::string Decide(size_t rewrite, const std::string& expression);
  std::string Expire(Micros until);

  // Fails if the list was begun with other columns, or days of another length.
  Result<> CheckFits(const Series& series) const;
  bool Passed(const std::string& head) const { return hashes_.contains(head); }

  uint64_t size() const { return size_; }
  const std::string& head() const { return head_; }
  Micros day() const { return day_; }
  const std::map<Micros, Slice>& slices() const { return slices_; }  // By their starts.
  const std::optional<Step>& step() const { return step_; }
  const std::optional<Step>& first_step() const { return first_step_; }
  // A first step that has listed a slice: its moment, and the end of the last slice that it read there.
  const std::optional<std::pair<Moment, Micros>>& first_packing() const { return first_packing_; }
  // It comes before the first step, except in a list of 0.6.0.
  const std::optional<Start>& start() const { return start_; }
  // Leaves out the ages at which an operator has found those rows to be corrections.
  RecurringRemovals FindRecurringRemovals() const;
  // As of the last step at which the plant had it.
  const std::optional<TableIdentity>& table() const { return table_; }
  const Moment& table_seen() const { return table_seen_; }
  // For the table that has this OID at that moment.
  uint32_t GenerationOf(uint32_t oid, const Moment& moment) const;
  Micros expired_until() const { return expired_until_; }
  // How many rows each expired slice had, by its start.
  const std::map<Micros, uint64_t>& expired_rows() const { return expired_rows_; }

  // Each column that the table has had, as when it was first seen, but with its last version and name, or
  // none.
  struct KnownColumn {
    uint32_t table = 0;  // Its generation.
    uint32_t id = 0;     // A table that is made again takes it over with the column's name.
    TableColumn column;
    Micros absent_until = -1;  // No file that was read by then has it.
  };
  const std::vector<KnownColumn>& columns() const { return columns_; }

  // The ids of the columns whose attnums had other names before a gap or a fork. 0.6.0 took those for
  // renamed, though they may be other columns.
  const std::set<uint32_t>& renamed_at_a_break() const { return renamed_at_a_break_; }

  // Null if the table no longer has it.
  const KnownColumn* ColumnOf(const Rewrite& rewrite) const;
  const std::vector<Rewrite>& rewrites() const { return rewrites_; }
  // The numbers of those that still concern a column and a file, and have no decision.
  std::vector<size_t> UnsettledRewrites() const;

  // Whether that file has a column whose rewrite has no decision.
  bool AwaitsDecision(const Slice& slice, const RowFile& file) const;
  // The operator's expressions that apply to that file, by the numbers of their rewrites.
  std::map<size_t, std::string> ConversionsOf(const Slice& slice, const RowFile& file) const;
  // Null until the file has been examined, as none was by 0.6.0.
  const ShownFile* ShownFor(const RowFile& file) const;
  // What other programs see: each file's SHA-256, by its name. A slice that is in doubt has none, and nor has
  // one with values that an operator has yet to decide on, or that have yet to be converted.
  std::map<std::string, std::string> Visible(const Slice& slice) const;
  // Of all its files, and of the copies that are shown for them.
  uint64_t bytes() const;

  // What the list once named and no longer does, since the last call or its start.
  struct Dropped {
    std::set<std::string> names;  // In the series' directory.
    std::set<std::string> files;  // By their SHA-256.
  };
  Dropped TakeDropped() { return std::exchange(dropped_, {}); }

 private:
  std::string Append(const Json& entry);
  void Apply(const Json& entry);
  void Drop(const Slice& slice);
  bool MayHave(const Slice& slice, const RowFile& file, const Rewrite& rewrite) const;
  void Follow(const TableIdentity& table);
  void NoteRenamesSince(const TableIdentity& earlier);

  uint64_t size_ = 0;
  std::string head_;
  std::set<std::string> hashes_;
  Json rules_;
  Micros day_ = kDay;
  std::map<Micros, Slice> slices_;
  ShownFiles shown_;
  std::optional<Step> step_;
  std::optional<Step> first_step_;
  std::optional<std::pair<Moment, Micros>> first_packing_;
  std::optional<Start> start_;
  std::optional<TableIdentity> table_;
  Moment table_seen_;
  std::vector<KnownColumn> columns_;
  std::set<uint32_t> renamed_at_a_break_;
  std::vector<Rewrite> rewrites_;
  Micros expired_until_ = 0;
  std::map<Micros, uint64_t> expired_rows_;
  Dropped dropped_;
};

}  // namespace pgdiode::history
