#pragma once

#include "pagestore/directory_guard.h"
#include "standby/access/past_instance.h"
#include "standby/feed/wal_tap.h"
#include "standby/process/replay_delay.h"
#include "standby/standby.h"
#include "standby/storage/image_keeper.h"

namespace pgdiode {

// Runs the DirectoryGuard of one data directory around each start of its standby, and says what it finds.
class FileVerifier {
 public:
  // `on_damage` may be called from any thread. A server of the past has no DirectoryGuard: each start gets
  // new files from the vault, which checks them itself.
  FileVerifier(const DirectoryGuard::Options& options, WalFeed& feed, std::function<void()> on_damage,
               const std::optional<PastInstance>& past = {});

  // The standby must get its WAL from here.
  WalFeed& feed() { return feed_; }

  // For the supervisor's thread. The standby may start only if Clear() succeeds. Guard() follows its start,
  // and Release() its end.
  Result<> Clear(const std::stop_token& stop);
  int page_map();                                               // As in DirectoryGuard.
  void Guard(std::optional<uint64_t> disk_reserve_bytes = {});  // As in StandbyConfig.
  void Release();

  // The rest are for any thread.
  // Until it is consistent, a bad page that it meets may only be torn.
  void NoteStatus(const StandbyStatus& status);
  void JudgeFailure();  // As in DirectoryGuard.
  // The standby keeps dying with these words. That counts as damage if only its files can explain them.
  void NoteRepeatedFailure(const std::string& complaint);
  Result<ByteSource> Export(const std::stop_token& stop);
  Result<std::optional<Bytes>> ReadChecked(const std::string& path, uint32_t first_page, Lsn redo,
                                           const std::stop_token& stop);
  void Condemn(const std::string& what);
  // These two are as in Standby.
  WithheldPages withheld() const;
  void Withhold(const WithheldPages& seen, const WithheldPages& pages);
  // Withholds the copies that the file-copy record at this position makes of withheld pages. Ask again until
  // it returns true, and only then let the standby have the record.
  bool WithholdCopy(Lsn record);

  bool damaged() const;
  DirectoryGuard::Databases databases() const;  // As in DirectoryGuard::Summary.
  Lsn ImagesFrom(Lsn until) const;              // As in Standby.
  std::optional<Lsn> verified_from() const;     // As in AdmissionPolicy::Server.
  // Why the standby must be stopped, so that Clear() can run again. `caught_up` is the AdmissionPolicy's.
  std::optional<RestartCause> restart_cause(bool caught_up) const;
  // Fills in the fields that are about its files.
  void Describe(StandbyStatus& status) const;

 private:
  struct Shared {
    DirectoryGuard::Summary summary;
    std::string checking;
    std::optional<Error> damage;
    std::optional<Error> trouble;  // Why the checks cannot go on.
    std::set<PageAlarm> alarms;
    std::optional<WithheldPages> withheld;  // What the guard is to have, once that has been changed.
    bool cleared = false;
    bool has_worked = false;  // Since this start.
    bool consistent = false;
    Lsn replayed = 0;
    ReplayDelay delay;
    bool condemned = false;
  };

  void Run(const std::stop_token& stop);
  Result<Instant> Work(DirectoryGuard& guard, const std::stop_token& stop);
  bool IsIdle(Lsn given) const;
  void CollectAlarms(DirectoryGuard& guard);
  void LogWarnings(std::vector<std::string>& logged) const;
  // Calls `use(guard)`, which returns a Result, or fails if the files are not checked.
  template <typename Use>
  auto IfChecked(Use use);
  void NoteDamage(const std::string& what);

  const Path pgdata_;
  const Duration scrub_within_;
  const std::function<Result<int>()> lay_out_past_;
  int overlay_ = -1;  // What that last returned.
  WalTap tap_;
  WalFeed& feed_;
  const std::function<void()> on_damage_;
  Guarded<std::unique_ptr<DirectoryGuard>> guard_;  // Held while the disk works.
  mutable Guarded<Shared> shared_;
  std::optional<ImageKeeper> images_;  // From Guard() until Release().
  std::jthread thread_;
};

}  // namespace pgdiode
