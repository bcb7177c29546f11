#include "hub/fdw/hub_keys.h"

extern "C" {
#include <storage/fd.h>
}

namespace pgdiode::hub {

std::optional<HubKey> ReadHubKey(const char* path, int line) {
  FILE* const file = AllocateFile(path, "r");
  if (file == nullptr) return std::nullopt;
  HubKey key;
  std::array<char, 9> id{};
  while (line >= 0 && fscanf(file, " %8[0-9a-f] %64[0-9a-f]", id.data(), key.password.data()) == 2) --line;
  FreeFile(file);
  if (line >= 0) return std::nullopt;
  key.id = static_cast<uint32>(strtoul(id.data(), nullptr, 16));
  return key;
}

}  // namespace pgdiode::hub
