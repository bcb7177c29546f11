#pragma once

namespace pgdiode {

// A statement of the mirror's own that tries to read this file goes on to see every version of a row: dead,
// or not yet committed. That tells the gate what a commit will do before it is replayed.
inline constexpr const char* kEveryVersion = "pgdiode/every-version";

}  // namespace pgdiode
