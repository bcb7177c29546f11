#include "past/moments/config.h"

#include "ops/node/node_settings.h"

namespace pgdiode::moments {

Result<Config> LoadConfig(const Path& file) {
  TomlFile toml = TRY(TomlFile::Load(file));
  ConfigValues::Read(toml, CommonSettingList());
  const ConfigValues mirror = ConfigValues::Read(toml, MirrorSettingList());
  TRY(toml.Finish());
  const std::vector<std::string> allowed = mirror.Words("past.allow");
  return Config{.servers = mirror.Has("past.keep_days") ? mirror.Whole("past.servers") : 0,
                .memory_mb = mirror.Whole("past.server_memory_mb"),
                .disk_bytes = static_cast<uint64_t>(1e9 * mirror.Number("past.server_disk_gb")),
                .idle = FromSeconds(60 * mirror.Number("past.idle_minutes")),
                .first_port = static_cast<uint16_t>(
                    mirror.Has("past.first_port") ? mirror.Whole("past.first_port") : 0),
                .allowed = {allowed.begin(), allowed.end()}};
}

}  // namespace pgdiode::moments
