#include "base/crypto/scram.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;  // NOLINT(google-build-using-namespace)
  const std::string_view message = AsText({data, size});
  ScramClient client({}, {});
  std::ignore = client.Prove(message, [](ByteView salt, int iterations) {
    CHECK(!salt.empty() && iterations > 0);
    return ScramKeys::Derive("sesame", salt, 1);
  });
  CHECK(!client.Verify(message));
  return 0;
}
