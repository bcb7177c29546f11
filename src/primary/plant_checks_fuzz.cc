#include "primary/plant_checks.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string names(pgdiode::AsText({data, size}));
  // No list can hide a wildcard at its head.
  CHECK(pgdiode::NamesUs("*," + names));
  pgdiode::NamesUs(names);
  return 0;
}
