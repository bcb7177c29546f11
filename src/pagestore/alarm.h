#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace pgdiode {

// The standby has read a page with a wrong checksum. A write may have been under way, so this proves nothing.
struct PageAlarm {
  std::string path;
  uint32_t index = 0;  // In that file.

  // Whether it names a page of a relation's main or init fork. Any process of the standby could have made it.
  bool IsValid() const;
  bool operator==(const PageAlarm&) const = default;
  bool operator<(const PageAlarm& other) const {
    return std::tie(path, index) < std::tie(other.path, other.index);
  }
};

}  // namespace pgdiode
