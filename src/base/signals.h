#pragma once

#include <csignal>
#include <functional>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// Blocks SIGINT and SIGTERM and returns them, to wait for. Call it before any thread starts, so that only
// this one takes them. Failed writes become errors, and not signals.
inline sigset_t BlockEndingSignals() {
  sigset_t ending;
  sigemptyset(&ending);
  sigaddset(&ending, SIGINT);
  sigaddset(&ending, SIGTERM);
  CHECK(pthread_sigmask(SIG_BLOCK, &ending, nullptr) == 0);
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR && std::signal(SIGXFSZ, SIG_IGN) != SIG_ERR);
  return ending;
}

// The same with SIGHUP, which asks for a reload.
inline sigset_t BlockEndingSignalsAndHangup() {
  sigset_t signals = BlockEndingSignals();
  sigaddset(&signals, SIGHUP);
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  return signals;
}

// A signal with which other threads can end the calling thread's WaitForSignal(). One that comes first is
// kept. Call it on that thread, which must outlive them.
inline std::function<void()> AddNudge(sigset_t& signals) {
  sigaddset(&signals, SIGURG);
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  return [thread = pthread_self()] { pthread_kill(thread, SIGURG); };
}

// Returns one of the blocked `signals`, or -1 if none comes in time.
inline int WaitForSignal(const sigset_t& signals, Duration patience) {
  const timespec limit{patience / 1s, (patience % 1s).count()};
  return sigtimedwait(&signals, nullptr, &limit);
}

}  // namespace pgdiode
