#pragma once

#include "base/turnstile.h"

namespace pgdiode {

inline size_t LoginPlaces() { return std::max(2U, std::thread::hardware_concurrency() / 8); }

// libpq takes milliseconds of CPU to prove a password. Hundreds of plants may need a login at the same
// moment, and must leave cores for their WAL. So the logins that LogInByScram() leaves to libpq take turns.
inline Turnstile& LoginTurnstile() {
  // A login may outlive main().
  static auto* const kTurnstile = new Turnstile(LoginPlaces(), 100ms);
  return *kTurnstile;
}

// With 200 remote plants, that line is seconds long. So the logins that WAL waits for have one of their own.
inline Turnstile& WalLoginTurnstile() {
  static auto* const kTurnstile = new Turnstile(LoginPlaces(), 100ms);
  return *kTurnstile;
}

}  // namespace pgdiode
