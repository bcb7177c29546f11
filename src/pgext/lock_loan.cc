// Replay's side of readers/stranded_lock.h. PostgreSQL's own list of the plant's locks stays as it is, since
// each is back before the next record.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "board.h"
#include "restartpoints.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18 but for a last argument that some lack.
extern "C" {
[[gnu::weak]] extern bool replaying asm("InRecovery");
[[gnu::weak]] bool LockHeldByMe(const void* tag, int mode, bool or_stronger);
[[gnu::weak]] bool LockRelease(const void* tag, int mode, bool for_session);
[[gnu::weak]] int LockAcquire(const void* tag, int mode, bool for_session, bool at_once);
}

namespace pgdiode {
namespace {

using State = LockLoan::State;

constexpr int kAccessExclusiveLock = 8;

struct Tag {  // LOCKTAG, from storage/lock.h.
  LockLoan::Relation relation;
  std::array<uint8_t, 7> zeros{};
  uint8_t method = 1;
};

std::array<uint32_t, LockLoan::kMost> times_held;  // Each checkpoint's list can have it take a lock again.

// The mirror asks only while replay has applied all that it was sent, so this is between two records.
bool TendLoan() {
  static bool taking_back = false;
  if (&replaying == nullptr || !replaying || BoardOfMirror() == nullptr || taking_back) return false;
  LockLoan& loan = BoardOfMirror()->loan;
  const State state = loan.state;
  if (state != State::kAsked && state != State::kRecalled) return false;
  taking_back = state == State::kRecalled;
  for (uint32_t index = 0; index < loan.count; ++index) {
    const Tag tag{loan.relations[index]};
    uint32_t& times = times_held[index];
    if (taking_back) {
      // It deals with the readers in its way as it does for the plant's own record.
      for (; times > 0; --times) LockAcquire(&tag, kAccessExclusiveLock, true, false);
    } else {
      for (; LockHeldByMe(&tag, kAccessExclusiveLock, false); ++times)
        LockRelease(&tag, kAccessExclusiveLock, true);
    }
  }
  loan.state = std::exchange(taking_back, false) ? State::kNone : State::kLent;
  return true;
}

}  // namespace
}  // namespace pgdiode

// The C library's headers have declared the real name in their own way.
extern "C" int AwaitEvents(int set, void* events, int most, int milliseconds) asm("epoll_wait");

// Any signal brings replay here again. A wait for a lock changes `set`, so the caller must begin anew, as it
// does after a timeout.
extern "C" int AwaitEvents(int set, void* events, int most, int milliseconds) {
  if (pgdiode::TendLoan() || pgdiode::TendRestartpoint()) return 0;
  return static_cast<int>(syscall(SYS_epoll_pwait, set, events, most, milliseconds, nullptr, 0L));
}
