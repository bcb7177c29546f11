#include "pgext/history/comparison.h"

#include "pgext/history/live_rows.h"
#include "pgext/history/value_hasher.h"
#include "pgext/history/values.h"

namespace pgdiode::kept {
namespace {

using Entry = HistoryIndex::Entry;

// The plant's rows less the files', by their hashes. Rows that only one side has prove nothing, since they
// may be late or removed. A changed value makes each side have a row that the other lacks.
class Difference {
 public:
  void Add(int sign, uint64 own, uint64 other = 0) {
    const std::array both{own, other};
    const uint64 hash = hash_bytes_extended(As<unsigned char>(both.data()), sizeof both, 0);
    Bucket& bucket = buckets_[hash % buckets_.size()];
    bucket = {bucket.sum + sign * hash, bucket.rows + sign,
              bucket.telling || (own & ValueHasher::kTelling) != 0};
  }

  bool HasChanged() const {
    return Any([](const Bucket& each) { return each.rows == 0 && each.sum != 0; }) ||
           (Any([](const Bucket& each) { return each.rows < 0; }) &&
            Any([](const Bucket& each) { return each.rows > 0; }));
  }
  bool HasTellingMatch() const {
    return Any([](const Bucket& each) { return each.rows == 0 && each.telling; });
  }

 private:
  struct Bucket {
    uint64 sum;
    int64 rows;
    bool telling;
  };
  bool Any(const auto& test) const { return std::ranges::any_of(buckets_, test); }

  std::array<Bucket, 1024> buckets_;
};

// It reads the plant's rows of many slices in one query, since a table may have no index on its time.
class BatchComparison {
 public:
  explicit BatchComparison(const ColumnComparison& task)
      : task_(task),
        table_(task.table),
        file_(Allocate<OpenFile>(1)[0]),
        context_(CreateStandaloneExprContext()) {
    file_.Prepare(table_);
    ChooseColumns();
  }

  // Takes the last slices off `entries`.
  void RunLastOf(std::span<const Entry>& entries, Likeness& found) {
    constexpr size_t kMostSums = 2048;  // Of 48 kB each.
    const auto slices = Allocate<Slice>(std::max<size_t>(1, kMostSums / parts_.size()));
    size_t first = slices.size();
    while (first > 0 && !entries.empty()) {
      const auto files =
          std::span(std::ranges::lower_bound(entries, entries.back().from, {}, &Entry::from), entries.end());
      entries = entries.first(entries.size() - files.size());
      slices[--first] = {files, files[0].from == 0 ? INT64_MIN : table_.ValueAt(files[0].from),
                         table_.ValueAt(files[0].to), INT64_MAX};
    }
    AddPlantsRows(slices.subspan(first));
    for (Slice& slice : slices.subspan(first)) {
      if (slice.sums.empty()) continue;
      if (std::ranges::all_of(slice.files, [&](const Entry& entry) { return AddFile(entry, slice); }))
        Judge(slice, found);
      pfree(slice.sums.data());
    }
  }

 private:
  struct Part {
    AttrNumber column;
    ValueHasher hasher;
    Converter converter;
    const parquet::Field* field;
    const parquet::Column* values;
  };
  struct Sums {
    Difference alone;
    Difference paired;  // With the first part.
    bool unusable;
  };
  struct Slice {
    std::span<const Entry> files;
    int64 from;  // These three are as files have their times.
    int64 to;
    int64 plants_first;
    std::span<Sums> sums;  // By part. Empty until the plant has given a row.
  };

  bool PlacesRows(AttrNumber column) const { return table_.Follow(column)->places_rows != 0; }

  // The column is paired with its row's keys and time, and each of those with all others, so that a swap
  // shows.
  void ChooseColumns() {
    List* chosen = list_make1_int(task_.column);
    for (const HistoryIndex::Column& known : table_.index().columns()) {
      if (known.table != table_.index().table) continue;
      const AttrNumber other = table_.Successor(static_cast<AttrNumber>(known.attnum));
      if (get_atttype(table_.relid, other) != InvalidOid && (PlacesRows(task_.column) || PlacesRows(other)))
        chosen = list_append_unique_int(chosen, other);
    }
    parts_ = Allocate<Part>(list_length(chosen));
    for (int i = 0; Part & part : parts_) {
      part.column = static_cast<AttrNumber>(list_nth_int(chosen, i++));
      part.hasher.Prepare(table_, part.column);
    }
  }

  // Another column that needs a cast or a conversion could fail, and so put this one in doubt.
  bool IsReadAsItIs(const Part& part) const {
    Oid type = InvalidOid;
    int32 typmod = -1;
    Oid collation = InvalidOid;
    get_atttypetypmodcoll(table_.relid, part.column, &type, &typmod, &collation);
    type = getBaseTypeAndTypmod(type, &typmod);
    return part.field != nullptr && part.field->type_oid == type &&
           (typmod < 0 || part.field->typmod == typmod) && !table_.Converts(file_.entry(), part.column) &&
           (part.field->type != parquet::Type::kText ||
            (PlacesRows(part.column) && GetDatabaseEncoding() == PG_UTF8));
  }

  void Add(int sign, Slice& slice, const auto& value_at) {
    MemoryContext caller = MemoryContextSwitchTo(context_->ecxt_per_tuple_memory);
    const uint64 own = parts_[0].hasher.Of(value_at(0));
    slice.sums[0].alone.Add(sign, own);
    for (size_t i = 1; i < parts_.size(); ++i) {
      if (slice.sums[i].unusable) continue;
      const uint64 other = parts_[i].hasher.Of(value_at(i));
      slice.sums[i].alone.Add(sign, other);
      slice.sums[i].paired.Add(sign, own, other);
    }
    MemoryContextSwitchTo(caller);
    ResetExprContext(context_);
  }

  void AddPlantsRows(std::span<Slice> slices) {
    StringInfo sql = makeStringInfo();
    const char* const time =
        psprintf("%s::%s", ColumnSql(table_, table_.time), format_type_be_qualified(table_.time_type));
    appendStringInfo(sql, "SELECT %s", time);
    for (const Part& part : parts_) appendStringInfo(sql, ", %s", ColumnSql(table_, part.column));
    appendStringInfo(sql, " FROM %s WHERE %s OPERATOR(pg_catalog.<) $2", TableSql(table_), time);
    if (slices[0].from != INT64_MIN) appendStringInfo(sql, " AND %s OPERATOR(pg_catalog.>=) $1", time);
    const Const* const from = table_.ConstantAt(slices[0].files[0].from);
    const std::array types{from->consttype, from->consttype};
    const std::array values{from->constvalue, table_.ConstantAt(slices.back().files[0].to)->constvalue};
    MemoryContext memory = CurrentMemoryContext;
    LiveQuery{sql->data, types, values, task_.snapshot}.ForEachRow(table_, [&](const TupleTableSlot& row) {
      const int64 at = InFiles(row.tts_values[0], table_.time_type);
      Slice& slice = *std::ranges::upper_bound(slices, at, {}, &Slice::to);
      if (at < slice.from) return;
      if (slice.sums.empty())
        slice.sums = {As<Sums>(MemoryContextAllocZero(memory, parts_.size() * sizeof(Sums))), parts_.size()};
      slice.plants_first = std::min(slice.plants_first, at);
      Add(1, slice, [&](size_t i) { return NullableDatum{row.tts_values[i + 1], row.tts_isnull[i + 1]}; });
    });
  }

  // False if it can tell nothing.
  bool AddFile(const Entry& entry, Slice& slice) {
    if (entry.kind > Entry::Kind::kAdded || entry.unseen != 0 || entry.rewrites < task_.fewest_rewrites)
      return false;
    file_.Open(entry, {});
    if (file_.FieldOf(task_.column) != nullptr
            ? task_.only_if_lacking
            : file_.HasNameOf(task_.column) ||
                  table_.Follow(task_.column)->older == HistoryIndex::Column::Older::kUnknown)
      return false;
    for (size_t i = 0; i < parts_.size(); ++i) {
      Part& part = parts_[i];
      part.field = file_.FieldOf(part.column);
      slice.sums[i].unusable |= i > 0 && !IsReadAsItIs(part);
      if (slice.sums[i].unusable) part.field = nullptr;
      if (!slice.sums[i].unusable) part.converter.Prepare(table_, part.column, file_, context_);
    }
    // So many rows as a retention has taken would hide a few that have changed.
    const parquet::Field* time = file_.FieldOf(table_.time);
    if (time != nullptr && !AreAlike(table_.time_type, time->type_oid)) time = nullptr;
    for (auto rows = file_.NextGroup(); !rows.empty(); rows = file_.NextGroup()) {
      for (Part& part : parts_) part.values = part.field == nullptr ? nullptr : &file_.ValuesOf(*part.field);
      const parquet::Column* const times = time == nullptr ? nullptr : &file_.ValuesOf(*time);
      for (const uint32 row : rows) {
        if (times == nullptr || (times->present[row] != 0 && times->numbers[row] >= slice.plants_first))
          Add(-1, slice, [&](size_t i) { return parts_[i].converter.At(parts_[i].values, row); });
      }
    }
    return true;
  }

  static void Judge(const Slice& slice, Likeness& found) {
    // Where another column has changed by itself, that is no sign against this one.
    const auto has_moved = [](const Sums& other) {
      return !other.unusable && other.paired.HasChanged() && !other.alone.HasChanged();
    };
    if (slice.sums[0].alone.HasChanged() || std::ranges::any_of(slice.sums, has_moved)) {
      ++found.changed;
    } else if (slice.sums[0].alone.HasTellingMatch()) {
      ++found.same;
    }
  }

  const ColumnComparison& task_;
  const Table& table_;
  OpenFile& file_;
  ExprContext* context_;
  std::span<Part> parts_;
};

}  // namespace

Likeness ColumnComparison::Run(std::span<const Entry> entries) const {
  Likeness found;
  for (BatchComparison batches(*this); !entries.empty();) batches.RunLastOf(entries, found);
  return found;
}

bool ColumnComparison::HasValues(std::span<const Entry> entries) const {
  OpenFile& file = Allocate<OpenFile>(1)[0];
  file.Prepare(table);
  return std::ranges::any_of(entries, [&](const Entry& entry) {
    if (entry.kind > Entry::Kind::kAdded) return true;
    file.Open(entry, {});
    const parquet::Field* const field = file.FieldOf(column);
    if (field == nullptr) {
      const HistoryIndex::Column& known = *table.Follow(column);
      const std::string_view value = known.value.data();
      return known.older == HistoryIndex::Column::Older::kValue &&
             (known.type == BOOLOID ? value != "f" : value.find_first_not_of("0.") != std::string_view::npos);
    }
    while (!file.NextGroup().empty()) {
      const parquet::Chunk& chunk = file.ChunkOf(*field);
      if (chunk.nulls < chunk.rows && (chunk.min != parquet::Value::Of(0) || chunk.max != chunk.min))
        return true;
    }
    return false;
  });
}

}  // namespace pgdiode::kept
