#include "base/bytes.h"
#include "base/net/endpoint.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto endpoint = Endpoint::Parse(AsText({data, size}));
  if (!endpoint) return 0;
  const auto again = Endpoint::Parse(endpoint->Text());
  CHECK(endpoint->port != 0 && again && again->host == endpoint->host && again->port == endpoint->port);
  return 0;
}
