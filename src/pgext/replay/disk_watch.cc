#include "pgext/replay/disk_watch.h"

#include <sys/resource.h>

#include <algorithm>

namespace pgdiode::replay {
namespace {

// Even a fast disk takes half as long for so many reads as the period's work does.
constexpr int kReadsWorthPrefetching = 4;
constexpr int kCalmPeriodsUntilOff = 256;

}  // namespace

void DiskWatch::Review() {
  records_left_ = kRecordsInPeriod;
  // PostgreSQL's count includes pages that the kernel had. The kernel's includes WAL, and prefetches.
  const int64 read = pgBufferUsage.shared_blks_read;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const int64 from_disk = usage.ru_inblock / (BLCKSZ / 512);
  const bool waits = std::min(read - pages_read_, from_disk - pages_from_disk_) >= kReadsWorthPrefetching;
  pages_read_ = read, pages_from_disk_ = from_disk;
  periods_to_stay_ = waits ? kCalmPeriodsUntilOff : std::max(periods_to_stay_ - 1, 0);
  wanted_ = periods_to_stay_ > 0;
}

void DiskWatch::Switch(const XLogReaderState& reader) {
  // The prefetcher must see every record that it reads past, for timelines and for files that come and go.
  if (wanted_ && reader.record->next != nullptr) return;
  prefetching_ = wanted_;
  // These are for this process alone, and outlast a reload. The first is the number of reads in flight.
  SetConfigOption("maintenance_io_concurrency", "128", PGC_SIGHUP, PGC_S_OVERRIDE);
  SetConfigOption("recovery_prefetch", prefetching_ ? "try" : "off", PGC_SIGHUP, PGC_S_OVERRIDE);
  ereport(DEBUG1, errmsg_internal("pgdiode turns recovery_prefetch %s", prefetching_ ? "on" : "off"));
}

}  // namespace pgdiode::replay
