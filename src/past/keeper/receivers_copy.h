// Reads the plant's newest base copy from the receivers or the inbox, as the frames that the plant signed.
#pragma once

#include <deque>

#include "link/channel/client.h"
#include "mirror/sources.h"
#include "ops/node/config.h"
#include "past/keeper/vault_inbox.h"
#include "past/vault/signed_copy.h"

namespace pgdiode {

// For one thread.
class ReceiversCopy {
 public:
  // Whether the run is a copy that is no patch, and is vouched for.
  static bool SuitsVault(const RunSummary& run, const Outlook& outlook);
  // Null unless the receivers hold all of a copy of that cluster which is no patch.
  static const RunSummary* Newest(const Outlook& outlook, uint64_t system_id);

  ReceiversCopy(const MirrorConfig& config, const VaultInbox& inbox, const Outlook& outlook, RunSummary copy,
                const std::stop_token& stop);

  struct Facts {
    Lsn start = 0;
    Lsn consistent_at = 0;
    RunId log_run = 0;  // Whose WAL makes it consistent.
    std::string inventory;
  };
  // From its first and last frames.
  Result<Facts> ReadFacts();
  Result<vault::NewSnapshot> Store(const vault::Period& period,
                                   const vault::SnapshotWriter::Options& options);
  // The first holds that position, and is the plant's.
  Result<std::vector<Frame>> Fetch(RunId run, uint64_t position, uint64_t until);

 private:
  const VaultInbox& inbox_;
  const Verifier verifier_;
  const RunSummary copy_;
  std::vector<vault::SignedCopyWriter::Pass> passes_;
  std::deque<ReceiverClient> receivers_;  // The last that helped comes first.
};

}  // namespace pgdiode
