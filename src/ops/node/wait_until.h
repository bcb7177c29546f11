#pragma once

#include "base/thread.h"

namespace pgdiode {

// Returns whether `done()` came true in time.
template <typename Done>
bool WaitUntil(Duration patience, Done done) {
  for (const Instant deadline = Now() + patience; !done(); Sleep(10ms, {})) {
    if (Now() > deadline) return false;
  }
  return true;
}

}  // namespace pgdiode
