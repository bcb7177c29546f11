// Which pages of a kept table held rows of which days, at one step of its history. With the pages that the
// WAL has changed since, that gives the days which may have changed. The file is a cache: without it, every
// page counts as changed. It is read only on the machine that wrote it.
#pragma once

#include <cstdint>
#include <span>

namespace pgdiode {

// The zones follow it in the file, and then the watched numbers.
struct PageDays {
  static constexpr const char* kFileName = "pages";
  static constexpr uint32_t kVersion = 1;
  // Changes are noted for runs of so many pages.
  static constexpr uint32_t kRangePages = 64;
  // XLH_DELETE_IS_PARTITION_MOVE. A DELETE's record with this flag is half of an UPDATE.
  static constexpr uint8_t kPartitionMove = 0x10;

  // Each range from the first page's to the last page's has rows of that day. They are sorted.
  struct Zone {
    uint64_t file;  // A relfilenode.
    int64_t day;    // Its number since 1970.
    uint32_t first_page;
    uint32_t last_page;

    auto operator<=>(const Zone&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
  };

  uint32_t crc;  // Of all that follows.
  uint32_t version;
  int64_t time;         // Of that step's moment.
  uint64_t end_of_wal;  // There.
  uint64_t run;         // The sender's, which brought that WAL.
  // No transaction that was open then had an earlier ID than `oldest_xid`, or had written before `since`.
  uint64_t since;
  uint32_t oldest_xid;
  uint32_t last_record_crc;  // It tells whether a later moment's WAL continues this one's.
  uint64_t zone_count;
  uint64_t watched_count;  // See history::PageMap.

  uint64_t bytes() const {
    return sizeof *this + zone_count * sizeof(Zone) + watched_count * sizeof(uint32_t);
  }
  std::span<const Zone> zones() const { return {reinterpret_cast<const Zone*>(this + 1), zone_count}; }
};

}  // namespace pgdiode
