// PostgreSQL takes the configurations and dictionaries of text search as they are now.
#pragma once

#include <cstdint>

namespace pgdiode {

// Whether the function goes by them, and any has changed since the transaction's snapshot. No hook says which
// one it uses.
[[gnu::visibility("hidden")]] bool SearchedOtherwise(uint32_t function);

}  // namespace pgdiode
