// What the mirror and its standby agree on about a stop.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace pgdiode {

// How the mirror has the standby write its buffers while readers are still served.
struct FlushRequest {
  // The mirror sets kAsked, and the checkpointer the later ones. After an error it stays kBegun.
  enum class State : uint32_t { kNone, kAsked, kHurried, kBegun, kDone };

  std::atomic<State> state;
  std::atomic<pid_t> checkpointer;  // SIGUSR1 has it look. 0 until its first look.
};

// A fast shutdown that takes longer becomes an immediate one, even if the mirror has died.
inline constexpr int kLongestShutdownSeconds = 30;

}  // namespace pgdiode
