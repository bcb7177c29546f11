#include "ops/node/past_settings.h"

#include "ops/node/node_settings.h"

namespace pgdiode {

Result<std::optional<PastConfig>> LoadPastConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const ConfigValues values = ConfigValues::Read(file, CommonSettingList());
  const ConfigValues mirror = ConfigValues::Read(file, MirrorSettingList());
  const bool keeps = mirror.Has("past.keep_days");
  if (!keeps && (mirror.Has("past.directory") || mirror.Has("past.max_gb")))
    file.Complain("past.keep_days", "is missing", "without it, the mirror keeps no vault");
  TRY(file.Finish());
  if (!keeps) return std::nullopt;
  return PastConfig{
      mirror.Has("past.directory") ? mirror.File("past.directory") : values.File("data_dir") / "vault",
      FromSeconds(86400 * mirror.Number("past.keep_days")),
      mirror.Has("past.max_gb") ? static_cast<uint64_t>(1e9 * mirror.Number("past.max_gb")) : UINT64_MAX,
      FromSeconds(60 * mirror.Number("past.snapshot_minutes")),
      static_cast<uint64_t>(1e9 * mirror.Number("past.snapshot_wal_gb"))};
}

}  // namespace pgdiode
