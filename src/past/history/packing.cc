#include "past/history/packing.h"

#include "past/history/revision.h"
#include "past/history/showing.h"

namespace pgdiode::history {
namespace {

// Slices are read together, since a table with no index on its time is scanned whole for each query.
constexpr uint64_t kBatchRows = 20'000'000;

uint64_t RowsBetween(const Census& census, Micros from, Micros to, Micros day) {
  uint64_t rows = 0;
  for (auto part = census.lower_bound(from * kParts / day); part != census.lower_bound(to * kParts / day);
       ++part)
    rows += part->second.rows;
  return rows;
}

// The first of `readings` that one query can give.
std::span<const Reading> FirstBatch(std::span<const Reading> readings, const StepPlan& plan,
                                    const Census& census, Micros day) {
  const auto ranges = plan.Ranges();
  const Micros counted_until =
      std::ranges::lower_bound(ranges, readings[0].to, {}, &std::pair<Micros, Micros>::second)->second;
  uint64_t rows = readings[0].tally.rows;
  size_t size = 1;
  for (; rows > 0 && size < readings.size(); ++size) {
    const Reading& last = readings[size - 1];
    const Reading& next = readings[size];
    rows += next.tally.rows;
    if (next.tally.rows == 0 || rows > kBatchRows || next.to > counted_until ||
        RowsBetween(census, last.to, next.from, day) > 0)
      break;
  }
  return readings.first(size);
}

Result<uint64_t> PackSmallTable(PlantTable& table, Shelf& shelf, const Step& step) {
  const Micros from = step.drafted_until - shelf.list().day();
  if (shelf.list().slices().contains(from) || from < shelf.list().expired_until()) return 0;
  const RowFile file = TRY(table.ReadWhole(from, shelf.files()));
  if (file.rows > 0) TRY(shelf.Put({from, step.drafted_until, true, step.moment, "", "", {file}}));
  return file.rows;
}

Result<uint64_t> PackSlices(std::optional<PlantTable>& table, Shelf& shelf, const StepPlan& plan,
                            const OnPackingProgress& progress, const std::stop_token& stop) {
  const Micros day = shelf.list().day();
  const Census census = table ? TRY(table->Count(plan.Ranges())) : Census();
  const std::vector<Reading> readings = plan.Readings(census, !table);
  uint64_t all_rows = 0;
  for (const Reading& reading : readings) all_rows += reading.tally.rows;
  uint64_t done = 0;
  for (std::span<const Reading> left = readings; !left.empty();) {
    const auto batch = FirstBatch(left, plan, census, day);
    left = left.subspan(batch.size());
    progress(done, all_rows);
    std::vector<RowFile> read =
        batch[0].tally.rows == 0
            ? std::vector<RowFile>(1)
            : TRY(table->Read(batch, shelf.files(), [&](uint64_t rows) { progress(done + rows, all_rows); }));
    for (RowFile& file : read) file.rewrites = shelf.list().rewrites().size();
    for (size_t index = 0; index < batch.size(); ++index) {
      const Reading& reading = batch[index];
      const auto listed = shelf.list().slices().find(reading.from);
      const Slice before =
          listed == shelf.list().slices().end() ? Slice{reading.from, reading.to} : listed->second;
      const auto has_older_rows = [&]() -> Result<bool> {
        return table && reading.from > day ? table->HasRows(reading.from - day, reading.from) : false;
      };
      const Circumstances circumstances{plan.step().moment, !table, has_older_rows};
      TRY(shelf.Put(TRY(Revise(before, reading, read[index], circumstances, shelf.files(), stop))));
      done += reading.tally.rows;
    }
  }
  return done;
}

}  // namespace

Result<std::optional<PlantTable>> FindTable(Connection& session, const Series& series, const List& list,
                                            const Moment& moment) {
  std::optional<PlantTable> table = TRY(PlantTable::Find(session, series, list, moment));
  if (table && !series.small() && list.slices().empty()) TRY(table->CheckTimeUnit(moment.time));
  return table;
}

Result<uint64_t> PackStep(Connection& session, const Series& series, Shelf& shelf, const Moment& moment,
                          bool breaks_off, const OnPackingProgress& progress, const std::stop_token& stop) {
  std::optional<PlantTable> table = TRY(FindTable(session, series, shelf.list(), moment));
  if (!table && !shelf.list().step()) {
    return Fail(fmt::format("the plant has no table {}", series.table),
                "check that name, its schema and history.database");
  }
  TRY(shelf.Begin(series));
  shelf.set_money_digits(
      static_cast<int>(TRY(ParseInteger(TRY(session.QueryValue("SELECT scale(0::money::numeric)"))))));
  const TableIdentity last = shelf.list().table().value_or(TableIdentity());
  if (table && (table->identity().columns != last.columns || table->identity().generation != last.generation))
    TRY(shelf.Put(table->identity(), TRY(table->FindRewrites(shelf.list()))));
  const StepPlan plan(series, shelf.list(), moment, breaks_off);
  Step step = plan.step();
  step.table = table ? std::optional(table->identity()) : std::nullopt;
  uint64_t rows = 0;
  if (!series.small()) {
    rows = TRY(PackSlices(table, shelf, plan, progress, stop));
  } else if (table && !breaks_off) {
    rows = TRY(PackSmallTable(*table, shelf, step));
  }
  TRY(shelf.Put(step));
  TRY(ShowAll(shelf, table, progress, stop));
  return rows;
}

}  // namespace pgdiode::history
