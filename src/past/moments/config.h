// What a mirror's settings say of the servers that it starts for hubs. See docs/past.md.
#pragma once

#include <set>

#include "base/clock.h"
#include "base/disk.h"

namespace pgdiode::moments {

inline constexpr uint16_t kPorts = 32;

struct Config {
  size_t servers = 0;  // 0 if it keeps no vault.
  uint64_t memory_mb = 0;
  uint64_t disk_bytes = 0;
  Duration idle{};
  uint16_t first_port = 0;  // Of kPorts. 0 for any.
  std::set<std::string> allowed;
};

Result<Config> LoadConfig(const Path& file);

}  // namespace pgdiode::moments
