#include "standby/feed/protocol.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (const bool first : {false, true}) {
    const auto message = pgdiode::ParseClientMessage({data, size}, first);
    if (message && *message) CHECK((*message)->size >= 4 && (*message)->size <= size);
  }
  return 0;
}
