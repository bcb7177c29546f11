#include "pgext/session_calls.h"

#include <poll.h>

#include <optional>
#include <utility>

#include "pgext/held_command.h"
#include "pgext/outlived_sessions.h"
#include "pgext/shared/shim.h"
#include "pgext/stale_snapshots.h"

namespace pgdiode {
namespace {

struct Straggling {
  uint32_t let_in;
  int64_t ended;
};
std::optional<Straggling> straggled;
std::optional<uint32_t> let_in_at_command;  // The last one that was read between transactions.
bool follows_on = false;  // Since the last transaction ended, no command was let in, and no table was locked.

bool IsSessionsSocket(int socket) {
  return MyProcPort != nullptr && socket == MyProcPort->sock && IsNormalProcessingMode();
}

// One that began with no read, as by COMMIT AND CHAIN, counts as begun only with its first command.
bool IsChained() { return follows_on && IsTransactionState() && !FirstSnapshotSet; }
bool IsBetweenTransactions() { return !IsTransactionOrTransactionBlock() || IsChained(); }

int64_t Nanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// Call before each read that may begin a transaction.
bool IsStraggler(const StandbyBoard& board, uint32_t let_in, int64_t now) {
  if (std::exchange(let_in_at_command, std::nullopt).value_or(let_in) != let_in) straggled = {let_in, now};
  return straggled && straggled->let_in == let_in && now < straggled->ended + board.stragglers_wait_ns &&
         !MirrorIsSilent();
}

bool MayRead(StandbyBoard* board, int socket) {
  const int64_t now = Nanoseconds();
  const uint32_t let_in = board->newcomers_let_in;
  if (!IsBetweenTransactions() || !IsReader()) return true;
  if (began_after != kNoReader && !IsTransactionOrTransactionBlock() && ScheduleTablespaceCheck())
    return false;
  if (IsChained()) pgstat_report_xact_timestamp(0);
  const bool straggler = IsStraggler(*board, let_in, now);
  if (CommandIsCancelled() || (!straggler && now >= board->newcomers_wait_until)) {
    NoteTransactionMayBegin();
    let_in_at_command = let_in;
    return true;
  }
  if (pollfd arrived{socket, POLLIN, 0}; poll(&arrived, 1, 0) <= 0) return false;
  HoldCommand();
  AwaitChange(board->newcomers_let_in, let_in, 100);
  return false;
}

}  // namespace

bool BeforeRead(int socket) {
  if (BoardOfMirror() == nullptr || !IsSessionsSocket(socket)) return true;
  if (!MayRead(BoardOfMirror(), socket)) return false;
  ReleaseCommand();
  return true;
}

void AfterRead(int socket, ssize_t result) {
  if (!IsSessionsSocket(socket)) return;
  const bool idle = result < 0;
  if (idle) ForgetCancel();
  if (!let_in_at_command || !IsBetweenTransactions()) return;
  if (idle) return let_in_at_command.reset();
  if (IsChained()) pgstat_report_xact_timestamp(GetCurrentTransactionStartTimestamp());
  follows_on = false;
}

// The next transaction can begin with no read, as by ROLLBACK AND CHAIN.
void AtTransactionEvent(XactEvent event, void* /*argument*/) {
  if (began_after == kNoReader) return;
  if (event == XACT_EVENT_PRE_COMMIT && !FirstSnapshotSet) EndIfDatabaseMoved();
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) return;
  if (event == XACT_EVENT_ABORT) ForgetCancel();
  NoteTransactionMayBegin();
  follows_on = true;
}

void NoteLockTable() { follows_on = false; }

}  // namespace pgdiode
