// The process in which a mirror runs a server of the past for hubs. past/moments/pool.h is the mirror's side.
#pragma once

#include "ops/audit/logbook.h"
#include "past/moments/config.h"
#include "past/restore/past_server.h"

namespace pgdiode {

struct RestoreSetup {
  Path vault_directory;
  VaultKeys keys;
  PastServer::Options server;        // With no port.
  std::shared_ptr<Logbook> logbook;  // The mirror's, unless its data directory is not on this machine.
  moments::Config moments;
};

// Takes its order from standard input, and reports there, also if there is no `setup`. The mirror kills the
// process once that has failed or is idle.
[[noreturn]] void RunSharedServer(const std::function<Result<RestoreSetup>()>& setup);

}  // namespace pgdiode
