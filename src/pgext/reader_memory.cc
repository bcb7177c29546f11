#include "pgext/reader_memory.h"

#include <dlfcn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <utility>

// A hub's library has this file too, so it does without compat/server.h. The others need this header first.
extern "C" {
#include <postgres.h>
}

extern "C" {
#include <access/xact.h>
#include <miscadmin.h>
#include <storage/ipc.h>
#include <storage/proc.h>
#include <utils/guc.h>
}

#include "pgext/refusals.h"
#include "pgext/shared/allocations.h"

namespace pgdiode {
namespace {

int reader_memory_mb = 0;

bool IsInServer(const void* code) {
  Dl_info found{};
  Dl_info server{};
  return dladdr(code, &found) != 0 && dladdr(reinterpret_cast<void*>(&palloc), &server) != 0 &&
         found.dli_fbase == server.dli_fbase;
}

void EndForLackOfMemory(const char* why) {
  before_failed_allocation = [](const void*, size_t) {};
  // Ending the session takes memory too.
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_DATA, &limit);
  if (&memory_meter != nullptr) memory_meter.least = INT64_MIN, memory_meter.most = INT64_MAX;
  ereport(FATAL, errcode(ERRCODE_OUT_OF_MEMORY), errmsg_internal("out of memory"),
          errdetail_internal("The session ends because %s.", why));
}

void BeforeFailedAllocation(const void* caller, size_t bytes) {
  // A library's own thread cannot raise an error, and one in a critical section would restart the server.
  if (!WorksForReader() || syscall(SYS_gettid) != getpid() || CritSectionCount > 0 || proc_exit_inprogress)
    return;
  if (IsInServer(caller)) return NoteFailedAllocation(bytes);
  EndForLackOfMemory("a library needed more than it may have");
}

int64_t ProcessesOfQuery() {
  PGPROC* const leader = MyProc->lockGroupLeader;
  if (leader == nullptr) return 1;
  int64_t count = 0;
  LWLockAcquire(LockHashPartitionLockByProc(leader), LW_SHARED);
  for (const dlist_node* member = leader->lockGroupMembers.head.next;
       member != &leader->lockGroupMembers.head; member = member->next)
    ++count;
  LWLockRelease(LockHashPartitionLockByProc(leader));
  return std::max<int64_t>(count, 1);
}

}  // namespace

int64_t ReaderMemoryMb() { return reader_memory_mb; }

int64_t SharedMemoryMapped() {
  FILE* const maps = fopen("/proc/self/maps", "re");
  if (maps == nullptr) return 0;
  int64_t mapped = 0;
  for (std::array<char, 512> line{}; fgets(line.data(), line.size(), maps) != nullptr;) {
    if (strstr(line.data(), " /dev/shm/PostgreSQL.") == nullptr) continue;
    char* end = nullptr;
    const uint64_t start = strtoul(line.data(), &end, 16);
    mapped += static_cast<int64_t>(strtoul(end + 1, nullptr, 16) - start);
  }
  fclose(maps);
  return mapped;
}

bool MayShareWithinLimit(int64_t bytes) {
  return !WorksForReader() ||
         memory_meter.held + (SharedMemoryMapped() + bytes) / ProcessesOfQuery() <= ReaderMemoryMb() << 20;
}

void DefineReaderMemory() {
  GuardRefusals();
  RegisterXactCallback(
      [](XactEvent event, void*) {
        if (event == XACT_EVENT_PRE_COMMIT) EndIfMisledByLimit();
      },
      nullptr);
  DefineCustomIntVariable("pgdiode.reader_memory", "The most memory that a reader's process may take.",
                          nullptr, &reader_memory_mb, INT_MAX, 1, INT_MAX, PGC_POSTMASTER,
                          GUC_UNIT_MB | GUC_NO_SHOW_ALL, nullptr, nullptr, nullptr);
}

void EndIfMisledByLimit() {
  if (AllocationFailedUnreported() && !proc_exit_inprogress)
    EndForLackOfMemory("PostgreSQL went on without memory that it needed, and might answer wrongly");
}

void LimitReaderMemory() {
  static bool limited = false;
  if (std::exchange(limited, true)) return;
  if (&before_failed_allocation != nullptr) before_failed_allocation = BeforeFailedAllocation;
  if (&memory_meter != nullptr) memory_meter.may_share = MayShareWithinLimit;
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = std::min(limit.rlim_cur, static_cast<rlim_t>(reader_memory_mb) << 20);
  if (setrlimit(RLIMIT_DATA, &limit) != 0)
    ereport(FATAL, errmsg_internal("could not limit the memory of a reader: %m"));
}

}  // namespace pgdiode
