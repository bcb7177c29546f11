#pragma once

#include "base/disk.h"
#include "past/plant/signed_chain.h"

namespace pgdiode {

inline constexpr const char* kRecoveryLog =
    "recovery.log";  // In the data directory, while PostgreSQL recovers.

struct NewPrimary {
  Path pgdata;   // New or empty.
  Path bin_dir;  // Empty for the usual places.
  std::string slot;
};

// Makes a stopped primary from the frames that `next` gives, which a SignedChain must accept. Its WAL goes on
// from their last byte, even inside a record, so mirrors can follow it. After a failure, `pgdata` is empty.
Result<SignedChain> BuildPrimary(const NewPrimary& primary, const Verifier& verifier,
                                 const std::function<Result<std::optional<Frame>>()>& next);

}  // namespace pgdiode
