#pragma once

#include "pagestore/flat_manifest.h"
#include "pagestore/page_map.h"
#include "pagestore/quarantine.h"
#include "pagestore/scrubber.h"
#include "pagestore/start_plan.h"
#include "pagestore/waypoint.h"

namespace pgdiode {

// One rule for a standby's files: one that has changed other than by our own standby is held against the
// manifest before it is served, and a scrub does the same for all the rest. A base copy's files were read at
// different times, so from the start of its replay until it is consistent, nothing is compared.
// Each start gets a PageLedger, against which the standby holds every page as it reads it. This class carries
// out the StartPlan, and acts on what the checks find.
//
// Damage fails a call with kDamaged, and every later Clear() too, in this process or another. For one thread
// at a time.
class DirectoryGuard {
 public:
  struct Options {
    Path pgdata;
    WalLayout layout;
    int version = 0;  // Of the standby's programs, as in server_version_num.
    Duration scrub_within;
    Peers* peers = nullptr;
    Lsn waypoint_distance = 0;  // As in WaypointBoard.
  };
  struct Databases {
    Lsn as_of = 0;
    std::map<std::string, Lsn, std::less<>> made_at;  // As in Manifest::DatabasesMade().
  };
  struct Summary {
    Lsn open_from = 0;         // Nobody may read until replay has got this far.
    Lsn wal_needed_from = 0;   // By the next start.
    bool unproven = false;     // As in Manifest::Head.
    bool flags_pages = false;  // Each of its vacuumed pages is as release 0.5.1 would have left it.
    std::optional<WallTime> scrubbed_at;
    std::vector<std::string> rotten;      // Where pages are bad on the plant too.
    std::vector<std::string> wrong_maps;  // Visibility maps with bits that a start has yet to clear.
    std::string mistake;                  // A finding that a rebuild brought back, here or on a sibling.
    bool checks_reads =
        false;  // The shared page map knows all that this start found. Nobody may read before.
    // Why the standby must be stopped and cleared again, once it is consistent.
    std::optional<RestartCause> restart_for;
    bool restart_when_current = false;  // Not before it has replayed as far as it would have to for opening.
    Databases databases;
    Lsn traced_to = 0;                             // The manifest's position.
    Lsn images_from = 0;                           // As in Manifest.
    WithheldPages withheld;                        // As they are saved.
    std::map<Lsn, effect::Directory> file_copies;  // As in Manifest.
    bool check_deferred = false;                   // The standby has started before its files were checked.
    bool awaits_tags = false;                      // Replay's reads are not verified yet.
    bool scrub_late = false;                       // As in ScrubPlan.
    std::vector<std::string> forbidden;            // Files that this user may not read.
    std::string no_waypoint;                       // As WhyNoWaypoint() says.
  };
  using OnProgress = std::function<void(std::string)>;

  // `wal` must outlive this.
  DirectoryGuard(Options options, WitnessWal& wal) : options_(std::move(options)), wal_(wal) {}

  // Before each start of the standby, which must not start unless it succeeds. The rest need it to have.
  Result<> Clear(const std::set<PageAlarm>& alarms, const OnProgress& progress, const std::stop_token& stop);
  // The descriptor of that start's PageLedger, until the next Clear().
  int page_map() const { return publisher().descriptor(); }
  WaypointBoard& waypoints() const { return publisher().shared().waypoints(); }  // The same.
  // While it runs, with how far this start has replayed at least. Returns when to call again.
  Result<Instant> Work(Lsn replayed, const std::stop_token& stop);
  // Once Work() has followed all WAL, and that has been replayed: when it next has a page to read.
  Instant next_check() const { return scrubber_.ready_at(); }
  void NoteBacklog(bool backlog) { scrubber_.NoteBacklog(backlog); }
  Result<> Answer(const PageAlarm& alarm, const std::stop_token& stop);
  std::vector<PageAlarm> TakeAlarms() {
    return is_shared() ? publisher().TakeAlarms() : std::vector<PageAlarm>();
  }
  // The manifest, for a copy of the files that has just ended.
  Result<ByteSource> Export(const std::stop_token& stop);
  // As in Standby.
  Result<std::optional<Bytes>> ReadChecked(const std::string& path, uint32_t first_page, Lsn redo,
                                           const std::stop_token& stop);
  // The standby has died, and not for lack of room. If replay has now failed twice at one record, that is
  // damage.
  Result<> JudgeFailure();
  // Records damage that was found by other means.
  void Condemn(const std::string& what);
  // No reader gets these pages, in this start or a later one, until a call leaves them out.
  Result<> Withhold(const WithheldPages& pages);
  // Once it has stopped. After a failure, the next start has more to check.
  Result<> Rest(const std::stop_token& stop);

  Summary summary() const;

 private:
  Manifest& manifest() { return map_.manifest(); }
  const Manifest& manifest() const { return map_.manifest(); }
  FileChecker& checker() { return map_.checker(); }
  bool is_shared() const { return map_.publisher() != nullptr; }
  PageMapPublisher& publisher() const { return *map_.publisher(); }

  Result<> Load(const OnProgress& progress, const std::stop_token& stop);
  std::optional<FileFinding> LastDamage() const;
  Result<StartFacts> GatherFacts(const std::set<PageAlarm>& alarms);
  Result<> RestoreWaypoint(const ControlFile& control, const StartPlan& plan);
  Result<> PublishAtWaypoint(const std::stop_token& stop);
  Result<> PrepareStart(const StartFacts& facts, const StartPlan& plan, const std::set<PageAlarm>& alarms,
                        const OnProgress& progress, const std::stop_token& stop);
  Result<> ForgetLastStart(const ControlFile& control, const StartPlan& plan);
  bool FlagsPages() const;  // As in Summary.
  void SwitchToMapOnly(const ControlFile& control, const std::stop_token& stop);
  // Returns the files that may still need a check.
  Result<FileStamps> PublishAtStandIn(const FileStamps& files, const ControlFile& control);
  Result<> CheckStopped(const FilesToCheck& chosen, const StartPlan& plan, const OnProgress& progress,
                        const std::stop_token& stop);
  Result<> PublishAtRedo(const FileStamps& files, const ControlFile& control, const StartPlan& plan);
  Result<> CheckDeferred(const std::stop_token& stop);
  Result<> ReplayAgainFor(const std::string& path, const std::string& finding);
  Result<FileStamps> ListFiles() const;
  Result<> Review(const std::stop_token& stop);
  Result<> CheckLastDamage(const FileStamps& files, const std::stop_token& stop);
  Result<FileChecker::Checked> CheckRunning(const std::string& path, uint32_t first_page,
                                            FileChecker::Mode mode, bool touched,
                                            const std::stop_token& stop);
  Result<FileChecker::Checked> CheckOwnWork(const std::string& path, uint32_t first_page,
                                            FileChecker::Mode mode, const std::stop_token& stop);
  Result<> Consult(const FileFinding& finding, const std::stop_token& stop);
  void Unlearn(const FileFinding& finding);
  Result<> SharePageMap(const FileStamps& files, const ControlFile& control);
  Result<> SpillMarks();
  // Keeps readers out until a restart has checked the databases that replay copies from unverified pages.
  void OweUnverifiedCopies();
  Result<> PublishForReaders(const std::stop_token& stop);
  bool IsRefused(const FileFinding& finding) const;
  std::optional<PageLedger::Refusal> TakeRefusal();
  void NeedRestart(RestartCause::Urgency urgency, std::string reason);
  Result<> AnswerRefusal(const std::stop_token& stop);
  Scrubber::Check CheckForScrubber(const std::stop_token& stop);
  Result<> DoJob(const std::stop_token& stop);
  FileStamps& StampsFor(const std::string& path) { return owed_.contains(path) ? owed_ : notes_.stamps; }
  Result<> SaveNotes();
  template <typename T>
  Result<T> Remember(Result<T> result);

  const Options options_;
  WitnessWal& wal_;
  PageMap map_{options_.pgdata, wal_};
  Quarantine quarantine_{options_.pgdata};
  CheckNotes notes_;
  CheckNotes saved_notes_;
  Scrubber scrubber_{options_.pgdata, options_.scrub_within, notes_};
  Lsn open_from_ = 0;  // For this start. That of the notes moves on, for the next.
  std::vector<std::string> rotten_;
  Databases databases_;
  bool within_copy_ = false;
  bool checks_reads_ = false;     // As in Summary.
  bool has_old_sibling_ = false;  // So replay flags the pages that a vacuum marks.
  std::optional<RestartCause> restart_for_;
  bool on_trial_ = false;           // This start only replays, so that the next can look for the last damage.
  bool copies_unverified_ = false;  // The same, so that it can check Manifest::UnverifiedCopies().
  bool copies_blindly_ = false;     // No tags are published yet, and a file-copy record cannot wait for them.
  std::optional<FileFinding> disputed_;  // While a sibling rebuilds for the same.
  std::string mistake_;
  std::string no_waypoint_;  // As in Summary.
  // Files that a start could not check yet. Their stamps are kept out of the notes, so that the next does.
  FileStamps owed_;
  std::optional<FileStamps> deferred_;  // Files that this start checks beside replay, and has yet to.
  bool owes_sync_ = false;              // As in WaypointBoard, until a start has been prepared.
  std::optional<Waypoint> waypoint_;    // From GatherFacts() until the start.
  // A start at a waypoint, until replay has got as far as readers need. If it ends sooner, the next uses
  // none.
  struct Resumption {
    Lsn settled = 0;                   // As in StartFacts.
    std::optional<FileStamps> listed;  // The files before the start, until their lengths are checked.
  };
  std::optional<Resumption> resumption_;
  std::set<std::string> changed_maps_;  // Since the last restartpoint, on the disk or by the WAL.
  // Any record that the manifest has had may have excused a bit, so readers can rely on a verdict only once
  // replay has had them too.
  struct MapVerdict {
    Lsn judged_to = 0;
    Lsn holds_from = 0;
  };
  std::optional<MapVerdict> map_verdict_;
  bool rereads_maps_ = false;  // A review of this start has had them all checked.

  bool checked_first_ =
      false;           // This start has mended what it could, and replays from the plant's checkpoint.
  Lsn failed_at_ = 0;  // The end of the last record that replay has died of.

  std::set<std::string> refused_;  // Files that a read was refused in. The next start checks them.
  Instant next_review_;
};

}  // namespace pgdiode
