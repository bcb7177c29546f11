#include "mirror/page_repair.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Result<PagesRequest> request = PagesRequest::Parse({data, size});
  if (!request) return 0;
  CHECK(!request->path.starts_with('/') && request->path.find("..") == std::string::npos);
  CHECK(PagesRequest::Parse(request->Encode()).value().Encode() == request->Encode());
  return 0;
}
