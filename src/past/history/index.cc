#include "past/history/index.h"

#include "lake/parquet/format.h"

namespace pgdiode::history {
namespace {

using Entry = HistoryIndex::Entry;
using Role = RowFile::Role;

template <size_t kSize>
std::array<char, kSize> Padded(std::string_view text) {
  std::array<char, kSize> padded{};
  text.copy(padded.data(), kSize - 1);
  return padded;
}

template <typename T>
void Append(std::string& bytes, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

HistoryIndex::Moment Brief(const Moment& moment) {
  return {moment.lsn, moment.last_commit > 0 ? moment.last_commit : moment.time, moment.run, moment.xid};
}

// A slice's own rows come first.
std::vector<Entry> EntriesOf(const Slice& slice, bool is_due) {
  Entry entry{slice.from, slice.to, slice.dispute.empty() ? Entry::Kind::kLate : Entry::Kind::kDisputed};
  if (slice.AwaitsOperator()) return {entry};
  std::vector<Entry> entries;
  for (const Role role : {Role::kRows, Role::kAdded}) {
    for (const RowFile& file : slice.files) {
      if (file.role != role) continue;
      entries.push_back({slice.from, slice.to, role == Role::kRows ? Entry::Kind::kRows : Entry::Kind::kAdded,
                         file.table, file.bytes, file.rows, Brief(slice.moment), file.rewrites,
                         Padded<sizeof entry.sha256>(file.sha256), slice.dropped ? 1U : 0U,
                         file.unescaped ? 1U : 0U, entries.empty() ? slice.RowsOnPlant() : 0,
                         slice.HasOutlastedRows() ? 1U : 0U, is_due ? 1U : 0U});
    }
  }
  return entries;
}

}  // namespace

std::string IndexOf(const List& list) {
  const TableIdentity table = list.table().value_or(TableIdentity());
  const Start start = list.start().value_or(Start{0, list.first_step().value_or(Step()).closed_until});
  HistoryIndex index{.version = HistoryIndex::kVersion,
                     .head = Padded<sizeof index.head>(list.head()),
                     .day = list.day(),
                     .expired_until = list.expired_until(),
                     .lacks_until = start.lacks_until,
                     .unvouched_until = start.unvouched_until,
                     .cut = list.step().value_or(Step()).closed_until,
                     .moment = Brief(list.step().value_or(Step()).moment),
                     .table_seen = Brief(list.table_seen()),
                     .table = table.generation,
                     .oid = table.oid,
                     .key = table.attnums.size() > 1 ? table.attnums.front() : 0,
                     .time = table.attnums.empty() ? 0 : table.attnums.back(),
                     .column_count = static_cast<uint32_t>(list.columns().size()),
                     .rewrite_count = list.rewrites().size(),
                     .anchor = table.anchor[0],
                     .anchor_file = table.anchor[1]};
  std::string rest;
  std::string texts;
  for (const List::KnownColumn& known : list.columns()) {
    const TableColumn& column = known.column;
    constexpr size_t kText = sizeof HistoryIndex::Column().value;
    const bool places_rows =
        known.table == table.generation && std::ranges::count(table.attnums, column.attnum) > 0;
    Append(rest, HistoryIndex::Column{known.table, column.attnum, known.id,
                                      column.value.size() < kText ? column.older : Older::kUnknown,
                                      column.type, column.typmod, places_rows ? 1U : 0U, column.version,
                                      texts.size(), Padded<kText>(column.name), Padded<kText>(column.value)});
    texts += (known.table == table.generation ? column.definition : "") + '\0';
  }
  for (size_t number = 0; const auto& [id, seen, before, after, expression] : list.rewrites()) {
    using enum HistoryIndex::Rewrite::Decision;
    Append(rest,
           HistoryIndex::Rewrite{number++, id,
                                 !expression           ? kNone
                                 : expression->empty() ? kKeep
                                                       : kConvert,
                                 before.first, before.second, after.first, after.second,
                                 Padded<sizeof HistoryIndex::Rewrite().expression>(expression.value_or(""))});
  }
  const RecurringRemovals recurring = list.FindRecurringRemovals();
  const int64_t tomorrow = list.step().value_or(Step()).moment.time / list.day() + 1;
  for (const auto& [from, slice] : list.slices()) {
    const int64_t day = from / list.day();
    for (const Entry& entry : EntriesOf(slice, recurring.Include(day, tomorrow - day))) {
      Append(rest, entry);
      ++index.entry_count;
    }
  }
  index.text_bytes = static_cast<uint32_t>(texts.size());
  std::string bytes;
  Append(bytes, index);
  bytes += rest + texts;
  index.crc = parquet::Crc(std::string_view(bytes).substr(sizeof index.crc));
  std::memcpy(bytes.data(), &index.crc, sizeof index.crc);
  return bytes;
}

}  // namespace pgdiode::history
