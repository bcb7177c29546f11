#include "pgext/memory_budget.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "pgext/compat/server.h"
#include "pgext/reader_memory.h"
#include "pgext/shared/allocations.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

// A process may have one step without a claim, so that small queries are never refused.
constexpr int64_t kClaimStepMb = 8;

std::atomic<uint32_t>& OwnClaim() {
  return BulletinOfMirror()->activity.claimed_mb[MyProc - ProcGlobal->allProcs];
}

bool ChangeClaim(int64_t held) {
  // Only the main thread may be refused, or touch the claim.
  if (syscall(SYS_gettid) != MyProcPid) return true;
  ActivityReport& report = BulletinOfMirror()->activity;
  const int64_t wanted = std::max<int64_t>(held >> 20, 0) / kClaimStepMb * kClaimStepMb;
  const int64_t more = wanted - OwnClaim();
  // One reader always gets what its own limit allows.
  const int64_t budget = std::max<int64_t>(report.budget_mb, ReaderMemoryMb());
  if ((report.all_claimed_mb += more) > budget && more > 0 && CritSectionCount == 0 &&
      !proc_exit_inprogress) {
    report.all_claimed_mb -= more;
    ++report.refused_claims;
    return false;
  }
  OwnClaim() = wanted;
  memory_meter.least = wanted == 0 ? INT64_MIN : (wanted - kClaimStepMb / 2) << 20;
  memory_meter.most = ((wanted + kClaimStepMb) << 20) - 1;
  return true;
}

// The kernel fills shared memory at once, so the mirror's next budget allows for it.
bool MayShareFromBudget(int64_t bytes) {
  ActivityReport& report = BulletinOfMirror()->activity;
  const int64_t wanted = bytes >> 20;
  const int64_t left = std::max(report.budget_mb - report.all_claimed_mb,
                                ReaderMemoryMb() - report.all_claimed_mb - (SharedMemoryMapped() >> 20));
  if (wanted > left) ++report.refused_claims;
  if (wanted > left || !MayShareWithinLimit(bytes)) return false;
  report.budget_mb -= wanted;
  return true;
}

}  // namespace

void ResetMemoryClaims() {
  if (BulletinOfMirror() == nullptr) return;
  ActivityReport& report = BulletinOfMirror()->activity;
  std::fill_n(report.claimed_mb.begin(), MaxBackends, 0);
  report.all_claimed_mb = 0;
}

void ClaimMemoryFromBudget() {
  static bool claiming = false;
  if (BulletinOfMirror() == nullptr || std::exchange(claiming, true)) return;
  memory_meter.held = 0;
  memory_meter.may_hold = ChangeClaim;
  memory_meter.may_share = MayShareFromBudget;
  ChangeClaim(0);
  before_shmem_exit(
      [](int, Datum) {
        ChangeClaim(0);
        memory_meter.least = INT64_MIN, memory_meter.most = INT64_MAX;
      },
      0);
}

}  // namespace pgdiode
