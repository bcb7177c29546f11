#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

namespace pgdiode {

// The standby's log says that a page is invalid. A reader can make it say anything, so this proves nothing.
struct PageAlarm {
  std::string path;
  uint32_t index = 0;  // In that file.

  // Nothing unless the line names a page of a relation's main or init fork.
  static std::optional<PageAlarm> Parse(std::string_view line);
  auto operator<=>(const PageAlarm&) const = default;
};

}  // namespace pgdiode
