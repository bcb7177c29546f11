#include "pgext/history/changed_rows.h"

#include "pgext/history/live_rows.h"
#include "pgext/history/moments.h"
#include "pgext/history/rewritten.h"
#include "pgext/history/value_hasher.h"
#include "pgext/history/values.h"

extern "C" {
#include <catalog/pg_operator.h>
#include <utils/tuplesort.h>
}

namespace pgdiode::kept {
namespace {

using Entry = HistoryIndex::Entry;

constexpr const char* kUntilTakenIn =
    "Ask for other times until the next midnight, or have the operator run pgdiode history pack --now.";

std::span<const Entry> EntriesOfDays(const HistoryIndex& index, DaySet::Run days) {
  const auto entries = index.entries();
  return {std::ranges::lower_bound(entries, days.first * index.day, {}, &Entry::from),
          std::ranges::lower_bound(entries, (days.last + 1) * index.day, {}, &Entry::from)};
}

// The last day before that one which the plant had at the last step, unless its retention came between. Or
// -1.
int64 EarlierDayOnPlant(const Table& table, int64 day) {
  const auto before = EntriesOfDays(table.index(), {1, day - 1});
  if (day <= 1 || before.empty() || before.back().dropped != 0 ||
      before.back().to <= day * table.index().day - table.plant_keeps)
    return -1;
  return before.back().from / table.index().day;
}

// A device with a wrong clock leaves rows far from all others, and no retention need have come to them.
bool IsStray(const Table& table, int64 day) {
  const int64 reach = table.plant_keeps / table.index().day;
  return day == 0 || EntriesOfDays(table.index(), {day, day})[0].dropped != 0 ||
         EntriesOfDays(table.index(), {day + 1, day + reach}).empty();
}

// Whether the plant's retention, of all keys or of some, had reached that day at the last step.
bool HasRetentionReached(const Table& table, int64 day) {
  const int64 earlier = EarlierDayOnPlant(table, day);
  return !IsStray(table, day) &&
         (earlier < 0 ||
          std::ranges::any_of(EntriesOfDays(table.index(), {earlier, day}), &Entry::outlasted));
}

// How one day's rows on the plant differ from its files.
struct DayDifference {
  uint64 paired;
  uint64 changed;  // Of those.
  uint64 added;
  uint64 gone_first;  // So is every earlier row with their keys.
  uint64 gone_later;
  uint64 kept;           // The plant's rows that equal one which an operator has kept.
  bool has_changed_key;  // For some keys, every paired row has changed.
};

// Sorts the hashes of both sides' rows by their keys and times, and so pairs them.
class DayComparison {
 public:
  DayComparison(const Table& table, const List* columns, std::span<const Bound> bounds, Snapshot snapshot)
      : table_(table), bounds_(bounds), snapshot_(snapshot), context_(CreateStandaloneExprContext()) {
    List* chosen = list_concat_unique_int(list_make1_int(table.time), columns);
    List* keys = NIL;
    for (const HistoryIndex::Column& known : table.index().columns()) {
      if (known.table != table.index().table || known.places_rows == 0) continue;
      const AttrNumber key = table.Successor(static_cast<AttrNumber>(known.attnum));
      if (key == table.time || get_atttype(table.relid, key) == InvalidOid) continue;
      // The scan has proven only its own columns.
      const bool is_readable = list_member_int(columns, key) || !MayBeRewritten(table, key);
      if (is_readable) keys = lappend_int(keys, key);
      lacks_a_key_ |= !is_readable;
    }
    chosen = list_concat_unique_int(chosen, keys);
    parts_ = Allocate<Part>(list_length(chosen));
    for (int i = 0; Part & part : parts_) {
      part.column = static_cast<AttrNumber>(list_nth_int(chosen, i++));
      part.is_key = list_member_int(keys, part.column);
      part.hasher.Prepare(table, part.column);
    }
  }

  // It calls `judge` with each day of the run that has rows or files: with its number, its entries, its
  // difference, and whether the plant still has rows of the day before.
  void Run(DaySet::Run days, const auto& judge) {
    TupleDesc shape = CreateTemplateTupleDesc(kFields);
    for (AttrNumber field = 1; field <= kFields; ++field)
      TupleDescInitEntry(shape, field, nullptr, INT8OID, -1, 0);
    slot_ = MakeSingleTupleTableSlot(shape, &TTSOpsMinimalTuple);
    std::array<AttrNumber, 3> order{1, 2, 3};
    std::array<Oid, 3> operators{Int8LessOperator, Int8LessOperator, Int8LessOperator};
    std::array<Oid, 3> collations{};
    std::array<bool, 3> nulls_first{};
    sort_ = tuplesort_begin_heap(shape, order.size(), order.data(), operators.data(), collations.data(),
                                 nulls_first.data(), work_mem, nullptr, {});
    const auto entries = EntriesOfDays(table_.index(), days);
    // Where the plant has nothing, it has dropped these days.
    if (AddPlantsRows(days)) {
      OpenFile& file = Allocate<OpenFile>(1)[0];
      file.Prepare(table_);
      for (const Entry& entry : entries) {
        if (entry.kind <= Entry::Kind::kAdded) AddFile(entry, file);
      }
    }
    tuplesort_performsort(sort_);
    const auto differences = Allocate<DayDifference>(entries.size());
    Pair([&](int64 day, const DayDifference& part) {
      const auto own = EntriesOfDays(table_.index(), {day, day});
      if (own.empty()) return judge(day, own, part, true);
      DayDifference& all = differences[own.data() - entries.data()];
      all = {all.paired + part.paired,
             all.changed + part.changed,
             all.added + part.added,
             all.gone_first + part.gone_first,
             all.gone_later + part.gone_later,
             all.kept + part.kept,
             all.has_changed_key || part.has_changed_key};
    });
    tuplesort_end(sort_);
    bool has_earlier = false;
    for (size_t at = 0; at < entries.size();) {
      const int64 day = entries[at].from / table_.index().day;
      const auto own = EntriesOfDays(table_.index(), {day, day});
      if (std::ranges::any_of(own, [](const Entry& entry) { return entry.kind <= Entry::Kind::kAdded; }))
        judge(day, own, differences[at], has_earlier);
      has_earlier = differences[at].paired > 0 && own[0].dropped == 0 && day > 0;
      at += own.size();
    }
  }

  // Then a new row may be paired with one that a retention has taken.
  bool lacks_a_key() const { return lacks_a_key_; }
  // Whether a file could not apply the bounds.
  bool needs_all_keys() const { return needs_all_keys_; }

 private:
  struct Part {
    AttrNumber column;
    bool is_key;
    ValueHasher hasher;
    Converter converter;
    const parquet::Field* field;
    const parquet::Column* values;
  };
  // A kept row is one that the plant lacked at the last step already.
  enum Side { kPlant, kFile, kKept };
  struct Row {
    int64 keys;
    int64 time;
    int64 values;
    int64 side;
  };
  static constexpr AttrNumber kFields = 4;

  void Add(Side side, const auto& value_at) {
    MemoryContext caller = MemoryContextSwitchTo(context_->ecxt_per_tuple_memory);
    const NullableDatum time = value_at(0);
    std::array<uint64, 2> hashes{};  // Of the other columns, and of the keys.
    for (size_t i = 1; i < parts_.size(); ++i)
      hashes[parts_[i].is_key] = hash_combine64(hashes[parts_[i].is_key], parts_[i].hasher.Of(value_at(i)));
    MemoryContextSwitchTo(caller);
    const int64 at = time.isnull ? INT64_MIN : InFiles(time.value, table_.time_type);
    const std::array<Datum, kFields> fields{hashes[1], Int64GetDatum(at), hashes[0], Int64GetDatum(side)};
    ExecClearTuple(slot_);
    std::ranges::copy(fields, slot_->tts_values);
    std::fill_n(slot_->tts_isnull, kFields, false);
    tuplesort_puttupleslot(sort_, ExecStoreVirtualTuple(slot_));
    ResetExprContext(context_);
  }

  // A slice in doubt has no file here, and fails the scans that need it. It may be one hour of a day.
  bool IsInDoubt(int64 value) const {
    const int64 time = std::clamp<int64>(value, 0, HistoryIndex::kYear2100 / table_.unit) * table_.unit;
    const auto entries = table_.index().entries();
    const auto entry = std::ranges::upper_bound(entries, time, {}, &Entry::to);
    return entry != entries.end() && entry->from <= time && entry->kind > Entry::Kind::kAdded;
  }

  bool AddPlantsRows(DaySet::Run days) {
    StringInfo sql = makeStringInfo();
    for (const Part& part : parts_)
      appendStringInfo(sql, "%s %s", sql->len == 0 ? "SELECT" : ",", ColumnSql(table_, part.column));
    appendStringInfo(
        sql,
        days.first == 0
            ? " FROM %1$s WHERE (%2$s OPERATOR(pg_catalog.<) $2 OR %2$s IS NULL)"
            : " FROM %1$s WHERE %2$s OPERATOR(pg_catalog.>=) $1 AND %2$s OPERATOR(pg_catalog.<) $2",
        TableSql(table_), ColumnSql(table_, table_.time, table_.time_type));
    const auto types = Allocate<Oid>(2 + bounds_.size());
    const auto values = Allocate<Datum>(types.size());
    for (size_t end = 0; end < 2; ++end) {
      const Const* const time =
          table_.ConstantAt((end == 0 ? days.first : days.last + 1) * table_.index().day);
      types[end] = time->consttype;
      values[end] = time->constvalue;
    }
    AppendBounds(table_, bounds_, sql, types, values);
    bool has_rows = false;
    LiveQuery{sql->data, types, values, snapshot_}.ForEachRow(table_, [&](const TupleTableSlot& row) {
      if (IsInDoubt(row.tts_isnull[0] ? 0 : InFiles(row.tts_values[0], table_.time_type))) return;
      has_rows = true;
      Add(kPlant, [&](size_t i) { return NullableDatum{row.tts_values[i], row.tts_isnull[i]}; });
    });
    return has_rows;
  }

  void AddFile(const Entry& entry, OpenFile& file) {
    file.Open(entry, bounds_);
    for (Part& part : parts_) {
      part.field = file.FieldOf(part.column);
      part.converter.Prepare(table_, part.column, file, context_);
    }
    // A file that cannot apply a bound gives rows that the plant was not asked for.
    const bool has_others =
        std::ranges::any_of(bounds_, [&](const Bound& bound) { return !file.Applies(bound); });
    needs_all_keys_ |= has_others;
    const Side side = entry.kind == Entry::Kind::kRows && entry.dropped == 0 && !has_others ? kFile : kKept;
    for (auto rows = file.NextGroup(); !rows.empty(); rows = file.NextGroup()) {
      for (Part& part : parts_) part.values = part.field == nullptr ? nullptr : &file.ValuesOf(*part.field);
      for (const uint32 row : rows)
        Add(side, [&](size_t i) { return parts_[i].converter.At(parts_[i].values, row); });
    }
  }

  bool Next(Row& row) const {
    CHECK_FOR_INTERRUPTS();
    if (!tuplesort_gettupleslot(sort_, /*forward=*/true, /*copy=*/false, slot_, nullptr)) return false;
    slot_getallattrs(slot_);
    std::memcpy(&row, slot_->tts_values, sizeof row);
    return true;
  }

  // Gives `take` the difference of each day's rows with the same keys.
  void Pair(const auto& take) const {
    Row row{};
    bool more = Next(row);
    while (more) {
      const int64 keys = row.keys;
      bool has_earlier = false;
      while (more && row.keys == keys) {
        const int64 day = table_.DayOf(row.time);
        DayDifference part{};
        while (more && row.keys == keys && table_.DayOf(row.time) == day)
          more = PairOneTime(row, has_earlier, part);
        part.has_changed_key = part.changed > 0 && part.changed == part.paired;
        take(day, part);
      }
    }
  }

  // Takes the rows with the keys and the time of `row`, which becomes the next. False if there is none.
  bool PairOneTime(Row& row, bool& has_earlier, DayDifference& part) const {
    const Row first = row;
    std::array<uint64, 3> left{};  // By Side, the rows that have no equal.
    uint64 paired = 0;             // Of the file's.
    bool more = true;
    const auto goes_on = [&] { return more && row.keys == first.keys && row.time == first.time; };
    while (goes_on()) {
      std::array<uint64, 3> equal{};
      for (const int64 values = row.values; goes_on() && row.values == values; more = Next(row))
        ++equal[row.side];
      for (const Side side : {kFile, kKept}) {
        const uint64 pairs = std::min(equal[kPlant], equal[side]);
        equal[kPlant] -= pairs;
        left[side] += equal[side] - pairs;
        (side == kFile ? paired : part.kept) += pairs;
      }
      left[kPlant] += equal[kPlant];
    }
    const uint64 changed = std::min(left[kPlant], left[kFile]);
    part.paired += paired + changed;
    part.changed += changed;
    part.added += left[kPlant] - changed;
    (has_earlier ? part.gone_later : part.gone_first) += left[kFile] - changed;
    has_earlier |= paired + changed > 0 && table_.DayOf(first.time) > 0;
    return more;
  }

  const Table& table_;
  const std::span<const Bound> bounds_;
  Snapshot snapshot_;
  ExprContext* context_;
  std::span<Part> parts_;  // The time comes first.
  TupleTableSlot* slot_ = nullptr;
  Tuplesortstate* sort_ = nullptr;
  bool lacks_a_key_ = false;
  bool needs_all_keys_ = false;
};

class ChangeCheck {
 public:
  ChangeCheck(const Table& table, const ChangedDays& changed, std::span<const Bound> bounds)
      : table_(table), index_(table.index()), changed_(changed), bounds_(bounds) {}

  DaySet DaysToCompare() {
    DaySet days{};
    const auto add = [&](DaySet::Run run) {
      days.Add(run);
      if (const int64 earlier = EarlierDayOnPlant(table_, run.first); earlier >= 0)
        days.Add({earlier, run.first});
    };
    for (DaySet::Run run : changed_.gained.runs()) {
      if (!Touches(run)) continue;
      for (const Bound& bound : bounds_) {
        if (bound.column == table_.time)
          run = {std::max(run.first, table_.DayOf(bound.low)), std::min(run.last, table_.DayOf(bound.high))};
      }
      add(run);
    }
    bool is_first = true;
    bool touches_older = false;
    for (const Entry& entry : EntriesOfDays(index_, {0, index_.cut / index_.day - 1})) {
      const int64 day = entry.from / index_.day;
      const bool is_on_plant = entry.dropped == 0 && entry.kind == Entry::Kind::kRows;
      const bool is_touched = MayTouch(table_, bounds_, entry.from, entry.to);
      if (is_touched &&
          (is_on_plant ? changed_.MayHaveLost(day) : entry.on_plant > 0 && changed_.updated.Has(day)))
        add({day, day});
      is_first |= entry.dropped != 0;
      if (is_on_plant && day > 0 && is_first && (changed_.gained.Has(day) || !changed_.MayHaveLost(day))) {
        is_first = false;
        if (touches_older && changed_.gained.Has(day)) add({day, day}), oldest_days_.Add({day, day});
      }
      touches_older |= is_touched;
    }
    return days;
  }

  // Returns whether the rows of other keys could tell more.
  bool Judge(int64 day, std::span<const Entry> entries, const DayDifference& found, bool has_earlier,
             bool lacks_a_key, bool has_all_keys) const {
    const uint64 rows = found.paired + found.gone_first + found.gone_later;
    const uint64 moved = std::min(found.added, found.gone_first);
    if (oldest_days_.Has(day) && HistoryIndex::IsRewrite(found.changed + moved, found.paired + found.added,
                                                         found.has_changed_key || moved > 1)) {
      Refuse(
          psprintf(
              "the plant has rewritten values of %s from its oldest day on, and older days may have others",
              get_rel_name(table_.relid)),
          "The operator can run pgdiode history pack --now, and settle that column.");
    }
    const bool may_be_dropped = day * index_.day < PlantsClock() - table_.plant_keeps;
    const bool is_retention =
        found.gone_later == 0 ||
        (may_be_dropped &&
         (std::ranges::any_of(entries, &Entry::due) ||
          (!has_earlier && HistoryIndex::IsBeingDropped(found.gone_first, found.gone_later, rows))));
    const bool may_hide_rows = lacks_a_key && changed_.gained.Has(day) && rows > found.paired;
    // An UPDATE of their times takes rows from a day too, and so does a correction of a younger day.
    const bool may_be_corrected = (may_be_dropped ? changed_.updated.Has(day) : changed_.MayHaveLost(day)) &&
                                  !entries.empty() && Touches({day, day}) &&
                                  !(changed_.deleted.Has(day) && HasRetentionReached(table_, day));
    uint64 had_rows = 0;
    for (const Entry& entry : entries) had_rows += entry.on_plant;
    const bool is_corrected = may_be_corrected && has_all_keys && found.paired + found.kept < had_rows &&
                              (has_earlier || !changed_.deleted.Has(day) || IsStray(table_, day));
    if (Touches({day, day}) &&
        (may_hide_rows || is_corrected || found.added > 0 || found.changed > 0 || !is_retention)) {
      Refuse(
          psprintf("the plant has changed rows of %s from %s to %s, and history has yet to take that in",
                   get_rel_name(table_.relid), TimeText(day * index_.day), TimeText((day + 1) * index_.day)),
          kUntilTakenIn);
    }
    // Rows that were given other keys look like a retention.
    return (may_be_corrected || (changed_.gained.Has(day) && changed_.MayHaveLost(day))) &&
           (found.gone_first > 0 || (found.paired == 0 && !entries.empty()));
  }

 private:
  bool Touches(DaySet::Run run) const {
    return MayTouch(table_, bounds_, run.first * index_.day, (run.last + 1) * index_.day);
  }

  const Table& table_;
  const HistoryIndex& index_;
  const ChangedDays& changed_;
  const std::span<const Bound> bounds_;
  DaySet oldest_days_{};  // The plant's, and any stray row's, if they have changed and the scan needs older
                          // ones.
};

}  // namespace

void RefuseChangedRows(const Table& table, const ChangedDays& days, const List* columns,
                       std::span<const Bound> bounds, Snapshot snapshot) {
  if ((days.gained.runs().empty() && days.deleted.runs().empty() && days.updated.runs().empty()) ||
      std::ranges::any_of(bounds, [](const Bound& bound) { return bound.value.isnull; }))
    return;
  MemoryContext memory =
      AllocSetContextCreateInternal(CurrentMemoryContext, "history changes", ALLOCSET_DEFAULT_SIZES);
  MemoryContext caller = MemoryContextSwitchTo(memory);
  // Any other bound could hide the earlier rows by which a correction differs from a retention.
  const auto on_keys = Allocate<Bound>(bounds.size());
  const auto* const end = std::ranges::copy_if(bounds, on_keys.data(), [&](const Bound& bound) {
                            const HistoryIndex::Column* const known = table.Follow(bound.column);
                            return bound.column != table.time && known != nullptr && known->places_rows != 0;
                          }).out;
  ChangeCheck check(table, days, bounds);
  const DaySet compared = check.DaysToCompare();
  for (const DaySet::Run run : compared.runs()) {
    for (std::span<const Bound> applied = on_keys.first(end - on_keys.data());; applied = {}) {
      bool needs_all_keys = false;
      DayComparison comparison(table, columns, applied, snapshot);
      comparison.Run(run, [&](auto... found) {
        needs_all_keys |= check.Judge(found..., comparison.lacks_a_key(), applied.empty());
      });
      if ((!needs_all_keys && !comparison.needs_all_keys()) || applied.empty()) break;
    }
  }
  MemoryContextSwitchTo(caller);
  MemoryContextDelete(memory);
}

}  // namespace pgdiode::kept
