#pragma once

#include "primary/backup/backup_omissions.h"
#include "primary/backup/tar.h"
#include "primary/connection.h"

namespace pgdiode {

// Fails a backup, naming the file, if the server leaves out anything that a database needs. It asks the
// server's catalogs about a file that looks needed, and without their answer the file counts as needed.
class BackupAuditor {
 public:
  // How to open SQL sessions on the same server.
  struct Server {
    std::string conninfo;
    ConnectOptions options;
    std::stop_token stop;

    Result<Connection> Connect() const;
  };

  // Make this before the command is sent.
  BackupAuditor(Connection& replication, Server server);

  // The server has just been through all its files for their size, and warned of each that it will skip.
  Result<> Begin(std::vector<BackupTablespace> tablespaces);
  // Tablespaces are sent first, so the copy's end is still to come.
  Result<> CheckTablespace(const std::string& path, const std::optional<TarEntry>& first);
  Result<> CheckEntry(const TarEntry& entry);
  Result<> CheckWarnings(const Omissions::IsStray& is_stray = {});

 private:
  const Server server_;
  const std::shared_ptr<std::vector<std::string>> warnings_ = std::make_shared<std::vector<std::string>>();
  Omissions omissions_{{}};
};

}  // namespace pgdiode
