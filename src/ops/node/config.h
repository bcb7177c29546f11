// docs/configuration.md describes each key.
#pragma once

#include "base/net/endpoint.h"
#include "base/text/settings.h"
#include "ops/audit/logbook.h"
#include "ops/keys/keys.h"
#include "primary/plant_config.h"
#include "receiver/receiver.h"
#include "sender/sender.h"
#include "standby/feed/archive_server.h"
#include "standby/standby.h"

namespace pgdiode {

struct NodeConfig {
  Keys keys;
  Path data_dir;
  std::optional<Endpoint> status_listen;
  std::shared_ptr<Logbook> logbook = std::make_shared<Logbook>(RealDisk(), data_dir);
};

struct SenderConfig : NodeConfig {
  PrimaryConfig primary;
  std::vector<Endpoint> to;  // Of both fibres.
  SenderSettings settings;
  BackupOptions backup;
};

struct ReceiverConfig : NodeConfig {
  std::optional<Endpoint> link;
  Endpoint channel;
  std::vector<Endpoint> peers;
  ReceiverSettings settings;
  std::optional<Endpoint> link2;  // Only beside `link`.
};

struct MirrorConfig : NodeConfig {
  std::string name;
  std::vector<Endpoint> receivers;
  std::optional<Endpoint> channel;
  std::vector<Endpoint> siblings;
  Duration max_skew{};
  StandbyConfig standby;  // Without a directory or a layout.
  std::optional<ArchiveConfig> archive;
  bool skips_gaps = false;
};

// The role of the node that a configuration file is for, as its key file says.
Result<Role> ConfiguredRole(const Path& path);

// Whether either of two keys that need each other is given.
bool HasPair(TomlFile& file, const std::string& first, const std::string& second);
// The tables [tls] and [postgres.settings] of a mirror or a hub. Problems are noted in `file`.
TlsFiles ReadTls(TomlFile& file, const ConfigValues& values);
std::map<std::string, std::string> ReadOperatorSettings(TomlFile& file, const ConfigValues& values,
                                                        const std::vector<std::string>& also_allowed = {});

Result<SenderConfig> LoadSenderConfig(const Path& path);
Result<ReceiverConfig> LoadReceiverConfig(const Path& path);
Result<MirrorConfig> LoadMirrorConfig(const Path& path);

}  // namespace pgdiode
