// Reads the file in which the supervisor gives the wrapper a historian's keys.
#pragma once

#include <optional>

#include "hub/fdw/server.h"

namespace pgdiode::hub {

struct HubKey {
  uint32 id = 0;
  std::array<char, 65> password{};  // The key, in hexadecimal.
};

// Each line has an ID and a key, the newest first. Returns nothing if there is no such line, or no such file.
std::optional<HubKey> ReadHubKey(const char* path, int line);

}  // namespace pgdiode::hub
