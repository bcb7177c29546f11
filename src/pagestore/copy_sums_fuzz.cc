#include "pagestore/copy_sums.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  CopySums sums;
  if (!sums.Merge({data, size})) return 0;
  CopySums again;
  CHECK(again.Merge(sums.Encode()) && again.pieces == sums.pieces && again.listing == sums.listing);
  return 0;
}
