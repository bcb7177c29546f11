#include "pgext/lock_loan.h"

#include <utility>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

std::array<uint32_t, LockLoan::kMost> times_held;  // Each checkpoint's list can have it take a lock again.

}  // namespace

// The mirror asks only while replay has applied all that it was sent, so this is between two records.
bool TendLoan() {
  using State = LockLoan::State;
  static bool taking_back = false;
  if (!InRecovery || BoardOfMirror() == nullptr || taking_back) return false;
  LockLoan& loan = BoardOfMirror()->loan;
  const State state = loan.state;
  if (state != State::kAsked && state != State::kRecalled) return false;
  taking_back = state == State::kRecalled;
  for (uint32_t index = 0; index < loan.count; ++index) {
    const LOCKTAG tag = RelationLockTag(loan.relations[index].database, loan.relations[index].oid);
    uint32_t& times = times_held[index];
    if (taking_back) {
      // It deals with the readers in its way as it does for the plant's own record.
      for (; times > 0; --times) LockAcquire(&tag, AccessExclusiveLock, true, false);
    } else {
      for (; HoldsLock(tag, AccessExclusiveLock); ++times) LockRelease(&tag, AccessExclusiveLock, true);
    }
  }
  loan.state = std::exchange(taking_back, false) ? State::kNone : State::kLent;
  return true;
}

}  // namespace pgdiode
