#include "past/history/start.h"

#include <charconv>

#include "past/history/revision.h"

namespace pgdiode::history {
namespace {

// A first step that was interrupted may have been finished at a later moment, when the plant had dropped
// more.
Result<> DisputeHoles(const Series& series, Shelf& shelf, const Moment& finished) {
  const auto begun = shelf.list().first_packing();
  if (!begun || begun->first.time >= finished.time) return {};
  const Micros from = std::max(begun->second, begun->first.time - series.plant_keeps);
  if (from >= finished.time - series.plant_keeps) return {};
  return DisputeDays(shelf, from, finished.time - series.plant_keeps,
                     "the first packing was interrupted, and the plant may have dropped it meanwhile");
}

}  // namespace

Result<> ListStart(const Series& series, Shelf& shelf, const Moment& moment) {
  TRY(DisputeHoles(series, shelf, moment));
  // The plant may have begun to drop an earlier day.
  Micros first_day = std::max<Micros>(moment.time - series.plant_keeps + series.day - 1, 0);
  const auto& slices = shelf.list().slices();
  const auto first = slices.upper_bound(0);
  first_day = std::max(first_day, first == slices.end() ? moment.time : std::min(first->first, moment.time));
  return shelf.Put(Start{.unvouched_until = first_day - first_day % series.day});
}

Result<> UpgradeStart(const Series& series, Shelf& shelf) {
  const std::optional<Step> first = shelf.list().first_step();
  const Path note = shelf.PathOf("lacks-until");
  if (series.small() || !first) return {};
  if (!shelf.list().start()) {
    TRY(DisputeHoles(series, shelf, first->moment));
    Start start;
    if (RealDisk().Exists(note)) {
      const std::string text = TRY(RealDisk().ReadFile(note));
      std::from_chars(text.data(), text.data() + text.size(), start.lacks_until);
      // It had no checksum. One that is damaged forbids all that it could have forbidden.
      if (text != fmt::format("{}\n", start.lacks_until) || start.lacks_until <= 0 ||
          start.lacks_until > first->closed_until || start.lacks_until % series.day != 0)
        start = {.unvouched_until = first->closed_until};
    }
    TRY(shelf.Put(start));
  }
  return RealDisk().Remove(note);
}

Result<> NoteTablesOfSiblings(const Config& config, const SiblingsOutlines& siblings) {
  const Path path = config.directory / kRecords / HistoryIndex::kSiblingsFileName;
  const bool exists = RealDisk().Exists(path);
  if (!exists && (siblings.empty() || !RealDisk().Exists(path.parent_path()))) return {};
  const std::string before = exists ? TRY(RealDisk().ReadFile(path)) : "";
  const std::string text = TablesOfSiblings(config.database, siblings, before);
  return text == before ? Result<>() : RealDisk().ReplaceFile(path, text);
}

Result<> UpgradeHistory(const Config& config) {
  std::shared_ptr<File> lock;
  for (const Series& series : config.series) {
    const Result<List> list = ReadList(config.directory, series.name);
    if (!list || !list->step() ||
        ((list->start() || series.small()) && HasIndexOf(config.directory, series.name, *list)))
      continue;
    if (!lock && !(lock = TRY(LockToWrite(config.directory)))) return {};
    if (Result<Shelf> shelf = Shelf::Open(config, series.name); shelf && list->CheckFits(series))
      TRY(UpgradeStart(series, *shelf));
  }
  return {};
}

}  // namespace pgdiode::history
