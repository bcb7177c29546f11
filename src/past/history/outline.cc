#include "past/history/outline.h"

#include <sstream>

#include "lake/parquet/format.h"
#include "link/channel/client.h"

namespace pgdiode::history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Outline, began, first_cut, rows, complete, outlasted,
                                                lacks_until, database, table)

namespace {

// The end of the last day that the plant had cut short when `own` began, as the older history shows. Or 0.
Micros LacksUntil(const Series& series, const Outline& own, const Outline& older) {
  Micros until = older.lacks_until;
  for (const auto& [end, count] : older.rows) {
    const uint64_t has = own.rows.contains(end) ? own.rows.at(end) : 0;
    const bool outlasted = older.outlasted.contains(end);
    if (count <= has || (outlasted ? end - series.day : end) > own.began) continue;
    // The older one may have yet to take in a correction.
    const bool may_be_corrected = end - series.day >= own.began - series.plant_keeps && has > 0 &&
                                  !outlasted && count - has <= HistoryIndex::MostCorrected(count);
    if (!may_be_corrected) until = std::max(until, end);
  }
  return std::clamp<Micros>(until, 0, own.began + series.day);
}

}  // namespace

Outline Outline::Of(const List& list) {
  const Step first = list.first_step().value_or(Step());
  Outline outline{.began = first.moment.time,
                  .first_cut = first.closed_until,
                  .complete = list.step() || list.slices().empty(),
                  .lacks_until = list.start().value_or(Start()).lacks_until};
  const auto end_of_day = [&](Micros time) { return time - time % list.day() + list.day(); };
  for (const auto& [from, rows] : list.expired_rows()) {
    outline.rows[end_of_day(from)] += rows;
    outline.outlasted.insert(end_of_day(from));
  }
  for (const auto& [from, slice] : list.slices()) {
    const uint64_t rows = slice.VisibleRows() + slice.Rows(RowFile::Role::kLate);
    outline.rows[end_of_day(from)] += rows;
    if (rows > slice.RowsOnPlant()) outline.outlasted.insert(end_of_day(from));
  }
  return outline;
}

Bytes EncodeOutlines(const Outlines& outlines) { return nlohmann::json::to_cbor(outlines); }

Result<Outlines> ParseOutlines(ByteView bytes) {
  try {
    return nlohmann::json::from_cbor(bytes).get<Outlines>();
  } catch (const nlohmann::json::exception&) {
    return Fail("a sibling's outline of its history is malformed");
  }
}

SiblingsOutlines AskSiblings(const std::vector<Endpoint>& siblings, const std::optional<KeyRing>& keys,
                             const std::stop_token& stop) {
  SiblingsOutlines all(siblings.size());
  for (size_t index = 0; keys && index < siblings.size(); ++index) {
    const Result<Bytes> reply = ReceiverClient(siblings[index], *keys, stop).Outlines();
    if (!reply) continue;
    if (Result<Outlines> outlines = ParseOutlines(*reply)) all[index] = std::move(*outlines);
  }
  return all;
}

std::string TablesOfSiblings(const std::string& database, const SiblingsOutlines& siblings,
                             const std::string& before) {
  const auto sealed = [](const std::string& lines) {
    return fmt::format("{:08x}{}", parquet::Crc(lines), lines);
  };
  std::set<std::string> names;
  if (!before.empty() && std::ranges::any_of(siblings, std::logical_not())) {
    const std::string lines = before.substr(std::min(before.size(), HistoryIndex::kCrcDigits));
    if (before != sealed(lines)) return before;
    std::istringstream text(lines);
    for (std::string name; std::getline(text, name);) names.insert(name);
  }
  for (const std::optional<Outlines>& sibling : siblings) {
    for (const auto& each : sibling.value_or(Outlines())) {
      if (each.second.database == database) names.insert(each.second.table);
    }
  }
  names.erase("");
  std::string lines = "\n";
  for (const std::string& name : names) lines += name + '\n';
  return sealed(lines);
}

Start Reconsider(Start start, const Series& series, const Outline& own, const SiblingsOutlines& siblings) {
  if (start.settled) return start;
  start.settled = true;
  for (const std::optional<Outlines>& sibling : siblings) {
    if (sibling && !sibling->contains(series.name)) continue;
    const Outline other = sibling ? sibling->at(series.name) : Outline();
    start.settled &= other.complete || other.began >= own.began;
    if (other.began > 0 && other.began < own.began)
      start.lacks_until = std::max(start.lacks_until, LacksUntil(series, own, other));
  }
  if (start.settled) start.unvouched_until = 0;
  return start;
}

}  // namespace pgdiode::history
