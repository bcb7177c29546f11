#include "standby/access/setback.h"

#include <array>

namespace pgdiode {

Setback SetbackIn(const Error& error) {
  using enum Setback;
  constexpr auto kSigns = std::to_array<std::pair<std::string_view, Setback>>({
      {"due to conflict with recovery", kInTheWay},
      {"due to lock timeout", kInTheWay},
      {"due to administrator command", kInTheWay},
      {"due to user request", kInTheWay},
      {"deadlock detected", kInTheWay},
      {"too many clients already", kFull},
      {"remaining connection slots are reserved", kFull},
      {"timeout expired", kSlow},
      {"has not answered for", kSlow},
      {"does not end", kSlow},
      {"is not permitted to log in", kNoLogin},
  });
  for (const auto& [sign, setback] : kSigns) {
    if (error.message.find(sign) != std::string::npos) return setback;
  }
  const bool no_such_role =
      error.message.find("FATAL: role ") != std::string::npos && error.message.ends_with("does not exist");
  return no_such_role ? kNoLogin : kOther;
}

}  // namespace pgdiode
