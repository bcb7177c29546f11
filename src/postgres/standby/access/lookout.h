#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/thread.h"
#include "postgres/standby/feed/wal_feed.h"
#include "postgres/standby/feed/wal_filter.h"

namespace pgdiode {

// What commits that have yet to be replayed may take away. Each is kept with the end of the last such commit.
struct Revocations {
  std::map<uint32_t, Lsn> roles;  // As in CatalogChange.
  std::map<uint32_t, Lsn> memberships;
  std::map<SharedRow, Lsn> rows;  // Deleted by a change of privileges. Those of pg_shdepend were grants.
};

// Reads on in the plant's WAL while replay stands still, so that no revocation has to wait for it.
class Lookout {
 public:
  // `replayable` is what the standby is fed from. `open` may be empty, and then nothing is ever found.
  Lookout(const WalLayout& layout, int major_version, WalFeed& replayable, OpenWalAhead open);

  // Call often. Returns a new object for every change.
  std::shared_ptr<const Revocations> Tend(Lsn replayed);

 private:
  struct Shared {
    std::optional<Lsn> look_from;  // Unset while replay keeps up.
    Lsn position = 0;
    Revocations found;
    bool changed = false;
  };

  void Run(const OpenWalAhead& open, const std::stop_token& stop);
  void BeginAt(Lsn segment);
  void Scan(const WalFeed::Chunk& chunk);
  void Note(const CatalogCommit& commit);

  const WalLayout layout_;
  const int major_version_;
  WalFeed& replayable_;
  Guarded<Shared> shared_;

  // For Tend() alone.
  Lsn replayed_ = 0;
  Instant moved_at_ = Now();
  Lsn goal_ = 0;  // Replay has caught up if it gets here by `goal_due_`.
  Instant goal_due_;
  std::shared_ptr<const Revocations> published_ = std::make_shared<Revocations>();

  // For thread_ alone.
  std::optional<WalFilter> filter_;
  std::map<uint32_t, std::vector<SharedRow>> deleted_;  // By transactions that have not committed.
  std::jthread thread_;
};

}  // namespace pgdiode
