#include "pgext/lock_table.h"

#include <algorithm>

#include "pgext/compat/processes.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

std::array<HTAB*, 2> lock_hashes;
const char* shared_memory_end = nullptr;

}  // namespace

void AttachLockTable() {
  if (BulletinOfMirror() == nullptr) return;
  const int64_t locks = int64_t{max_locks_per_xact} * (MaxBackends + max_prepared_xacts);
  const auto attach = [](int index, const char* name, int64_t entries, size_t key_bytes, size_t entry_bytes) {
    HASHCTL info{.num_partitions = NUM_LOCK_PARTITIONS, .keysize = key_bytes, .entrysize = entry_bytes};
    lock_hashes[index] = AttachSharedHash(name, entries, info, HASH_ELEM | HASH_BLOBS | HASH_PARTITION);
    BulletinOfMirror()->activity.lock_peaks[index] = kLockTablesGrow ? entries / 2 : entries;
  };
  attach(0, "LOCK hash", locks, sizeof(LOCKTAG), sizeof(LOCK));
  attach(1, "PROCLOCK hash", 2 * locks, sizeof(PROCLOCKTAG), sizeof(PROCLOCK));
  // PostgreSQL only says whether an address is inside, so the end is found by bisection.
  shared_memory_end = static_cast<const char*>(ShmemAllocNoError(0));
  for (size_t step = size_t{1} << 40; step > 0; step /= 2) {
    if (ShmemAddrIsValid(shared_memory_end + step)) shared_memory_end += step;
  }
}

uint64_t MeasureLockRoom() {
  ActivityReport& report = BulletinOfMirror()->activity;
  int64_t unused = INT64_MAX;
  for (size_t index = 0; index < lock_hashes.size(); ++index) {
    const int64_t entries = hash_get_num_entries(lock_hashes[index]);
    const int64_t peak = std::max<int64_t>(report.lock_peaks[index], entries);
    if (peak == entries) report.lock_peaks[index] = peak;
    unused = std::min(unused, peak - entries);
  }
  constexpr int64_t kLockBytes = 2 * MAXALIGN(sizeof(HASHELEMENT)) + sizeof(LOCK) + sizeof(PROCLOCK);
  const int64_t spare_bytes = shared_memory_end - static_cast<const char*>(ShmemAllocNoError(0));
  return report.replay_lacks_lock_room ? 0 : unused + (kLockTablesGrow ? spare_bytes / kLockBytes : 0);
}

void AwaitLockRoom(int microseconds) {
  if (BulletinOfMirror() == nullptr) return pg_usleep(microseconds);
  MeasureLockRoom();
  BulletinOfMirror()->activity.replay_lacks_lock_room = true;
  pg_usleep(microseconds);
  BulletinOfMirror()->activity.replay_lacks_lock_room = false;
}

}  // namespace pgdiode
