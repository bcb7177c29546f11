#pragma once

#include <map>
#include <optional>

#include "base/text/json.h"

namespace pgdiode {

// When each problem of one historian or hub began. A node's problem stays the same while its state does, or
// while only the numbers in its text change.
class Onsets {
 public:
  // Call with each summary. It gives each problem the `since` of the node that has had it longest.
  void Date(Json& summary);

 private:
  struct Onset {
    std::string time;
    bool or_earlier = false;  // It was there at the first look.
  };

  std::optional<std::map<std::string, Onset>> known_;  // By node and problem.
};

}  // namespace pgdiode
