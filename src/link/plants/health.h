// The states that corporate-side nodes report, the same in logs, status and SQL.
#pragma once

#include <string>

#include "base/result.h"
#include "link/plants/beacon_tracker.h"

namespace pgdiode {

enum class State { kStarting, kCatchingUp, kLive, kRepairing, kStale, kHalted, kSpare /* Only a sender. */ };

const char* StateName(State state);

inline constexpr const char* kTwoPlantsCause = "two_plants";
inline constexpr const char* kUnanswerableCause = "unanswerable";
inline constexpr const char* kUnreadyCause = "unready";  // Of a spare sender.

struct Health {
  State state = State::kStarting;
  std::string cause;   // One word for programs, such as "silence" or "fork". Empty when live.
  std::string reason;  // For people: what happened, and the cure. It changes only when the facts do.
  bool needs_newer_copy = false;  // For cause "replay".

  // Another base copy could cure this halt. It would not cure most trouble with replay, which may pass.
  bool DeadEnd() const {
    return state == State::kHalted && cause != kUnanswerableCause && (cause != "replay" || needs_newer_copy);
  }
};

// Why the beacon's age counts against it, and the cure. Nothing if it is young enough.
std::optional<Error> ClockTrouble(const HeardBeacon& heard);
// The same if it is one of two plants', or a second plant may be sending.
std::optional<Error> PlantsTrouble(const HeardBeacon& heard);
// Why a receiver's `quota`, with all that it can borrow, is too small for the sender's, and the cure.
std::optional<Error> QuotaTrouble(uint64_t senders, uint64_t quota);

// Whether the beacon has a recent word from the primary.
bool HearsPrimary(const Beacon& beacon);
// Why the latest beacon says nothing about the present, if so. That makes a node stale.
std::optional<Health> Staleness(const std::optional<HeardBeacon>& heard, Instant now);

}  // namespace pgdiode
