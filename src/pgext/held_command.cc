#include "held_command.h"

#include <optional>
#include <utility>

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
using Analyzed = void(void* state, void* query, void* jumble);
using Start = void(void* query, int flags);
[[gnu::weak]] extern Analyzed* analyzed_hook asm("post_parse_analyze_hook");
[[gnu::weak]] extern Start* start_hook asm("ExecutorStart_hook");
[[gnu::weak]] extern volatile int interrupt_pending asm("InterruptPending");
[[gnu::weak]] extern volatile int cancel_pending asm("QueryCancelPending");
[[gnu::weak]] extern volatile int idle_too_long asm("IdleSessionTimeoutPending");
[[gnu::weak]] extern volatile int open_too_long asm("IdleInTransactionSessionTimeoutPending");
[[gnu::weak]] extern int idle_limit asm("IdleSessionTimeout");
[[gnu::weak]] extern int open_limit asm("IdleInTransactionSessionTimeout");
[[gnu::weak]] void ProcessInterrupts();
}

namespace pgdiode {
namespace {

// The session's two limits, while a command is held. PostgreSQL ignores the timer of one that is 0.
std::optional<std::pair<int, int>> limits;
bool cancelled = false;
Analyzed* next_analyzed = nullptr;
Start* next_start = nullptr;

void RaiseCancel() {
  if (!std::exchange(cancelled, false)) return;
  cancel_pending = 1;
  interrupt_pending = 1;
  ProcessInterrupts();
}

void AfterAnalysis(void* state, void* query, void* jumble) {
  RaiseCancel();
  if (next_analyzed != nullptr) next_analyzed(state, query, jumble);
}

// A prepared statement is not analyzed again.
void StartQuery(void* query, int flags) {
  RaiseCancel();
  next_start(query, flags);
}

// stale_snapshots.cc has set `start_hook` by now.
void InstallHooks() {
  if (next_start != nullptr) return;
  next_analyzed = std::exchange(analyzed_hook, AfterAnalysis);
  next_start = std::exchange(start_hook, StartQuery);
}

}  // namespace

void HoldCommand() {
  if (limits) return;
  limits = {std::exchange(idle_limit, 0), std::exchange(open_limit, 0)};
  cancel_pending = 0;  // A request from before the command stays pending until a command has been read.
}

bool CommandIsCancelled() {
  if (limits && cancel_pending != 0) {
    InstallHooks();
    cancelled = true;
  }
  return cancelled;
}

void ReleaseCommand() {
  if (!limits) return;
  idle_too_long = 0;
  open_too_long = 0;
  idle_limit = limits->first;
  open_limit = limits->second;
  limits.reset();
}

void ForgetCancel() { cancelled = false; }

}  // namespace pgdiode
