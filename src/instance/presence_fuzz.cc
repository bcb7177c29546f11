#include "instance/presence.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto presence = Presence::Parse({data, size});
  if (presence) CHECK(Presence::Parse(presence->Encode())->Encode() == presence->Encode());
  return 0;
}
