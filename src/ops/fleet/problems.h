// What is wrong with one historian, in words, and what to do about it.
#pragma once

#include "ops/fleet/summary.h"

namespace pgdiode {

// Each has a `text`, the `nodes` that have it, and a `hint` unless the text gives the cure itself. Those that
// explain the state of `representative` come first. `plant` is as in a summary.
Json ProblemsOf(std::span<const Report> reports, const Json& representative, const Json& plant);

// Whether a receiver's `link.recent` is over the plant's budget for its bursts, and not for its random loss.
bool HasLongBursts(const Json& recent, const Json& plant);

}  // namespace pgdiode
