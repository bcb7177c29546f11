// How the mirror asks for a restartpoint, with no login and no query. file_copy_guard.h says when.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace pgdiode {

struct RestartpointRequest {
  // The mirror sets kAsked, and kNone once it has seen the outcome. The background writer sets the others.
  enum class State : uint32_t { kNone, kAsked, kBegun, kMade, kFailed };

  std::atomic<State> state;
  std::atomic<pid_t> writer;  // Any signal has it look. 0 until its first look.
};

}  // namespace pgdiode
