#include "mirror/witness.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto evidence = Evidence::Parse({data, size});
  if (!evidence) return 0;
  CHECK(Evidence::Parse(evidence->Encode()).value().Encode() == evidence->Encode());
  CHECK(Compare(*evidence, *evidence).different.empty());
  return 0;
}
