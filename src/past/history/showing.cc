#include "past/history/showing.h"

#include "past/history/shown_files.h"

namespace pgdiode::history {
namespace {

Result<ShownFile> Convert(const Shelf& shelf, PlantTable& table, const Slice& slice, const RowFile& file) {
  const List& list = shelf.list();
  ShownFile shown{.conversions = list.ConversionsOf(slice, file)};
  std::map<int32_t, int32_t> attnums;
  for (const auto& conversion : shown.conversions) {
    const List::KnownColumn* const today = list.ColumnOf(list.rewrites()[conversion.first]);
    for (const List::KnownColumn& then : list.columns()) {
      if (today != nullptr && then.table == file.table && then.id == today->id)
        attnums[then.column.attnum] = today->column.attnum;
    }
  }
  const RowFile converted = attnums.empty() ? file : TRY(table.ReadConverted(file, attnums, shelf.files()));
  const RowFile copy =
      TRY(CopyForOtherPrograms(shelf.files(), converted, shelf.money_digits())).value_or(converted);
  const auto is_named = [&](const RowFile& any) {
    const ShownFile* const other = list.ShownFor(any);
    return any.sha256 == converted.sha256 || (other != nullptr && other->sha256 == converted.sha256);
  };
  if (copy.sha256 != converted.sha256 && std::ranges::none_of(slice.files, is_named))
    TRY(shelf.files().Remove(converted.sha256));
  shown.sha256 = copy.sha256;
  shown.bytes = copy.bytes;
  return shown;
}

}  // namespace

Result<> ShowAll(Shelf& shelf, std::optional<PlantTable>& table, const OnPackingProgress& progress,
                 const std::stop_token& stop) {
  const List& list = shelf.list();
  std::optional<Error> failure;
  uint64_t all_rows = 0;
  for (const auto& slice : list.slices()) all_rows += slice.second.VisibleRows();
  uint64_t rows = 0;
  for (const auto& [from, slice] : std::map(list.slices())) {
    if (stop.stop_requested()) return Fail("it was interrupted");
    progress(std::exchange(rows, rows + slice.VisibleRows()), all_rows);
    bool due = false;
    ShownFiles shown;
    for (const RowFile& file : slice.files) {
      if (!shelf.LacksShownFile(slice, file) || !RealDisk().Exists(shelf.files().PathOf(file.sha256)))
        continue;
      if (list.ConversionsOf(slice, file).empty()) {
        due = true;
      } else if (table && !slice.AwaitsOperator() && !list.AwaitsDecision(slice, file)) {
        // A wrong expression must not stop the days to come. SQL fails alike, and names it.
        const Result<ShownFile> converted = Convert(shelf, *table, slice, file);
        if (converted) shown[file.sha256] = *converted;
        if (!converted && !std::exchange(failure, converted.error()))
          fmt::print(stderr, "{} has no visible file, since it cannot be converted: {}\n", NameOfTime(from),
                     failure->message);
      }
    }
    if (due || !shown.empty()) TRY(shelf.Put(slice, shown));
  }
  return shelf.ShowColumns();
}

}  // namespace pgdiode::history
