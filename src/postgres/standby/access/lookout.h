#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/thread.h"
#include "postgres/standby/feed/wal_feed.h"
#include "postgres/standby/feed/wal_filter.h"

namespace pgdiode {

// What is known of the log that has yet to be replayed. Each entry goes once replay has reached its position.
struct Revocations {
  RightsReport rights;  // The sender's latest word on each.
  // As in CatalogChange, with the end of the last such commit. The sender cannot see a password change.
  std::map<uint32_t, Lsn> roles;
  std::map<uint32_t, Lsn> memberships;  // Those changed since the last report.
  bool unreported = false;              // The catalogs have changed, and the report of it is overdue.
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
    std::map<Lsn, Instant> awaited;  // Commits that no report covers yet, and when each was found.
  };

  void Run(const OpenWalAhead& open, const std::stop_token& stop);
  void BeginAt(Lsn segment);
  void Note(RightsReport report);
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
  std::jthread thread_;
};

}  // namespace pgdiode
