#pragma once

#include "postgres/backup_omissions.h"
#include "postgres/connection.h"

namespace pgdiode {

// Asks a server's catalogs whether a file in its data directory is of no use to it.
class StrayFiles {
 public:
  StrayFiles(std::string conninfo, ConnectOptions options, std::stop_token stop)
      : conninfo_(std::move(conninfo)), options_(std::move(options)), stop_(std::move(stop)) {}

  // False without proof, as when we may not enter the file's database.
  bool IsStray(const FileOwner& owner);

 private:
  Result<bool> Ask(const FileOwner& owner);

  const std::string conninfo_;
  const ConnectOptions options_;
  const std::stop_token stop_;
};

}  // namespace pgdiode
