#include "base/bytes.h"
#include "pgformat/inventory.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto inventory = pgdiode::ParseInventory(pgdiode::AsText({data, size}));
  if (inventory) CHECK(pgdiode::ParseInventory(pgdiode::EncodeInventory(*inventory)).value() == *inventory);
  return 0;
}
