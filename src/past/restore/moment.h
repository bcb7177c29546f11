#pragma once

#include "past/restore/past_server.h"

namespace pgdiode {

struct PinnedMoment {
  RestorePlan plan;
  std::unique_ptr<RestoreSource> source;
  std::unique_ptr<Vault> vault;
  std::set<SnapshotId> failed;  // Replay has failed from these.

  // As PastServer::Restore() and WritePlainDirectory(). If replay fails, they change `plan` and `source` to
  // the snapshot before, and try again.
  Result<std::unique_ptr<PastServer>> Serve(const PastServer::Options& options,
                                            const OnRestoreProgress& progress, const std::stop_token& stop);
  Result<> Write(const Path& out, const PastServer::Options& options, const OnRestoreProgress& progress,
                 const std::stop_token& stop);
};

// Finds `target` in a vault. A refusal is a failure. It waits a few seconds for a moment that is still on its
// way there. With no target, each moment that has one meaning is equally likely.
Result<PinnedMoment> PinMoment(const Path& directory, const VaultKeys& keys,
                               const std::optional<RestoreTarget>& target, Trust trust,
                               const PastServer::Options& options, const OnRestoreProgress& progress,
                               const std::stop_token& stop);

}  // namespace pgdiode
