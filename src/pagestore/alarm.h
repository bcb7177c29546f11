#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

namespace pgdiode {

// The standby's log says that a page is invalid. A reader can make it say anything, so this proves nothing.
struct PageAlarm {
  std::string path;
  uint32_t index = 0;  // In that file.

  // Nothing unless the line names a page of a relation's main or init fork.
  static std::optional<PageAlarm> Parse(std::string_view line);
  bool operator==(const PageAlarm&) const = default;
  bool operator<(const PageAlarm& other) const {
    return std::tie(path, index) < std::tie(other.path, other.index);
  }
};

}  // namespace pgdiode
