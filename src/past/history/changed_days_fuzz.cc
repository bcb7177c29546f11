#include "past/history/changed_days.h"

using namespace pgdiode;

// The input is a map that lacks only its CRC. What is taken is written again as it was.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const uint32_t crc = parquet::Crc(AsText({data, size}));
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&crc), sizeof crc).append(AsText({data, size}));
  const auto map = history::PageMap::Parse(bytes);
  CHECK(!map || map->Encode() == bytes);
  return 0;
}
