#pragma once

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// What it means that one of our own logins or queries on the standby has failed.
enum class Setback {
  // Replay or a reader of that role cancelled it, or replay holds a lock that it needs. That says nothing
  // about the server.
  kInTheWay,
  kFull,     // No connection is left. Those who have one are being answered.
  kSlow,     // No answer came in time.
  kNoLogin,  // That role may not log in, or does not exist at this point of the WAL.
  kOther,
};

// A server that has been slow for this long counts as one that does not answer.
inline constexpr Duration kSlowestAnswer = 1min;

// A failed login has no SQLSTATE, so this reads the server's words, which are always English on a mirror.
Setback SetbackIn(const Error& error);

// Whether it passes by itself in a sound server.
inline bool Passes(Setback setback) {
  return setback == Setback::kInTheWay || setback == Setback::kFull || setback == Setback::kSlow;
}

}  // namespace pgdiode
