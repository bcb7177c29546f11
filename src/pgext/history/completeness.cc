#include "pgext/history/completeness.h"

#include "pgext/history/live_rows.h"
#include "pgext/history/moments.h"

extern "C" {
#include <utils/array.h>
#include <utils/typcache.h>
}

namespace pgdiode::kept {
namespace {

using Entry = HistoryIndex::Entry;

struct Tally {
  uint64 rows = 0;
  int64 first = INT64_MAX;  // The earliest time, as files have it.
};

Tally CountDraft(const Table& table, const Entry& draft, std::span<const Bound> bounds, OpenFile& file) {
  file.Open(draft, bounds);
  const parquet::Field* time = file.FieldOf(table.time);
  if (time != nullptr && !AreAlike(table.time_type, time->type_oid)) time = nullptr;
  Tally tally;
  for (auto rows = file.NextGroup(); !rows.empty(); rows = file.NextGroup()) {
    tally.rows += rows.size();
    if (time == nullptr) continue;
    if (const parquet::Chunk& chunk = file.ChunkOf(*time); rows.size() == chunk.rows) {
      tally.first = std::min(tally.first, chunk.min.number);
    } else {
      const std::span<const int64> times = file.ValuesOf(*time).numbers;
      for (const uint32 row : rows) tally.first = std::min(tally.first, times[row]);
    }
  }
  return tally;
}

// The plant's rows that meet the bounds, from each of those times up to the next.
std::span<Tally> CountLive(const Table& table, std::span<const int64> edges, std::span<const Bound> bounds,
                           Snapshot snapshot) {
  constexpr size_t kFixed = 3;
  const auto types = Allocate<Oid>(kFixed + bounds.size());
  const auto values = Allocate<Datum>(types.size());
  const auto times = Allocate<Datum>(edges.size());
  for (size_t i = 0; i < edges.size(); ++i) times[i] = table.ConstantAt(edges[i])->constvalue;
  const TypeCacheEntry& type = *lookup_type_cache(table.ConstantAt(0)->consttype, 0);
  std::ranges::copy(std::array{type.type_id, type.type_id, get_array_type(type.type_id)}, types.begin());
  values[0] = times.front();
  values[1] = times.back();
  values[2] = PointerGetDatum(construct_array(times.data(), static_cast<int>(times.size()), type.type_id,
                                              type.typlen, type.typbyval, type.typalign));
  const char* const time = ColumnSql(table, table.time, table.time_type);
  StringInfo sql = makeStringInfo();
  appendStringInfo(
      sql,
      "SELECT pg_catalog.width_bucket(%1$s, $3), pg_catalog.count(*), pg_catalog.min(%1$s) FROM %2$s "
      "WHERE %1$s OPERATOR(pg_catalog.>=) $1 AND %1$s OPERATOR(pg_catalog.<) $2",
      time, TableSql(table));
  AppendBounds(table, bounds, sql, types, values);
  appendStringInfoString(sql, " GROUP BY 1");

  const auto tallies = Allocate<Tally>(edges.size() - 1);
  std::ranges::fill(tallies, Tally());
  LiveQuery{sql->data, types, values, snapshot}.ForEachRow(table, [&](const TupleTableSlot& row) {
    const Datum* const at = row.tts_values;
    tallies[DatumGetInt32(at[0]) - 1] = {DatumGetUInt64(at[1]), InFiles(at[2], table.time_type)};
  });
  return tallies;
}

// The rule of Reviser::AddRemoved() in past/history/revision.cc.
bool WouldBeDisputed(const Table& table, const Entry& draft, Snapshot snapshot, OpenFile& file) {
  const std::array edges{draft.from - table.index().day, draft.from, draft.to};
  const Tally left = CountLive(table, std::span(edges).last(2), {}, snapshot)[0];
  if (left.rows < draft.rows && draft.due != 0) return true;
  if (left.rows == 0 || left.rows + HistoryIndex::MostCorrected(draft.rows) < draft.rows) return true;
  return left.first > CountDraft(table, draft, {}, file).first &&
         CountLive(table, std::span(edges).first(2), {}, snapshot)[0].rows == 0;
}

}  // namespace

void RefuseHoles(const Table& table, std::span<const Bound> bounds) {
  const HistoryIndex& index = table.index();
  const char* const name = get_rel_name(table.relid);
  if (index.expired_until > 0 && MayTouch(table, bounds, 0, index.expired_until)) {
    Refuse(psprintf("the history of %s before %s has been expired", name, TimeText(index.expired_until)),
           "Ask only for later times.");
  }
  if (index.lacks_until > 0 && MayTouch(table, bounds, 0, index.lacks_until)) {
    Refuse(psprintf("this mirror began the history of %s late, and lacks rows before %s", name,
                    TimeText(index.lacks_until)),
           "Ask the sibling that began earlier, or only for later times.");
  }
  if (index.unvouched_until > 0 && MayTouch(table, bounds, 0, index.unvouched_until)) {
    Refuse(psprintf("a sibling has yet to say whether it has rows of %s from before %s", name,
                    TimeText(index.unvouched_until)),
           "Ask only for later times, until that sibling is up or the operator has run pgdiode history "
           "settle --start.");
  }
  for (const Entry& entry : index.entries()) {
    if (entry.unseen != 0 && table.Gives(entry) && MayTouch(table, bounds, entry.from, entry.to)) {
      Refuse(psprintf("the history of %s from %s to %s is of a later moment than this query sees", name,
                      TimeText(entry.from), TimeText(entry.to)),
             "Ask in a new transaction, on a mirror that is live.");
    }
    if (entry.kind < Entry::Kind::kDisputed || !MayTouch(table, bounds, entry.from, entry.to)) continue;
    Refuse(psprintf("the history of %s from %s to %s %s", name, TimeText(entry.from), TimeText(entry.to),
                    entry.kind == Entry::Kind::kLate ? "has late rows" : "is disputed"),
           "Ask for other times, until the operator has run pgdiode history settle.");
  }
  if (const int64 safe = PlantsClock() - table.plant_keeps;
      index.cut < safe && MayTouch(table, bounds, index.cut, safe)) {
    Refuse(psprintf("the history of %s is behind, and the plant may have removed rows from %s to %s", name,
                    TimeText(index.cut), TimeText(safe)),
           "Ask for other times, until it has caught up.");
  }
}

void RefuseVanishedRows(const Table& table, std::span<const Bound> bounds, Snapshot snapshot,
                        OpenFile& file) {
  if (std::ranges::any_of(bounds, [](const Bound& bound) { return bound.value.isnull; })) return;
  struct Day {
    const Entry* entry;  // Its first, which is the draft if it has one.
    Tally drafted;
    bool has_added;
  };
  const auto open =
      std::span(std::ranges::lower_bound(table.index().entries(), table.index().cut, {}, &Entry::from),
                table.index().entries().end());
  const auto days = Allocate<Day>(open.size());
  const auto edges = Allocate<int64>(2 * open.size());
  size_t count = 0;
  for (const Entry& entry : open) {
    // Each step compares the last slice, which has no end to count up to.
    if (entry.to > HistoryIndex::kYear2100 || !MayTouch(table, bounds, entry.from, entry.to)) continue;
    if (count == 0 || days[count - 1].entry->from != entry.from) {
      edges[2 * count] = entry.from;
      edges[2 * count + 1] = entry.to;
      days[count++] = {&entry};
    }
    days[count - 1].has_added |= entry.kind == Entry::Kind::kAdded;
    // What the plant had later, it has not removed yet.
    if (entry.kind == Entry::Kind::kRows && entry.unseen == 0)
      days[count - 1].drafted = CountDraft(table, entry, bounds, file);
  }
  if (std::ranges::none_of(days.first(count),
                           [](const Day& day) { return day.has_added || day.drafted.rows > 0; }))
    return;

  const std::span<Tally> tallies = CountLive(table, edges.first(2 * count), bounds, snapshot);
  for (size_t i = 0; i < count; ++i) {
    const auto& [entry, drafted, has_added] = days[i];
    const Tally& live = tallies[2 * i];
    const auto fail = [&, entry = entry](const char* what, const char* hint) {
      Refuse(psprintf("%s %s from %s to %s", what, get_rel_name(table.relid), TimeText(entry->from),
                      TimeText(entry->to)),
             hint);
    };
    // Rows that had vanished and were kept may have come back.
    if (has_added && live.rows > drafted.rows)
      fail("history has yet to compare the plant's new rows with those that were kept of",
           "Ask for other times, or have the operator run pgdiode history pack --now.");
    if ((live.rows < drafted.rows || live.first > drafted.first) &&
        WouldBeDisputed(table, *entry, snapshot, file)) {
      fail("the plant has removed rows sooner than plant_keeps_days says, of",
           "Its draft has them. The operator can run pgdiode history pack --now, and settle that day.");
    }
  }
}

}  // namespace pgdiode::kept
