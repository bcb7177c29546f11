// What any user of a machine can see of a server on it, with no right in the database.
#pragma once

#include "base/disk.h"
#include "primary/connection.h"

namespace pgdiode {

// All is empty for a server on another machine.
struct LocalServer {
  std::vector<std::string> command;  // The postmaster's. Empty too if other users' processes are hidden.
  Path dictionaries;
  Path zones;
  bool same_files = false;  // The server is known to see these paths as this process does.
};

Result<LocalServer> FindLocalServer(Connection& sql);

}  // namespace pgdiode
