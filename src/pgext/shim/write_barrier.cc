// Keeps a waypoint true: no page is overwritten before its image is durable. minRecoveryPoint cannot do that,
// since it may name a record whose images are yet to come.
#include "pgext/shim/write_barrier.h"

#include <fcntl.h>

#include <cerrno>

#include "pgext/shared/shim.h"

namespace pgdiode {

using State = WaypointBoard::State;

bool SyncImages(WaypointBoard& board) {
  const State before = board.state;
  const uint32_t ticket = ++board.asked;
  ++board.calls;
  AnnounceChange(board.calls);
  for (int round = 0; before.phase == State::kLogging && board.state.load() == before; ++round) {
    const uint32_t answered = board.answered;
    if (static_cast<int32_t>(answered - ticket) >= 0) return board.state.load() == before;
    // A frozen mirror must not hold up its readers.
    if (MirrorHasDied() || (round >= 10 && MirrorIsSilent())) break;
    AwaitChange(board.answered, answered, 100);
  }
  board.Break(before);
  return false;
}

bool SyncWalDirectory() {
  const auto directory = syscall(SYS_openat, AT_FDCWD, "pg_wal", O_RDONLY | O_CLOEXEC);
  const bool synced = directory >= 0 && syscall(SYS_fsync, directory) == 0;
  if (directory >= 0) syscall(SYS_close, directory);
  return synced;
}

bool VoidWaypoint(WaypointBoard& board) {
  State state = board.state;
  if (state.phase == State::kOff) return true;
  board.Break(state);
  for (const char* path : {kWaypointDraftPath, kWaypointPath}) {
    if (syscall(SYS_unlinkat, AT_FDCWD, path, 0) != 0 && errno != ENOENT) return false;
  }
  if (!SyncWalDirectory()) return false;
  state.phase = State::kBroken;
  board.state.compare_exchange_strong(state, {state.epoch, State::kOff});
  return true;
}

bool AwaitImageBeforeWrite(WaypointBoard& board, uint64_t lsn) {
  for (;;) {
    const State state = board.state;
    if (state.phase == State::kOff || lsn <= board.durable_to) return true;
    if (state.phase == State::kBroken) return VoidWaypoint(board);
    if (board.synced == board.head || SyncImages(board)) return true;
  }
}

}  // namespace pgdiode
