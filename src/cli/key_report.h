#pragma once

#include "ops/keys/key_changes.h"

namespace pgdiode {

// One line for each key, with no secret.
void PrintKeys(const KeyFile& keys);
// The keys, whom each new file is for, and then `next_step`.
void PrintKeyChange(const KeyChange& change, std::string_view next_step);

}  // namespace pgdiode
