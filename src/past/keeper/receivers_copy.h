// Reads what the plant has signed from the receivers, or from the vault's inbox.
#pragma once

#include <deque>

#include "link/channel/client.h"
#include "mirror/branch.h"
#include "mirror/sources.h"
#include "ops/node/config.h"
#include "past/keeper/vault_inbox.h"
#include "past/vault/signed_copy.h"

namespace pgdiode {

// For one thread.
class HeldFrames {
 public:
  HeldFrames(const MirrorConfig& config, const VaultInbox& inbox, const std::stop_token& stop);

  // The first holds that position, each of the others begins where the last ended, and all are the plant's.
  Result<std::vector<Frame>> Fetch(RunId run, uint64_t position, uint64_t until = UINT64_MAX);
  // From now on an import of disks waits for these fetches, as it does for a mirror that builds from them.
  void HoldUpImports(const std::string& mirror) { builder_ = mirror; }

 private:
  const VaultInbox& inbox_;
  const Verifier verifier_;
  std::string builder_;
  std::deque<ReceiverClient> receivers_;  // The last that helped comes first.
};

// A base copy or a patch, of which all passes are held.
struct HeldCopy {
  RunId run = 0;
  RunFacts facts;
  std::vector<vault::SignedCopyWriter::Pass> passes;

  // Whether the run is a copy in pieces, and is vouched for.
  static bool SuitsVault(const RunSummary& run, const Outlook& outlook);
  // The oldest comes first.
  static std::vector<HeldCopy> All(const Outlook& outlook);

  // The branch of a database that is built from it. Its one leg is the run that makes the copy consistent.
  Result<Branch> ReadBranch(HeldFrames& frames) const;
  Result<vault::NewSnapshot> Store(HeldFrames& frames, const vault::Period& period,
                                   const vault::SnapshotWriter::Options& options) const;
};

// The periods that have that WAL, of the run's history.
Result<std::vector<vault::Period>> FindPeriodsWith(RunId run, const Interval& range,
                                                   const vault::Store& store);
// The periods that have the WAL which makes a copy consistent. `copy` is from ReadBranch().
Result<std::vector<vault::Period>> FindPeriodsOf(const Branch& copy, const vault::Store& store);

}  // namespace pgdiode
