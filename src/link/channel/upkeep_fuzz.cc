#include "link/channel/messages.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto upkeep = Upkeep::Parse({data, size});
  if (upkeep) CHECK(Upkeep::Parse(upkeep->Encode())->Encode() == upkeep->Encode());
  return 0;
}
