#include "base/result.h"
#include "pgformat/leaf_insert.h"

// A record needs all of its bytes, and no others.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using pgdiode::replay::ParseLeafInsert;
  pgdiode::replay::LeafInsert insert{};
  if (!ParseLeafInsert({data, size}, insert)) return 0;
  const size_t length = insert.record_bytes();
  CHECK(length <= size && ParseLeafInsert({data, length}, insert));
  CHECK(!ParseLeafInsert({data, length - 1}, insert));
  return 0;
}
