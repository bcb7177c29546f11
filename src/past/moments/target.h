#pragma once

#include <functional>
#include <string_view>
#include <variant>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

using PlantNow = std::function<Result<WallTime>()>;

// Reads what a user gives for `--at`: a WAL position, or a time in one of the forms of docs/past.md. It
// refuses a time that could mean two moments, or none, and then the hint says what to type. Only "ago" asks
// for `plant_now`.
Result<std::variant<WallTime, Lsn>> ParseRestoreTarget(std::string_view text, const PlantNow& plant_now);

// What follows the @ in a route's name.
struct NamedMoment {
  std::variant<WallTime, Lsn> at;
  uint32_t period = 0;  // As in RestoreTarget.

  bool operator==(const NamedMoment&) const = default;
};

// The same forms, which "period 2" may follow.
Result<NamedMoment> ParseNamedMoment(std::string text, const PlantNow& plant_now);
std::string FormatMoment(const NamedMoment& moment);

// As PostgreSQL prints it in UTC, with every microsecond: "2027-01-05 19:03:00.25+00".
std::string FormatExactTime(WallTime time);

}  // namespace pgdiode
