// Filling a simulated mirror's directory. What stands for the database's files goes into `database`.
#pragma once

#include "mirror/lifecycle.h"
#include "tests/sim/model_standby.h"

namespace pgdiode::sim {

struct BuildingSite {
  World& world;
  Process& process;
  Disk& disk;
  Path directory;
  Database& database;
};

// This is where a base copy is checked against what the plant made.
std::unique_ptr<Transfer> UnpackCopy(const BuildingSite& site, CopyFetcher& fetcher);
// The same for a copy in pieces, in two steps. The model keeps those on the disk.
std::unique_ptr<Transfer> Assemble(const BuildingSite& site, const Workshop& workshop, CopyFetcher& fetcher);
std::unique_ptr<Transfer> FinishAssembly(const BuildingSite& site, const Workshop& workshop);
// `lend` is called for each piece. This is where the passes of a sibling's copy must add up to its files.
std::unique_ptr<Transfer> CopySibling(const BuildingSite& site, const Workshop& workshop,
                                      const std::string& sibling,
                                      std::function<Result<Replica::Loan>()> lend);
// This is where a sibling's page must be of this mirror's history, and no older than its restartpoint.
std::unique_ptr<Transfer> RepairFromSibling(const BuildingSite& site, Replica& replica,
                                            std::function<Result<Replica::Loan>()> lend);

}  // namespace pgdiode::sim
