#include "past/history/changed_days.h"

#include "past/history/last_look.h"

namespace pgdiode::history {
namespace {

using Zone = PageDays::Zone;
constexpr uint32_t kRangePages = PageDays::kRangePages;

std::span<const Zone> ZonesOf(std::span<const Zone> zones, uint64_t file) {
  return std::ranges::equal_range(zones, file, {}, &Zone::file);
}

// Adds what is left of the zone outside the changed ranges. Returns whether rows were removed from it.
bool KeepUnchanged(const Zone& zone, std::span<const ChangedPages::Range> changes, std::vector<Zone>& kept) {
  bool removed = false;
  Zone rest = zone;
  const size_t end = std::min<size_t>(zone.last_page / kRangePages + 1, changes.size());
  for (uint32_t range = zone.first_page / kRangePages; range < end; ++range) {
    if (changes[range].changes == 0) continue;
    removed |= (changes[range].changes & (ChangedPages::kDeleted | ChangedPages::kUpdatedFrom)) != 0;
    if (rest.first_page < range * kRangePages)
      kept.push_back({zone.file, zone.day, rest.first_page, range * kRangePages - 1});
    rest.first_page = (range + 1) * kRangePages;
  }
  if (rest.first_page <= rest.last_page) kept.push_back(rest);
  return removed;
}

std::vector<Zone> Joined(std::vector<Zone> zones) {
  std::ranges::sort(zones);
  std::vector<Zone> joined;
  for (const Zone& zone : zones) {
    if (!joined.empty() && joined.back().file == zone.file && joined.back().day == zone.day &&
        joined.back().last_page / kRangePages + 1 == zone.first_page / kRangePages) {
      joined.back().last_page = zone.last_page;
    } else {
      joined.push_back(zone);
    }
  }
  return joined;
}

// Adds the earlier files of the heaps that have been rewritten. One that is empty now was truncated.
std::set<ChangedPages::File> WithRewritten(std::set<ChangedPages::File> files, const PlantTable& table,
                                           const PageMap& earlier) {
  std::map<uint32_t, uint32_t> by_oid;
  for (size_t at = 0; at + 1 < earlier.watched.size(); at += 2)
    by_oid.try_emplace(earlier.watched[at + 1], earlier.watched[at]);
  for (const PlantTable::Heap& heap : table.heaps()) {
    if (heap.pages > 0 && by_oid.contains(heap.oid)) files.emplace(heap.database, by_oid.at(heap.oid));
  }
  return files;
}

}  // namespace

std::optional<PageMap> PageMap::Parse(std::string_view bytes) {
  PageMap map;
  if (bytes.size() < sizeof map.head) return std::nullopt;
  std::memcpy(&map.head, bytes.data(), sizeof map.head);
  if (map.head.version != PageDays::kVersion ||
      std::max(map.head.zone_count, map.head.watched_count) > bytes.size() ||
      map.head.bytes() != bytes.size() || map.head.crc != parquet::Crc(bytes.substr(sizeof map.head.crc)))
    return std::nullopt;
  map.zones.resize(map.head.zone_count);
  map.watched.resize(map.head.watched_count);
  const size_t zone_bytes =
      bytes.copy(reinterpret_cast<char*>(map.zones.data()), map.zones.size() * sizeof(Zone), sizeof map.head);
  bytes.copy(reinterpret_cast<char*>(map.watched.data()), bytes.size(), sizeof map.head + zone_bytes);
  return map;
}

std::string PageMap::Encode() const {
  static_assert(std::has_unique_object_representations_v<PageDays> &&
                std::has_unique_object_representations_v<Zone>);
  PageDays written = head;
  written.version = PageDays::kVersion;
  written.zone_count = zones.size();
  written.watched_count = watched.size();
  std::string bytes(reinterpret_cast<const char*>(&written), sizeof written);
  bytes.append(reinterpret_cast<const char*>(zones.data()), zones.size() * sizeof(Zone));
  bytes.append(reinterpret_cast<const char*>(watched.data()), watched.size() * sizeof(uint32_t));
  written.crc = parquet::Crc(std::string_view(bytes).substr(sizeof written.crc));
  std::memcpy(bytes.data(), &written.crc, sizeof written.crc);
  return bytes;
}

Result<ChangedDays> FindChangedDays(PlantTable& table, const List& list,
                                    const std::optional<PageMap>& earlier, const WalOfMoment& wal,
                                    const Moment& moment, const std::optional<Looks>& looks,
                                    const std::stop_token& stop) {
  if (!table.is_in_wal()) return ChangedDays();
  const OpenTransactions open = TRY(table.FindOpenTransactions());
  std::set<ChangedPages::File> present;
  for (const PlantTable::Heap& heap : table.heaps()) present.emplace(heap.database, heap.file);
  std::optional<LastLook> last_look;
  if (looks && earlier) {
    // After a crash, it must not go back behind a slice that it has read.
    Lsn seen_until = std::max(looks->last, earlier->head.end_of_wal);
    for (const auto& slice : list.slices()) {
      if (slice.second.moment.time >= earlier->head.time)
        seen_until = std::max(seen_until, slice.second.moment.lsn);
    }
    last_look.emplace(earlier->zones, earlier->watched, present,
                      LastLook::Since{looks->droppable_until, looks->last, seen_until});
  }
  ChangedPages pages = TRY(FindChangedPages(wal, earlier ? std::optional(earlier->head) : std::nullopt, open,
                                            stop, last_look ? &*last_look : nullptr));
  if (pages.continues && last_look && last_look->position())
    return ChangedDays{.look_first = last_look->position()};
  const std::span<const Zone> before = pages.continues ? earlier->zones : std::span<const Zone>();
  std::optional<Deletions> deletions;
  if (pages.continues) deletions.emplace(pages, before, WithRewritten(present, table, *earlier));
  Days days;
  std::vector<Zone> zones;
  std::set<uint64_t> files;
  for (const PlantTable::Heap& heap : table.heaps()) {
    files.insert(heap.file);
    const std::span<const Zone> own = ZonesOf(before, heap.file);
    std::vector<ChangedPages::Range>& changes = pages.ranges[{heap.database, heap.file}];
    const uint32_t ranges = (heap.pages + kRangePages - 1) / kRangePages;
    // A file that is new to the table may have been filled long ago, or by whole pages.
    if (own.empty()) changes.assign(ranges, {ChangedPages::kAdded});
    for (const Zone& zone : own) {
      if (KeepUnchanged(zone, changes, zones)) days.insert(zone.day);
    }
    std::vector<uint32_t> changed;
    for (uint32_t range = 0; range < std::min<size_t>(ranges, changes.size()); ++range) {
      if (changes[range].changes != 0) changed.push_back(range);
    }
    for (const Zone& zone : TRY(table.FindZones(heap, changed))) {
      zones.push_back(zone);
      days.insert(zone.day);
    }
  }
  for (const Zone& zone : before) {
    if (!files.contains(zone.file)) days.insert(zone.day);
  }
  // The map does not account for the slices that a step which did not end has read.
  for (const auto& [from, slice] : list.slices()) {
    if (pages.continues
            ? slice.moment.lsn > earlier->head.end_of_wal && slice.moment.time >= earlier->head.time
            : slice.RowsOnPlant() > 0) {
      days.insert(from / list.day());
      if (deletions) deletions->AllowAnywhere(from / list.day());
    }
  }
  const PageDays head{.time = moment.time,
                      .end_of_wal = wal.stop,
                      .run = moment.run,
                      .since = pages.since,
                      .oldest_xid = open.oldest_xid,
                      .last_record_crc = pages.last_record_crc};
  return ChangedDays{std::move(days), PageMap{head, Joined(std::move(zones)), table.watched()},
                     std::move(deletions)};
}

bool MayHaveChanged(const std::optional<PageMap>& earlier, const WalOfMoment& wal,
                    const std::stop_token& stop) {
  if (!earlier) return true;
  const Result<ChangedPages> pages = FindChangedPages(wal, earlier->head, {}, stop);
  if (!pages || !pages->continues) return true;
  std::set<uint32_t> touched = pages->locked;
  for (const auto& changed : pages->ranges) touched.insert(static_cast<uint32_t>(changed.first.second));
  return std::ranges::any_of(earlier->watched, [&](uint32_t number) { return touched.contains(number); });
}

}  // namespace pgdiode::history
