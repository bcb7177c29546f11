#pragma once

#include "link/wire/log_digest.h"

namespace pgdiode {

// LogDigest::previous in the frames of a backfill's first WAL segment, if the plant had no earlier one. Only
// a commit in that segment can prove that such a frame continues a history.
inline constexpr LogDigest::Hash kUnknownHash{0xff};

}  // namespace pgdiode
