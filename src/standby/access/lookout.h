#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/thread.h"
#include "standby/access/role_updates.h"
#include "standby/feed/wal_feed.h"
#include "standby/feed/wal_filter.h"

namespace pgdiode {

// How much a standby has replayed of the history that some Revocations are from. Only those can make one, so
// a standby's position is never compared with that of another history.
class ReplayedPart {
 public:
  bool Includes(Lsn position) const { return position <= end_; }

 private:
  friend struct Revocations;
  explicit ReplayedPart(Lsn end) : end_(end) {}

  Lsn end_;
};

// What is known of the log that has yet to be replayed. Each entry goes once replay has reached its position.
struct Revocations {
  ReplayedPart Replayed(Lsn standbys) const { return ReplayedPart(of_other_history ? 0 : standbys); }

  bool of_other_history = false;  // The plant has left the standby's, so replay reaches no entry.
  RightsReport rights;            // The sender's latest word on each.
  // As in CatalogChange, with the end of the last such commit. The sender cannot see a password change.
  std::map<uint32_t, Lsn> roles;
  UpdatesByCommit role_updates;         // They can show that such a commit took nothing away.
  std::map<uint32_t, Lsn> memberships;  // Those changed since the last report.
  // Tables that are dropped, or new, by database and HashOid(). A copy of a database has the same OIDs.
  std::map<std::pair<uint32_t, uint32_t>, Lsn> dropped;
  // The roles whose kRoleVersion counts, since the WAL that would tell what has changed has not been read.
  // kPublic is among them only at a gap.
  std::set<Oid> unverified;
  bool unreported = false;  // The catalogs have changed, and the report of it is overdue.
  bool looked = false;      // All that was to be had when the standby started has been read.
  bool hole = false;        // Some WAL has been missing for a while, with more beyond it.
};

// Reads on in the plant's WAL while replay stands still, so that no revocation has to wait for it, and once
// at the start, so that none is forgotten. What it cannot have stays owed, and is read when it comes.
// While replay lags for any reason, it also takes the sender's express reports.
class Lookout {
 public:
  // `replayable` is what the standby is fed from. `open` may be empty, and then nothing is ever found.
  // In an `other` history it reads all the time, and forgets nothing.
  Lookout(const WalLayout& layout, int major_version, WalFeed& replayable, OpenWalAhead open,
          const std::optional<OtherHistory>& other = {});

  // Call often. Returns a new object for every change.
  std::shared_ptr<const Revocations> Tend(Lsn replayed);

 private:
  struct Shared {
    std::optional<Lsn> look_from;  // Unset while replay keeps up.
    Lsn replayed = 0;
    Lsn position = 0;  // The furthest read.
    Lsn unbroken = 0;  // All WAL from `replayed` up to here has been read.
    bool at_gap = false;
    std::map<Oid, Instant> versions;  // When the kRoleVersion of each role was last found changed.
    Lsn reported = 0;                 // The end of the latest whole report.
    Revocations found;
    bool changed = false;
    std::shared_ptr<const Revocations> unsaved;
    std::map<Lsn, Instant> awaited;  // Commits that no report covers yet, and when each was found.
    // Those that alter roles, while replay may yet get there and tell whether that is harmless.
    std::map<Lsn, std::pair<Instant, std::set<uint32_t>>> alterations;

    // In another history: where the reading began, and each role's kRoleVersion as of then.
    std::optional<Lsn> origin;
    RightsReport first_versions;

    void JudgeVersions(Instant now);
    Revocations Publish() const;
    void NoteFirstVersion(const Securable& securable, const Holders& holders);
  };

  // Of the WAL that the standby can replay, in the history that is read.
  Lsn OwnEnd();
  void Run(const OpenWalAhead& open, const std::stop_token& stop);
  // Returns false if some of `held` could not be had.
  bool Read(WalAhead& wal, const Intervals& held, Lsn from, const std::stop_token& stop);
  // Returns whether anything is still known from beyond the mirror's own WAL.
  bool ForgetAbandoned(WalAhead& wal);
  void NoteUnbroken();
  void Save(WalAhead& wal);
  void BeginAt(Lsn lsn);
  void TakeReports(WalAhead& wal);
  void Note(RightsReport report);
  void Scan(const WalFeed::Chunk& chunk);
  void Note(const WalRecord& record, ByteView whole);
  void Note(const CatalogCommit& commit);

  const WalLayout layout_;
  const int major_version_;
  WalFeed& replayable_;
  const std::optional<OtherHistory> other_;
  Guarded<Shared> shared_;
  Signal begun_;

  // For Tend() alone.
  Lsn replayed_ = 0;
  bool behind_ = false;
  Instant moved_at_ = Now();
  Lsn goal_ = 0;  // Replay has caught up if it gets here by `goal_due_`.
  Instant goal_due_;
  std::shared_ptr<const Revocations> published_ = std::make_shared<Revocations>();

  // For thread_ alone.
  Intervals read_;    // Or replayed.
  Lsn next_ = 0;      // After the last chunk. The filter may wait for a later page.
  Lsn furthest_ = 0;  // Of all that is known, since `furthest_at_`.
  Instant furthest_at_;
  std::optional<WalFilter> filter_;
  std::map<Lsn, SharedRowUpdate> updates_;  // Since the last commit that altered roles.
  std::jthread thread_;
};

}  // namespace pgdiode
