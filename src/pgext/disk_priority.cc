#include "pgext/disk_priority.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "pgext/compat/processes.h"
#include "pgext/compat/server.h"
#include "pgext/shared/bulletin_page.h"
#include "pgext/shared/readers_share.h"

extern "C" {
#include <replication/walreceiver.h>
}

namespace pgdiode {
namespace {

constexpr int kBehindAfterMs = 20;
constexpr int64_t kLookIntervalNs = 10'000'000;

struct DiskPriority {
  std::atomic<const volatile uint32*> replays_wait_event;  // Null until replay has needed the disk.
  ReadersShare share;
};
DiskPriority* priority = nullptr;

ReadersShare::Replay LookAtReplay() {
  using enum ReadersShare::Replay;
  const volatile uint32* const event = priority->replays_wait_event;
  if (event == nullptr) return kBlocked;
  const uint32 wait_class = *event & 0xFF000000;
  if (wait_class == PG_WAIT_ACTIVITY) return kCurrent;
  if (wait_class != 0 && wait_class != PG_WAIT_IO) return kBlocked;
  if (GetReplicationApplyDelay() < kBehindAfterMs) return kCurrent;
  return wait_class == 0 ? kWorking : kAtDisk;
}

// Since the last call, with the kernel's read-ahead and this process's prefetches.
int64_t NewBytesFromDisk() {
  static int64_t counted = 0;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 512 * (usage.ru_inblock - std::exchange(counted, usage.ru_inblock));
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
  if (*my_wait_event_info != WAIT_EVENT_DATA_FILE_READ) return;
  const auto gives_way = [] {
    return priority->share.Applies(LookAtReplay(), IsIoWorker(MyBackendType), UptimeNs());
  };
  const int64_t bytes = NewBytesFromDisk();
  if (bytes == 0) return;
  if (!IsReader() && !IsParallelWorker() && !IsIoWorker(MyBackendType))
    return priority->share.NoteOwnRead(UptimeNs());
  if (!gives_way()) return;
  const int64_t until = priority->share.Spend(bytes, UptimeNs());
  for (int64_t left = 0; (left = until - UptimeNs()) > 0 && InterruptPending == 0 && gives_way();)
    pg_usleep(std::min(left, kLookIntervalNs) / 1000 + 1);
}

void NoteReplayCancelsReaders() {
  priority->replays_wait_event = my_wait_event_info;
  priority->share.NoteCancelling(UptimeNs());
}

}  // namespace pgdiode
