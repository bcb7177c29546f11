// Moving a database's files: from the plant's base copy, and between siblings.
#pragma once

#include "link/channel/channel.h"
#include "mirror/proof/prover.h"
#include "mirror/replica.h"
#include "ops/node/config.h"

namespace pgdiode {

// Each runs on a thread of its own, and makes `directory` a database.
std::unique_ptr<Transfer> StartUnpackingCopy(CopyFetcher& fetcher, const Path& directory);
std::unique_ptr<Transfer> StartCopyingSibling(const MirrorConfig& config, const MirrorContext& context,
                                              const Endpoint& sibling, const Workshop& workshop,
                                              const Path& directory, EarlyDigestsSlot& early);

// Sends a SeedRequest, and waits for consent. Then send an empty message for a whole copy, or PagesRequests.
Result<> BorrowDatabase(Channel& channel);

// Answers a SeedRequest. A whole copy ends only once `prover` has vouched for its pages.
Result<> SeedSibling(const SeedRequest& seed, Lifecycle& lifecycle, Prover& prover, Channel& channel,
                     const std::stop_token& stop);

}  // namespace pgdiode
