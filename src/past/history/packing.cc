#include "past/history/packing.h"

#include "past/history/changed_days.h"
#include "past/history/revision.h"
#include "past/history/showing.h"
#include "past/history/start.h"

namespace pgdiode::history {
namespace {

// Slices are read together, since a table with no index on its time is scanned whole for each query.
constexpr uint64_t kBatchRows = 20'000'000;
constexpr uint64_t kLongestPageMap = uint64_t{1} << 30;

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
  const auto& ranges = plan.ranges();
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

std::optional<PageMap> ReadPageMap(const Shelf& shelf) {
  const Result<std::string> bytes = RealDisk().ReadFile(shelf.PathOf(PageDays::kFileName), kLongestPageMap);
  std::optional<PageMap> map = bytes ? PageMap::Parse(*bytes) : std::nullopt;
  // A list that was put back from a copy is older than the map.
  const auto& step = shelf.list().step();
  return map && step && map->head.time <= step->moment.time && map->head.end_of_wal <= step->moment.lsn
             ? std::move(map)
             : std::nullopt;
}

// Reads the slices of one step.
class SlicePacker {
 public:
  SlicePacker(std::optional<PlantTable>& table, const Series& series, Shelf& shelf, const Moment& moment,
              bool is_look, const OnPackingProgress& progress, const std::stop_token& stop)
      : table_(table),
        shelf_(shelf),
        moment_(moment),
        progress_(progress),
        reviser_(shelf,
                 {moment, series.plant_keeps, !table,
                  [this](const Reading& reading) -> Result<RowFile> {
                    return TRY(Read({&reading, 1}))[0];
                  },
                  [this](const Reading& reading, const TableColumn& column) {
                    return table_->IsFilled(reading, column);
                  },
                  is_look},
                 stop) {}

  // False if it has listed a rewrite instead, which calls for another plan.
  Result<bool> Pack(const StepPlan& plan, const std::optional<Deletions>& deletions) {
    const Census census = table_ ? TRY(table_->Count(plan.ranges(), moment_)) : Census();
    std::vector<Reading> readings = plan.Readings(census, !table_);
    if (deletions) deletions->Explain(shelf_.list(), readings);
    all_rows_ = rows_;
    for (const Reading& reading : readings) all_rows_ += reading.tally.rows;
    bool singly = false;
    for (std::span<const Reading> left = readings; !left.empty();) {
      const auto batch = singly ? left.first(1) : FirstBatch(left, plan, census, shelf_.list().day());
      progress_(rows_, all_rows_);
      const Result<std::vector<RowFile>> read = Read(batch);
      if (!read && (!IsOfTheMoment(read.error()) || read.error().code == kLocked)) return Fail(read.error());
      singly |= !read;
      if (!read && batch.size() > 1) continue;
      left = left.subspan(batch.size());
      if (!read) TRY(reviser_.TakeInUnread(batch[0], read.error()));
      for (size_t index = 0; read && index < batch.size(); ++index) {
        if (TRY(ListRewrites(batch[index], (*read)[index]))) return false;
        TRY(reviser_.TakeIn(batch[index], (*read)[index]));
        rows_ += batch[index].tally.rows;
      }
    }
    return true;
  }
  uint64_t rows() const { return rows_; }

 private:
  Result<std::vector<RowFile>> Read(std::span<const Reading> batch) {
    if (batch[0].tally.rows == 0) return std::vector<RowFile>(1);
    std::vector<RowFile> read =
        TRY(table_->Read(batch, shelf_.files(), [&](uint64_t rows) { progress_(rows_ + rows, all_rows_); }));
    for (RowFile& file : read) file.rewrites = shelf_.list().rewrites().size();
    return read;
  }

  Result<bool> ListRewrites(const Reading& reading, const RowFile& read) {
    const std::vector<Reviser::Rewritten> found = TRY(reviser_.FindRewritten(reading, read));
    std::vector<Rewrite> rewrites;
    for (const List::KnownColumn& known : shelf_.list().columns()) {
      const auto column = std::ranges::find(found, known.id, &Reviser::Rewritten::id);
      if (known.table != read.table || column == found.end()) continue;
      const auto type = TypeInRewrites(
          *std::ranges::find(table_->identity().columns, known.column.attnum, &TableColumn::attnum));
      const auto [former, typmod] = read.table == 0 ? column->former_type.value_or(type) : type;
      rewrites.push_back({known.id, moment_.time, TypeInRewrites({.type = former, .typmod = typmod}), type});
    }
    if (!rewrites.empty()) TRY(shelf_.Put(table_->identity(), rewrites));
    return !rewrites.empty();
  }

  std::optional<PlantTable>& table_;
  Shelf& shelf_;
  const Moment moment_;
  const OnPackingProgress& progress_;
  Reviser reviser_;
  uint64_t rows_ = 0;
  uint64_t all_rows_ = 0;
};

}  // namespace

Result<std::optional<PlantTable>> FindTable(Connection& session, const Series& series, const List& list,
                                            const Moment& moment) {
  std::optional<PlantTable> table = TRY(PlantTable::Find(session, series, list, moment));
  if (table) TRY(table->FindHeaps());
  if (table && !series.small() && list.slices().empty()) TRY(table->CheckTimeUnit(moment.time));
  return table;
}

Result<Packed> PackStep(Connection& session, const Series& series, Shelf& shelf, const Moment& moment,
                        const WalOfMoment& wal, const Occasion& occasion, const OnPackingProgress& progress,
                        const std::stop_token& stop) {
  std::optional<PlantTable> table = TRY(FindTable(session, series, shelf.list(), moment));
  if (!table && !shelf.list().step()) {
    return Fail(fmt::format("the plant has no table {}", series.table),
                "check that name, its schema and history.database");
  }
  TRY(shelf.Begin(series));
  shelf.set_money_digits(
      static_cast<int>(TRY(ParseInteger(TRY(session.QueryValue("SELECT scale(0::money::numeric)"))))));
  ChangedDays changed{Days()};
  const bool breaks_off = occasion.kind != Occasion::Kind::kMidnight;
  const bool is_look = occasion.kind == Occasion::Kind::kLook;
  const int64_t droppable_until = (moment.time - series.plant_keeps) / series.day + (is_look ? 1 : 0);
  const auto looks =
      occasion.last_look ? std::optional(Looks{droppable_until, *occasion.last_look}) : std::nullopt;
  if (table && !series.small())
    changed = TRY(FindChangedDays(*table, shelf.list(), ReadPageMap(shelf), wal, moment, looks, stop));
  if (changed.look_first) return Packed{.look_first = changed.look_first};
  if (is_look && !changed.deletions) return Packed();
  const TableIdentity last = shelf.list().table().value_or(TableIdentity());
  if (table && (table->identity().columns != last.columns || table->identity().generation != last.generation))
    TRY(shelf.Put(table->identity(), TRY(table->FindRewrites(shelf.list(), changed.days))));
  Step step = StepPlan(series, shelf.list(), moment, breaks_off).step();
  step.table = table ? std::optional(table->identity()) : std::nullopt;
  uint64_t rows = 0;
  if (!series.small()) {
    if (const auto& last = shelf.list().step(); last && IsOfAnEarlierRelease(*last))
      TRY(Reviser(shelf, {moment}, stop).BringBackEarlyRetentions());
    if (is_look && changed.days)
      changed.days->erase(changed.days->lower_bound(droppable_until), changed.days->end());
    SlicePacker packer(table, series, shelf, moment, is_look, progress, stop);
    while (!TRY(
        packer.Pack(StepPlan(series, shelf.list(), moment, breaks_off, changed.days), changed.deletions)))
      continue;
    rows = packer.rows();
    if (is_look) return Packed{rows};
    if (!shelf.list().step()) TRY(ListStart(series, shelf, moment));
  } else if (table && !breaks_off) {
    rows = TRY(PackSmallTable(*table, shelf, step));
  }
  TRY(shelf.Put(step));
  if (changed.map) TRY(RealDisk().ReplaceFile(shelf.PathOf(PageDays::kFileName), changed.map->Encode()));
  TRY(ShowAll(shelf, table, progress, stop));
  return Packed{rows};
}

Result<> PassOver(const Series& series, Shelf& shelf, const Visit& visit,
                  const std::optional<WalOfMoment>& wal, const Error& why, const std::stop_token& stop) {
  Step step = shelf.list().step().value_or(Step());
  if (!series.small() && (!wal || MayHaveChanged(ReadPageMap(shelf), *wal, stop))) {
    TRY(DisputeDays(shelf, std::max(std::min(step.moment.time, visit.time), step.closed_until),
                    visit.time + 1,
                    "its last rows before a gap or a fork could not be read: " + why.message));
  }
  step.moment.period = visit.period;
  step.moment.lsn = visit.last_position.value_or(0);
  step.moment.time = visit.time;
  return shelf.Put(step);
}

}  // namespace pgdiode::history
