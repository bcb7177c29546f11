// A sender surveys each real plant, which costs CPU that a recording does not.
#pragma once

#include "base/clock.h"

namespace pgdiode::crowd {

inline constexpr Duration kSurveyPeriod = 5s;

// Waits for a few answers as if from a remote plant, and spends `cpu` on them in all, with some allocations.
// That CPU stands for logins, so it takes its turns as they do.
void ImitateSurvey(Duration cpu);

}  // namespace pgdiode::crowd
