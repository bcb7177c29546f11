// How much fixed room the standby gets, for all that the plant or readers could have more of.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/disk.h"

namespace pgdiode {

// max_connections and the other settings that size a standby's shared memory, by name.
using Limits = std::map<std::string, int64_t>;

// The setting that makes room for the plant's replication origins.
const char* OriginsLimit(int major_version);

// How many tables and indexes of the plant's own the largest database has.
int64_t CountRelations(const Path& pgdata);

// Limits that hold all that the plant's allow, and beside it `connections` sessions that each lock
// `relations`. None is below its value in `at_least`.
Limits ChooseLimits(const Limits& plant, const Limits& at_least, int64_t connections, int64_t relations,
                    int major_version);

// A standby that has died for want of room.
struct Shortage {
  std::string limit;  // The one to raise, if that is the cure.
  std::string hint;
};
std::optional<Shortage> ShortageIn(const std::string& last_words, int major_version);

// The process with the most bytes in temporary files, if those are enough to matter.
std::optional<pid_t> LargestSpiller(const Path& pgdata);

}  // namespace pgdiode
