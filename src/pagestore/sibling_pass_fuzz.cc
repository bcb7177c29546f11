#include "pagestore/sibling_pass.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::optional<PassFiles> held = ParsePassFiles({data, size});
  if (!held) return 0;
  CHECK(ParsePassFiles(EncodePassFiles(*held)) == held);
  for (const auto& file : *held) CHECK(UnchangedBytes(file, *held) <= file.second.stamp.bytes);
  return 0;
}
