#pragma once

#include "mirror/lending/archive_feed.h"
#include "mirror/replica.h"
#include "mirror/sender_runs.h"
#include "past/keeper/receivers_copy.h"
#include "past/vault/wal_writer.h"

namespace pgdiode {

// Copies the WAL of one of a mirror's databases into its vault. It goes on in the vault's last period if the
// database is proven to continue that. Otherwise it finishes that period from the receivers, and does the
// same for each later history that they hold, until one is the database's. While the database is halted at a
// fork, it goes on with the plant's new history from the receivers. For one thread.
class VaultRecorder {
 public:
  VaultRecorder(const MirrorConfig& config, vault::Store store, const VaultInbox& inbox, Replica& replica,
                const std::stop_token& stop);

  // Works for about a second at most, and makes that durable. Returns whether it has caught up.
  Result<bool> Step(const Outlook& outlook, const vault::KeeperTime& now);
  Result<> Close(const vault::KeeperTime& now) { return writer_ ? Written(writer_->Close(now)) : Result<>(); }

  // Null until the period is known to be of this database's history, or of one that has followed it.
  const vault::WalWriter* writer() const { return attached_ || ahead_ ? writer_.get() : nullptr; }
  // Whether that period may have snapshots of this database.
  bool is_of_database() const;
  // Whether the receivers hold WAL of the plant's present run that the vault has yet to reach.
  bool IsBehind(const Outlook& outlook) const;

 private:
  // As WalWriter::Resume().
  Result<std::unique_ptr<vault::WalWriter>> Resume(const vault::Period& period);
  // Nothing until that can be told.
  Result<std::optional<bool>> ContinuesPeriod(const Outlook& outlook);
  // Returns whether there may be more to do at once.
  Result<bool> Attach(const Outlook& outlook, const vault::KeeperTime& now);
  // Whether the vault has gone on beyond this database, or must do so.
  Result<bool> IsDoneWithDatabase();
  // As Attach(), but with no WAL or period that only the database could give.
  Result<bool> FollowPlant(const Outlook& outlook, const vault::KeeperTime& now);
  // Adds what the receivers hold of a run that continues the period. False if that is nothing.
  Result<bool> Extend(const Outlook& outlook, RunId run, const vault::KeeperTime& now);
  Result<bool> ExtendByAnyRun(const Outlook& outlook, const vault::KeeperTime& now);

  struct Beginning {
    vault::WalContext context;
    Lsn start = 0;
    Frame first;
    bool of_the_branch = false;  // The database gave that frame, and is to give the next ones.
    RunId copy = 0;
    bool is_patch = false;
  };
  Result<std::optional<Beginning>> FindBeginning(const Outlook& outlook, Lsn after);
  Result<std::optional<Beginning>> FindCopy(const Outlook& outlook, Lsn after, Lsn standby_start);
  Result<std::optional<Beginning>> BeginningAt(const HeldCopy& copy, const Outlook& outlook, Lsn after,
                                               Lsn standby_start);
  // Whether its history may have left the last period before it begins, in WAL that is held or may yet come.
  bool MayLackFork(const Beginning& beginning, const Outlook& outlook);
  Result<> BeginPeriod(const std::optional<Beginning>& beginning, const Outlook& outlook,
                       const vault::KeeperTime& now, std::string_view why);
  Result<bool> Copy(const Outlook& outlook, const vault::KeeperTime& now);
  void NoteQuiet(const Outlook& outlook, const vault::KeeperTime& now);
  Result<> CheckForGap(const Outlook& outlook);
  // Whether no receiver that is silent can have more of the period.
  bool HasAllThatIsHeld(const Outlook& outlook) const;
  // Whether the sender may yet give the receivers more of the database's WAL that follows the period.
  bool IsOnItsWay(const Outlook& outlook) const;
  // The same for the WAL of the plant's present history, which a period that began at `until` would give up.
  bool AwaitsRepair(const Outlook& outlook, Lsn until) const;
  // Whether the sender has long been silent about its primary, so that nothing says what repair may bring.
  bool IsCutOff() const;
  // For WAL that could not be fetched: whether to stop waiting for it.
  bool GivesUp(const Outlook& outlook);
  // If `outcome` is a failure to write, it forgets all that it knew of the vault's files.
  Result<> Written(Result<> outcome);

  const MirrorConfig& config_;
  const vault::Store store_;
  Replica& replica_;
  const std::stop_token stop_;
  ArchiveFeed feed_;
  HeldFrames held_;
  std::unique_ptr<vault::WalWriter> writer_;
  bool attached_ = false;
  bool ahead_ = false;            // The last step was FollowPlant().
  Lsn stored_tip_ = 0;            // A period was found to hold the database's WAL up to here.
  std::map<RunId, Lsn> refuted_;  // These runs do not continue the period from there.
  std::optional<Instant> missing_since_;
  std::optional<Instant> unreadable_since_;  // The end of the last period.
  std::set<RunId> placed_;                   // Copies that have a period, and so begin no other.
  SenderRuns sender_runs_;
  Instant heard_at_ = Now();
  std::optional<Beacon> beacon_;  // Whose WAL has not all been copied yet.
};

}  // namespace pgdiode
