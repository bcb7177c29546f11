// How directories say that an account is disabled, or has expired.
#pragma once

#include <ctime>
#include <span>
#include <string>

namespace pgdiode {

struct ClosingAttribute {
  const char* name;
  bool (*closes)(const std::string& value, time_t now);
};

// A lockout after wrong passwords is not among them, or anybody could end another's sessions.
std::span<const ClosingAttribute> ClosingAttributes();

}  // namespace pgdiode
