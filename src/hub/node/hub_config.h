// docs/configuration.md describes each key.
#pragma once

#include "hub/node/people.h"
#include "standby/process/tls.h"

namespace pgdiode {

struct HubHistorian {
  std::string name;
  std::string database;
  Path key_file;
  std::vector<Endpoint> mirrors;
  std::vector<Endpoint> audit_mirrors;
  // Its own and the whole hub's, as SCHEMA.TABLE or SCHEMA.TABLE.COLUMN. A part may have asterisks.
  std::vector<std::string> may_lack;
};

struct HubFamily {
  std::string schema;
  std::string name;
  std::vector<std::string> patterns;  // Each is SCHEMA.TABLE. A part may have asterisks.
};

struct SqlFile {
  Path path;
  std::string text;

  bool operator==(const SqlFile&) const = default;
};

struct HubConfig {
  static constexpr size_t kMaxHistorians = 1000;

  // These change only at a start.
  Path data_dir;
  std::optional<Endpoint> status_listen;
  Endpoint listen;
  Path bin_dir;  // Empty: the newest version in the usual places.
  std::string database;
  std::string locale;  // Empty: the plants'.
  uint64_t max_connections = 0;
  uint64_t shared_buffers_mb = 0;
  uint64_t reader_memory_mb = 0;  // 0: the default.

  // A reload changes these.
  std::string name;
  TlsFiles tls;
  std::vector<HubHistorian> historians;
  std::vector<std::string> retired_historians;
  std::vector<HubFamily> families;
  People people;
  Path sql_dir;  // May be empty.
  std::vector<SqlFile> sql_files;
  std::string timezone;  // Empty: the plants'.
  uint64_t max_pull_mb = 0;
  std::string log_readers;
  std::map<std::string, std::string> settings;  // PostgreSQL's.

  std::string text;  // Of its file.

  // Of every historian, audit mirrors included.
  std::vector<Endpoint> AllMirrors() const;
};

bool IsHubFile(const TomlFile& file);
Result<HubConfig> LoadHubConfig(const Path& path);
// Reads none of the files that it names. That is enough to shut people out.
Result<HubConfig> LoadHubSettings(const Path& path);
// The people of a file that a reload has refused. If the file has a mistake, they are those of `running`,
// less whom it removes. Fails if a slip may be why it lacks somebody.
Result<People> PeopleOfRefusedFile(const HubConfig& running, const Path& path);

// Fails if `next` differs from `running` in what changes only at a start.
Result<> CheckReloadable(const HubConfig& running, const HubConfig& next);

}  // namespace pgdiode
