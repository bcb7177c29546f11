#include "pgext/history/rewritten.h"

#include "pgext/history/live_rows.h"
#include "pgext/history/values.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <common/hashfn.h>
#include <storage/lmgr.h>
}

namespace pgdiode::kept {
namespace {

using Entry = HistoryIndex::Entry;

// As the keeper notes it: see past/history/plant_table.cc.
uint64 VersionOf(const Table& table, AttrNumber column) {
  return uint64{table.relid} << 32 |
         HeapTupleHeaderGetRawXmin(SearchSysCacheCopyAttNum(table.relid, column)->t_data);
}

// A rewrite gives each partition a new file.
bool HasItsAnchor(const Table& table) {
  const HistoryIndex& index = table.index();
  HeapTuple row = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(index.anchor));
  return index.table == table.relid && row != nullptr &&
         As<FormData_pg_class>(GETSTRUCT(row))->relfilenode == index.anchor_file &&
         list_member_oid(find_all_inheritors(table.relid, NoLock, nullptr), index.anchor);
}

// Whether the catalog allows that it has been rewritten since the keeper last saw it.
bool IsSuspect(const Table& table, AttrNumber column) {
  const HistoryIndex::Column* const known = table.Follow(column);
  return known != nullptr && known->version != VersionOf(table, column) && !HasItsAnchor(table);
}

// The files from before this many rewrites await an operator.
uint64 UnsettledBefore(const Table& table, AttrNumber column) {
  uint64 before = 0;
  for (const HistoryIndex::Rewrite& rewrite : table.index().rewrites()) {
    if (rewrite.decision == HistoryIndex::Rewrite::Decision::kNone && table.Concerns(rewrite, column))
      before = rewrite.number + 1;
  }
  return before;
}

// Hashes a column's values so that the files' and the plant's agree.
class ValueHasher {
 public:
  void Prepare(const Table& table, AttrNumber column) {
    const Oid type = getBaseType(get_atttype(table.relid, column));
    get_typlenbyval(type, &length_, &by_value_);
    Oid output = InvalidOid;
    bool is_varlena = false;
    getTypeOutputInfo(type, &output, &is_varlena);
    fmgr_info(output, &output_);
  }

  // Most expressions leave a null or a zero as it is, so those two prove no likeness.
  static constexpr uint64 kNull = 0;
  static constexpr uint64 kTelling = 1;  // The bit that all other values have.

  uint64 Of(NullableDatum value) {
    if (value.isnull) return kNull;
    std::string_view bytes(As<char>(&value.value), by_value_ ? length_ : 0);
    if (!by_value_) bytes = OutputFunctionCall(&output_, value.value);
    const bool is_zero =
        bytes.find_first_not_of(by_value_ ? std::string_view("\0", 1) : "0.") == std::string_view::npos;
    const uint64 hash =
        hash_bytes_extended(As<unsigned char>(bytes.data()), static_cast<int>(bytes.size()), 0);
    return hash << 2 | 2 | (is_zero ? 0 : kTelling);
  }

 private:
  int16 length_;
  bool by_value_;
  FmgrInfo output_;
};

enum class Likeness { kUnproven, kSame, kChanged };

// The plant's rows less the files', by their hashes. Rows that only one side has prove nothing, since they
// may be late or removed. A changed value makes each side have a row that the other lacks.
class Difference {
 public:
  void Add(int sign, uint64 own, uint64 other = 0) {
    const std::array both{own, other};
    const uint64 hash = hash_bytes_extended(As<unsigned char>(both.data()), sizeof both, 0);
    Bucket& bucket = buckets_[hash % buckets_.size()];
    bucket = {bucket.rows + sign, bucket.sum + sign * hash,
              bucket.telling || (own & ValueHasher::kTelling) != 0};
  }

  Likeness Judge() const {
    const auto any = [&](const auto& test) { return std::ranges::any_of(buckets_, test); };
    if (any([](const Bucket& each) { return each.rows == 0 && each.sum != 0; }) ||
        (any([](const Bucket& each) { return each.rows < 0; }) &&
         any([](const Bucket& each) { return each.rows > 0; })))
      return Likeness::kChanged;
    return any([](const Bucket& each) { return each.rows == 0 && each.telling; }) ? Likeness::kSame
                                                                                  : Likeness::kUnproven;
  }

 private:
  struct Bucket {
    int64 rows;
    uint64 sum;
    bool telling;
  };
  std::array<Bucket, 4096> buckets_;
};

// Compares one column of a slice's files with the plant's rows.
class SliceComparison {
 public:
  SliceComparison(const Table& table, AttrNumber column, OpenFile& file, ExprContext* context)
      : table_(table), column_(column), file_(file), context_(context) {}

  Likeness Run(std::span<const Entry> files, Snapshot snapshot) {
    for (const Entry& entry : files) {
      if (entry.kind > Entry::Kind::kAdded || entry.rewrites < UnsettledBefore(table_, column_))
        return Likeness::kUnproven;
      file_.Open(entry, {});
      if (file_.FieldOf(column_) == nullptr &&
          (file_.HasNameOf(column_) ||
           table_.Follow(column_)->older == HistoryIndex::Column::Older::kUnknown))
        return Likeness::kUnproven;
    }
    ChooseColumns();
    AddPlantsRows(files[0], snapshot);
    if (plants_rows_ == 0) return Likeness::kUnproven;
    for (const Entry& entry : files) AddFile(entry);
    // Where another column has changed by itself, that is no sign against this one.
    const auto has_moved = [](const Part& part) {
      return part.paired.Judge() == Likeness::kChanged && part.alone.Judge() != Likeness::kChanged;
    };
    return std::ranges::any_of(parts_, has_moved) ? Likeness::kChanged : parts_[0].alone.Judge();
  }

  uint64 plants_rows() const { return plants_rows_; }

 private:
  struct Part {
    AttrNumber column;
    ValueHasher hasher;
    Converter converter;
    const parquet::Field* field;
    const parquet::Column* values;
    Difference alone;
    Difference paired;  // With the first part.
  };

  // The column is paired with its row's keys and time, and each of those with all others, so that a swap
  // shows.
  void ChooseColumns() {
    const auto places_rows = [&](AttrNumber column) { return table_.Follow(column)->places_rows != 0; };
    List* chosen = list_make1_int(column_);
    for (const HistoryIndex::Column& known : table_.index().columns()) {
      if (known.table != table_.index().table) continue;
      const AttrNumber other = table_.Successor(static_cast<AttrNumber>(known.attnum));
      const Oid type = get_atttype(table_.relid, other);
      if (type == InvalidOid || !(places_rows(column_) || places_rows(other))) continue;
      // One that needs a cast or a conversion could fail, and so put this one in doubt.
      int32 typmod =
          As<FormData_pg_attribute>(GETSTRUCT(SearchSysCacheCopyAttNum(table_.relid, other)))->atttypmod;
      const Oid base = getBaseTypeAndTypmod(type, &typmod);
      if (const parquet::Field* const field = file_.FieldOf(other);
          field != nullptr && field->type_oid == base && (typmod < 0 || field->typmod == typmod) &&
          !table_.Converts(file_.entry(), other) &&
          (field->type != parquet::Type::kText || (places_rows(other) && GetDatabaseEncoding() == PG_UTF8)))
        chosen = list_append_unique_int(chosen, other);
    }
    parts_ = Allocate<Part>(list_length(chosen));
    for (int i = 0; Part & part : parts_) {
      part.column = static_cast<AttrNumber>(list_nth_int(chosen, i++));
      part.hasher.Prepare(table_, part.column);
    }
  }

  void Add(int sign, const auto& value_at) {
    MemoryContext caller = MemoryContextSwitchTo(context_->ecxt_per_tuple_memory);
    const uint64 own = parts_[0].hasher.Of(value_at(0));
    parts_[0].alone.Add(sign, own);
    for (size_t i = 1; i < parts_.size(); ++i) {
      const uint64 other = parts_[i].hasher.Of(value_at(i));
      parts_[i].alone.Add(sign, other);
      parts_[i].paired.Add(sign, own, other);
    }
    MemoryContextSwitchTo(caller);
    ResetExprContext(context_);
  }

  void AddPlantsRows(const Entry& slice, Snapshot snapshot) {
    StringInfo sql = makeStringInfo();
    for (const Part& part : parts_)
      appendStringInfo(sql, "%s %s", sql->len == 0 ? "SELECT" : ",", ColumnSql(table_, part.column));
    const char* const time =
        psprintf("%s::%s", ColumnSql(table_, table_.time), format_type_be_qualified(table_.time_type));
    appendStringInfo(sql,
                     " FROM %1$s WHERE %2$s OPERATOR(pg_catalog.>=) $1 AND %2$s OPERATOR(pg_catalog.<) $2",
                     TableSql(table_), time);
    const Const* const from = table_.ConstantAt(slice.from);
    const std::array types{from->consttype, from->consttype};
    const std::array values{from->constvalue, table_.ConstantAt(slice.to)->constvalue};
    LiveQuery{sql->data, types, values, snapshot}.ForEachRow(table_, [&](const TupleTableSlot& row) {
      ++plants_rows_;
      Add(1, [&](size_t i) { return NullableDatum{row.tts_values[i], row.tts_isnull[i]}; });
    });
  }

  void AddFile(const Entry& entry) {
    file_.Open(entry, {});
    for (Part& part : parts_) {
      part.field = file_.FieldOf(part.column);
      part.converter.Prepare(table_, part.column, file_, context_);
    }
    for (auto rows = file_.NextGroup(); !rows.empty(); rows = file_.NextGroup()) {
      for (Part& part : parts_) part.values = part.field == nullptr ? nullptr : &file_.ValuesOf(*part.field);
      for (const uint32 row : rows)
        Add(-1, [&](size_t i) { return parts_[i].converter.At(parts_[i].values, row); });
    }
  }

  const Table& table_;
  AttrNumber column_;
  OpenFile& file_;
  ExprContext* context_;
  std::span<Part> parts_;
  uint64 plants_rows_ = 0;
};

// Whether it has anything but nulls and zeros in that column, as far as its footer tells.
bool HasValues(const Table& table, AttrNumber column, const Entry& entry, OpenFile& file) {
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
}

// It goes back from the cut, through the closed days that the plant must have, and on until one tells. Drafts
// come last, since a correction would pass for a rewrite there. If none tells, the values may have changed.
bool HasItsKeptValues(const Table& table, AttrNumber column, Snapshot snapshot, MemoryContext scratch) {
  constexpr uint64 kEnoughRows = 1'000'000;
  constexpr int kClosedDays = 2;
  const HistoryIndex& index = table.index();
  OpenFile& file = Allocate<OpenFile>(1)[0];
  file.Prepare(table);
  ExprContext* const context = CreateStandaloneExprContext();
  Likeness found = Likeness::kUnproven;
  uint64 rows = 0;
  // False if the plant has none of its rows.
  const auto compare = [&](int64 from) {
    MemoryContextReset(scratch);
    MemoryContext caller = MemoryContextSwitchTo(scratch);
    SliceComparison comparison(table, column, file, context);
    const auto entries = index.entries();
    const std::span<const Entry> files(std::ranges::lower_bound(entries, from, {}, &Entry::from),
                                       std::ranges::upper_bound(entries, from, {}, &Entry::from));
    found = std::max(found, comparison.Run(files, snapshot));
    rows += comparison.plants_rows();
    MemoryContextSwitchTo(caller);
    return comparison.plants_rows() > 0;
  };
  const auto entries = index.entries();
  const size_t closed = std::ranges::lower_bound(entries, index.cut, {}, &Entry::from) - entries.begin();
  const auto begins_slice = [&](size_t at) {
    return entries[at].from > 0 && entries[at].to <= HistoryIndex::kYear2100 &&
           (at == 0 || entries[at - 1].from != entries[at].from);
  };
  for (size_t at = closed; at-- > 0 && found != Likeness::kChanged;) {
    const bool must_have = entries[at].from >= index.cut - kClosedDays * index.day;
    if (found == Likeness::kSame && (!must_have || rows >= kEnoughRows)) break;
    if (begins_slice(at) && !compare(entries[at].from) && !must_have) break;
  }
  for (size_t at = closed; at < entries.size() && found == Likeness::kUnproven; ++at) {
    if (begins_slice(at)) compare(entries[at].from);
  }
  if (found != Likeness::kUnproven) return found == Likeness::kSame;
  return std::ranges::none_of(entries,
                              [&](const Entry& entry) { return HasValues(table, column, entry, file); });
}

bool IsRewrittenUnseen(const Table& table, AttrNumber column, Snapshot snapshot) {
  struct Proof {
    HistoryIndex::Hash head;
    uint64 version;
    AttrNumber column;
    bool operator==(const Proof&) const = default;
  };
  static std::array<Proof, 32> proofs;  // For the session, since each reads a day or two.
  static size_t proof_count = 0;
  if (!IsSuspect(table, column)) return false;
  const Proof proof{table.index().head, VersionOf(table, column), column};
  if (std::ranges::count(proofs, proof) > 0) return false;
  const auto create = [] {
    return AllocSetContextCreateInternal(CurrentMemoryContext, "history comparison", ALLOCSET_DEFAULT_SIZES);
  };
  MemoryContext memory = create();
  MemoryContext caller = MemoryContextSwitchTo(memory);
  const bool same = HasItsKeptValues(table, column, snapshot, create());
  MemoryContextSwitchTo(caller);
  MemoryContextDelete(memory);
  if (same) proofs[proof_count++ % proofs.size()] = proof;
  return !same;
}

char* keepers_question = nullptr;  // A table's OID and an attnum.

const char* AnswerKeeper() {
  if (!IsOwnSession() || *keepers_question == 0) return "";
  char* rest = nullptr;
  const auto relation = static_cast<Oid>(strtoul(keepers_question, &rest, 10));
  const auto column = static_cast<AttrNumber>(strtoul(rest, nullptr, 10));
  const Tables tables = Tables::Find();
  if (!tables.IsKept(relation) || IsHypertable(relation)) return "no";
  LockRelationOid(relation, AccessShareLock);
  return IsRewrittenUnseen(TableIn(tables.Load(relation)), column, GetActiveSnapshot()) ? "yes" : "no";
}

}  // namespace

bool MayBeRewritten(const Table& table, AttrNumber column) {
  return UnsettledBefore(table, column) > 0 || IsSuspect(table, column);
}

void RefuseRewritten(const Table& table, AttrNumber column, std::span<const Bound> bounds,
                     Snapshot snapshot) {
  uint64 oldest = UINT64_MAX;
  for (const Entry& entry : table.index().entries()) {
    // Rows whose times have changed may now be within any bounds.
    if (table.Gives(entry) && (column == table.time || MayTouch(table, bounds, entry.from, entry.to)))
      oldest = std::min(oldest, entry.rewrites);
  }
  if (oldest == UINT64_MAX) return;
  if (oldest < UnsettledBefore(table, column) || IsRewrittenUnseen(table, column, snapshot)) {
    Refuse(psprintf("the plant has rewritten column %s of %s, and older days may have other values",
                    get_attname(table.relid, column, false), get_rel_name(table.relid)),
           "The operator can run pgdiode history pack --now, and settle that column.");
  }
}

void DefineRewrittenSetting() {
  DefineCustomStringVariable("pgdiode.history_rewritten", "Whether the plant has changed a column's values.",
                             nullptr, &keepers_question, "", PGC_SUSET, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             AnswerKeeper);
}

}  // namespace pgdiode::kept
