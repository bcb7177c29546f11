#pragma once

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// Why one of the mirror's own logins or queries on its standby has failed.
enum class Setback {
  // The query was cancelled by replay or by a reader who has the same role, or replay holds a lock that it
  // needs. That says nothing about the server's health.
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

// Whether the setback is transient: a healthy server gets over it without help.
inline bool Passes(Setback setback) {
  return setback == Setback::kInTheWay || setback == Setback::kFull || setback == Setback::kSlow;
}

}  // namespace pgdiode
