#include "pgext/held_command.h"

#include <optional>
#include <utility>

#include "pgext/compat/server.h"

namespace pgdiode {
namespace {

// The session's two limits, while a command is held. PostgreSQL ignores the timer of one that is 0.
std::optional<std::pair<int, int>> limits;
bool cancelled = false;

}  // namespace

void HoldCommand() {
  if (limits) return;
  limits = {std::exchange(IdleSessionTimeout, 0), std::exchange(IdleInTransactionSessionTimeout, 0)};
  QueryCancelPending = 0;  // A request from before the command stays pending until a command has been read.
}

bool CommandIsCancelled() {
  if (limits && QueryCancelPending != 0) cancelled = true;
  return cancelled;
}

void ReleaseCommand() {
  if (!limits) return;
  IdleSessionTimeoutPending = 0;
  IdleInTransactionSessionTimeoutPending = 0;
  IdleSessionTimeout = limits->first;
  IdleInTransactionSessionTimeout = limits->second;
  limits.reset();
}

void RaiseHeldCancel() {
  if (!std::exchange(cancelled, false)) return;
  QueryCancelPending = 1;
  InterruptPending = 1;
  ProcessInterrupts();
}

void ForgetCancel() { cancelled = false; }

}  // namespace pgdiode
