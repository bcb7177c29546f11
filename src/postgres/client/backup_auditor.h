#pragma once

#include "postgres/client/backup_omissions.h"
#include "postgres/client/connection.h"
#include "postgres/client/tar.h"

namespace pgdiode {

// Fails a backup, naming the file, if the server leaves out anything that a database needs. It asks the
// server's catalogs about a file that looks needed, and without their answer the file counts as needed.
class BackupAuditor {
 public:
  // Opens an SQL session on the same server: in the given database, or in any if that is empty.
  using Connect = std::function<Result<Connection>(const std::string& database)>;

  // Make this before the command is sent.
  BackupAuditor(Connection& replication, Connect connect);

  // The server has just been through all its files for their size, and warned of each that it will skip.
  Result<> Begin(std::vector<BackupTablespace> tablespaces);
  // Tablespaces are sent first, so the copy's end is still to come.
  Result<> CheckTablespace(const std::string& path, const std::optional<TarEntry>& first);
  Result<> CheckEntry(const TarEntry& entry);
  Result<> CheckWarnings(const Omissions::IsStray& is_stray = {});

 private:
  const Connect connect_;
  const std::shared_ptr<std::vector<std::string>> warnings_ = std::make_shared<std::vector<std::string>>();
  Omissions omissions_{{}};
};

}  // namespace pgdiode
