#include "base/bytes.h"
#include "base/result.h"
#include "ops/status/freshest.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string relayed(pgdiode::AsText({data, size}));
  pgdiode::IsAmongFreshest({.replayed = 5, .data_from_ms = 5, .lag_ms = 5}, relayed);
  // Nothing is ahead of this one.
  CHECK(pgdiode::IsAmongFreshest({.replayed = UINT64_MAX, .data_from_ms = INT64_MAX}, "0_" + relayed) ==
        true);
  return 0;
}
