#include "pgext/disk_priority.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "pgext/compat/server.h"
#include "pgext/shared/bulletin_page.h"

extern "C" {
#include <replication/walreceiver.h>
}

namespace pgdiode {
namespace {

constexpr int64_t kNsPerMs = 1'000'000;
constexpr int kBehindAfterMs = 20;
// Once readers have given way, replay is rarely seen waiting, though it would be if they came back.
constexpr int64_t kNeedLastsNs = 1000 * kNsPerMs;
// The readers' share is 300 requests or 25 MB a second, which is a tenth of an ordinary disk.
constexpr int64_t kNsPerRequest = 3'333'333, kNsPerSector = 20'480;
constexpr int64_t kLongestPauseNs = 1000 * kNsPerMs;  // Another session may be waiting for the same page.
constexpr int64_t kLookIntervalNs = 10 * kNsPerMs;

// Times are of UptimeNs().
struct DiskPriority {
  std::atomic<const volatile uint32*> replays_wait_event;  // Null until replay has met a slow read.
  std::atomic<int64_t> needed_until;
  std::atomic<int64_t> share_spent_until;
};
DiskPriority* priority = nullptr;

bool ReplayNeedsDisk(int64_t now) {
  const volatile uint32* const event = priority->replays_wait_event;
  if (event == nullptr) return false;
  const uint32 waits_for = *event & 0xFF000000;
  const bool at_disk = waits_for == PG_WAIT_IO;
  if (!at_disk && (waits_for != 0 || now >= priority->needed_until)) return false;
  if (GetReplicationApplyDelay() < kBehindAfterMs) return false;
  if (at_disk) priority->needed_until = now + kNeedLastsNs;
  return true;
}

// Since the last call, with the kernel's read-ahead and this process's prefetches.
int64_t NewSectorsRead() {
  static int64_t counted = 0;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock - std::exchange(counted, usage.ru_inblock);
}

// Returns when the readers' share will have covered `cost`.
int64_t SpendShare(int64_t now, int64_t cost) {
  int64_t before = priority->share_spent_until;
  int64_t after = 0;
  do {
    after = std::min(std::max(before, now) + cost, now + kLongestPauseNs);
  } while (!priority->share_spent_until.compare_exchange_weak(before, after));
  return after;
}

}  // namespace

void ShareDiskPriority() {
  void* memory =
      mmap(nullptr, sizeof(DiskPriority), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg_internal("could not map anonymous shared memory: %m"));
  priority = static_cast<DiskPriority*>(memory);
}

void AfterSlowRead() {
  if (InRecovery) {
    priority->replays_wait_event = my_wait_event_info;
    return;
  }
  if (*my_wait_event_info != WAIT_EVENT_DATA_FILE_READ || IsOwnSession()) return;
  const int64_t sectors = NewSectorsRead();
  int64_t now = UptimeNs();
  if (sectors == 0 || !ReplayNeedsDisk(now)) return;
  const int64_t until = SpendShare(now, std::max(kNsPerRequest, sectors * kNsPerSector));
  for (; now < until && InterruptPending == 0; now = UptimeNs()) {
    if (!ReplayNeedsDisk(now)) {
      priority->share_spent_until = 0;
      return;
    }
    pg_usleep(std::min(until - now, kLookIntervalNs) / 1000 + 1);
  }
}

void ReleaseWaitingReaders() { priority->needed_until = 0; }

}  // namespace pgdiode
