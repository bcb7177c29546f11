#include "sender/copy_pass.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto sent = SentFiles::Parse({data, size});
  CHECK(!sent || SentFiles::Parse(sent->Encode())->Encode() == sent->Encode());
  return 0;
}
