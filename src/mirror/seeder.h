#pragma once

#include <map>

#include "link/plants/health.h"
#include "mirror/follower.h"
#include "mirror/machine.h"
#include "pgformat/first_snapshot.h"

namespace pgdiode {

// An Error::code: the sibling cannot send its database in pieces.
inline constexpr const char* kOldSibling = "old sibling";

// Makes `directory` a database, once its pgdata is whole.
Result<> FinishDatabase(Disk& disk, const Path& directory, const Branch& branch);

// Builds a database in a directory, from the first source in SeedOrder() that works. All but progress() is
// for one thread at a time.
class Seeder {
 public:
  explicit Seeder(const MirrorContext& context)
      : context_(context),
        workshop_(context.machine.disk(), context.settings.data_dir),
        sibling_workshop_(context.machine.disk(), context.settings.data_dir, Workshop::kForSibling),
        started_(context.machine.now()) {}

  // Begins to build, unless it is building. With `must_lead_on`, it passes over a copy whose WAL does not
  // reach the present. It takes no source that the disk cannot hold beside the database in `beside`.
  void Build(const Path& directory, bool must_lead_on, const std::optional<Path>& beside = {});
  // The database in service, for as long as it could be patched instead.
  void SetPatient(std::optional<Patient> patient);
  // Call often. Returns whether it is building, and so has a directory that is not yet a database.
  bool Step();
  // It is to build, but has no source or no room.
  bool waiting() const { return directory_ && !attempt_; }
  // The first WAL that the new database may need, unless that comes with it from a sibling.
  std::optional<Lsn> wal_from() const {
    return !directory_ ? std::nullopt : attempt_ ? attempt_->wal_from : 0;
  }
  // Throws away what it has built.
  void Cancel();

  // Whether it holds a patch that fits the patient, and the WAL that lets readers in again.
  bool PatchIsReady() const { return patient_ && attempt_ && attempt_->patch_is_ready; }
  // Then call this, once the standby has stopped. It calls `before` and takes the files, unless they turn out
  // not to fit. Either way the build is over, and the next one finishes the patch.
  Result<> TakePatient(bool in_service, const std::function<Result<>()>& before);

  // While it finishes the patch of a database that was `in_service`, the branch that this will have.
  const std::optional<Branch>& successor() const { return successor_; }
  // Fails when a new database is about to take the room that the one in service needs.
  Result<> CheckRoomLeft() const;

  // The last source gave a database that came to a dead end, so it is passed over.
  void RejectLast(const Health& dead_end);
  // It gave one that opened, so it is not to blame for what happens later.
  void AcceptLast() { last_source_ = last_damage_ = ""; }

  struct Progress {
    std::string doing;
    uint64_t bytes = 0;
    uint64_t estimated_bytes = 0;  // Or 0 if unknown.
  };
  Progress progress() const { return progress_.Get(); }

 private:
  struct Attempt {
    std::unique_ptr<CopyFetcher> fetcher;   // Unless it is from a sibling.
    std::unique_ptr<Follower> wal;          // Of a patch that has been checked.
    std::optional<FirstSnapshot> snapshot;  // In that WAL.
    std::unique_ptr<Activity> pulls;
    std::unique_ptr<Transfer> transfer;
    PatchCheck* check = nullptr;  // The same, for a patch.
    bool patch_is_ready = false;
    bool finishing = false;   // What is in the workshop.
    uint64_t kept_bytes = 0;  // From earlier attempts.
    uint64_t bytes = 0;
    std::optional<Transfer::Stage> stage;
    Instant began_at;
    Instant advanced_at;
    Instant logged_at;
    std::optional<Lsn> wal_from;
    Instant compare_at;  // With the other sources.
  };

  void TryNext();
  std::string NameOf(const SeedSource& source) const;
  void PreferBegunSibling(std::vector<SeedSource>& order) const;
  Outlook OutlookWith(const std::vector<RunSummary>& passes) const;
  std::vector<SeedSource> OrderOf(const Outlook& outlook) const;
  Result<> CheckRoom(const SeedSource& source, const Outlook& outlook, const Workshop::Notes& notes) const;
  Result<> Start(const SeedSource& source, const std::vector<RunSummary>& passes);
  Result<bool> ReadyPatch();
  void Stop();
  void NoteProgress();
  bool IsOvertaken(const CopyFetcher& fetcher);
  std::optional<Result<>> Watch();
  void Conclude(const Result<>& outcome);

  const MirrorContext context_;
  const Workshop workshop_;
  const Workshop sibling_workshop_;
  const Instant started_;
  std::optional<Path> directory_;
  std::optional<uint64_t> beside_bytes_;
  std::optional<Patient> patient_;
  Instant patient_moved_at_;
  std::optional<Branch> successor_;
  bool must_lead_on_ = false;
  std::vector<SeedSource> tried_;  // In this round.
  std::optional<Attempt> attempt_;
  Instant sibling_awaited_until_;  // No other source is tried until then, so that its copy can go on.
  std::string last_source_;
  SeedSource::Kind last_kind_{};
  std::string last_damage_;
  int repeats_ = 0;  // Of that damage, with no database opening in between.
  std::map<std::string, Instant> shunned_until_;
  std::set<std::string> once_damaged_;
  std::set<RunId> ready_copies_;  // That it has had to choose from.
  Guarded<Progress> progress_;
};

}  // namespace pgdiode
