#include "sender/sender_notice.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto notice = SenderNotice::Parse({data, size});
  CHECK(!notice || SenderNotice::Parse(notice->Encode())->Encode() == notice->Encode());
  return 0;
}
