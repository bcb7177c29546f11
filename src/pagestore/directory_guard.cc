#include "pagestore/directory_guard.h"

#include <spdlog/spdlog.h>

#include "base/sweep.h"
#include "base/thread.h"
#include "base/units.h"
#include "pagestore/control_file.h"
#include "pagestore/stand_in.h"
#include "pagestore/take_in.h"

namespace pgdiode {
namespace {

// A crash costs a check of the files that were written since the last review.
constexpr Duration kLeastBetweenReviews = 2s;
constexpr int kRestPerWork = 50;  // So that listing 100,000 files takes 2% of the time.
constexpr Duration kTraceInterval = 50ms;
constexpr size_t kMaxRottenNamed = 5;
// A read can overlap the standby's write of the same page.
constexpr int kLooks = 10;
constexpr Duration kBetweenLooks = 10ms;
// Longer than a tick of the clock that stamps files, so that the next change gets another stamp.
constexpr Duration kStampTick = 20ms;

FileChecker::Mode ModeAtStart(const StartPlan& plan) {
  return plan.too_early ? FileChecker::Mode::kTooEarly : FileChecker::Mode::kStopped;
}

}  // namespace

template <typename T>
Result<T> DirectoryGuard::Remember(Result<T> result) {
  if (result || result.error().code != kDamaged || !notes_.damage.empty()) return result;
  notes_.damage = result.error().message;
  // What came with a sibling's copy is that sibling's damage, so it must not wait for our verdict.
  if (const auto finding = map_.finding(); finding && options_.peers != nullptr && !within_copy_)
    options_.peers->NoteDamage(*finding);
  // Without its notes, the next start checks everything.
  if (!SaveNotes()) std::ignore = CheckNotes::Discard(RealDisk(), options_.pgdata);
  return result;
}

Result<> DirectoryGuard::Clear(const std::set<PageAlarm>& alarms, const OnProgress& progress,
                               const std::stop_token& stop) {
  if (!notes_.damage.empty()) return FailDamaged(notes_.damage);
  if (!map_.loaded()) TRY(Load(progress, stop));
  if (!notes_.damage.empty()) return FailDamaged(notes_.damage);
  const bool doubts_waypoint = resumption_ || options_.waypoint_distance == 0 || !quarantine_.saved().empty();
  waypoint_ = doubts_waypoint ? std::nullopt : Waypoint::Read(RealDisk(), options_.pgdata);
  Result<StartFacts> facts = GatherFacts(alarms);
  // PostgreSQL syncs nothing at a start if it was shut down, as it may have been with its files unsynced.
  owes_sync_ |= RealDisk().Exists(options_.pgdata / kWaypointPath) ||
                (facts && facts->stand_in && facts->stand_in->version == StandInHeader::kUnsyncedVersion);
  std::string unused = facts ? ObjectionToWaypoint(*facts) : facts.error().message;
  if (doubts_waypoint) unused = "the last start from it did not open, a page is withheld, or none is wanted";
  if (const auto plan = facts ? PlanStart(*facts) : Fail(facts.error()); plan && plan->stand_in != 0) {
    Result<> prepared = PrepareStart(*facts, *plan, alarms, progress, stop);
    waypoint_.reset();
    if (prepared || prepared.error().code == kWalMissing || stop.stop_requested()) return prepared;
    if (plan->kind == StartPlan::kAtStandIn && prepared.error().code != kDamaged) return prepared;
    spdlog::warn("the standby replays from the plant's checkpoint, because {}", prepared.error().message);
    unused = "that has failed";
    facts = GatherFacts(alarms);
  }
  waypoint_.reset();
  if (RealDisk().Exists(options_.pgdata / kWaypointPath))
    spdlog::info("the standby does not resume at its waypoint, because {}", unused);
  return Remember([&]() -> Result<> {
    if (!facts) return Fail(facts.error());
    facts->stand_in.reset();
    facts->waypoint.reset();
    return PrepareStart(*facts, TRY(PlanStart(*facts)), alarms, progress, stop);
  }());
}

std::optional<FileFinding> DirectoryGuard::LastDamage() const {
  return options_.peers != nullptr ? options_.peers->last_damage() : std::nullopt;
}

Result<StartFacts> DirectoryGuard::GatherFacts(const std::set<PageAlarm>& alarms) {
  TakeRefusal();  // Replay does not outlive one.
  const ControlFile control = TRY(ReadControlFile(options_.pgdata));
  const std::optional<FileFinding> last_damage = LastDamage();
  return StartFacts{
      .control = control,
      .stand_in = ReadStandIn(options_.pgdata, control),
      .waypoint = waypoint_ ? std::optional(waypoint_->header) : std::nullopt,
      .same_boot = wal_.RanInThisBoot(),
      .images_to = waypoint_ ? waypoint_->journals.logged_to() : 0,
      .segment_bytes = options_.layout.segment_bytes,
      .wal_given = wal_.Given(),
      .system_id = manifest().head().system_id,
      .traced_to = manifest().position(),
      .undo_from = manifest().undo_from(),
      .settled = notes_.settled,
      .doubts_files = !alarms.empty() || !refused_.empty() || restart_for_ || disputed_ || deferred_,
      .last_damage_at = last_damage ? std::optional(last_damage->settled) : std::nullopt,
      .was_on_trial = on_trial_};
}

// Replay will not write again what came before the stand-in. So each page is verified as it is read, and
// the files that have no such pages are checked now, whatever their stamps.
// A killed mirror has no stamps of the standby's last writes, which all came before that of the stand-in.
Result<FileStamps> DirectoryGuard::PublishAtStandIn(const FileStamps& files, const ControlFile& control) {
  const Lsn stand_in = manifest().stand_in();
  if (manifest().position() < stand_in) return FailDamaged("the spool lacks WAL that it had replayed");
  const uint64_t stopped_ns = TRY(ReadStamp(options_.pgdata / kStandInPath)).value_or(kAbsentFile).changed_ns;
  FileStamps unchecked = files;
  for (const auto& [path, stamp] : files) {
    const Expectation* expected = manifest().Find(path);
    if (expected != nullptr && expected->written_at <= notes_.settled) continue;
    if (!HasLengthAt(manifest(), stand_in, path, stamp)) return FailDamaged(path + " has the wrong length");
    if (expected == nullptr) continue;
    const auto known = notes_.stamps.find(path);
    if (stamp == kAbsentFile || FileName::Of(path).kind != FileName::kPages) {
      notes_.stamps.erase(path);
    } else if (stamp.changed_ns <= stopped_ns &&
               (known == notes_.stamps.end() || known->second.inode == stamp.inode)) {
      notes_.stamps[path] = stamp;
      unchecked.erase(path);
    }
  }
  TRY(SharePageMap(files, control));
  TRY(publisher().Publish(manifest()));
  return unchecked;
}

// Nothing that this writes can harm a start from the plant's checkpoint, since each page was once as it is
// made.
Result<> DirectoryGuard::RestoreWaypoint(const ControlFile& control, const StartPlan& plan) {
  const Instant began = Now();
  const EffectReader names(options_.version / 10000, control.catalog_version);
  const size_t pages =
      TRY(waypoint_->RestorePages(RealDisk(), options_.pgdata, names, plan.restore_to, publisher().shared()));
  waypoints().resumes = true;
  spdlog::info("put {} pages back as they were at the waypoint {}, in {}", pages, FormatLsn(plan.stand_in),
               FormatSeconds(Seconds(Now() - began)));
  return {};
}

// The undo log is bounded, and the spool may be far ahead. So the WAL is traced in steps.
Result<> DirectoryGuard::PublishAtWaypoint(const std::stop_token& stop) {
  TRY(checker().CatchUpTo(manifest().tags_as_of(), stop));
  manifest().ForgetUndo(manifest().tags_as_of());
  TRY(checker().CatchUpTo(map_.reach_at_start(), stop));
  if (manifest().undo_from() > manifest().tags_as_of())
    return ReplayAgainFor({}, "too many pages have changed since its waypoint");
  TRY(map_.PublishOnce());
  if (!publisher().has_published()) return {};
  const FileStamps listed = *std::exchange(resumption_->listed, std::nullopt);
  CheckLengths(manifest(), resumption_->settled, listed, *deferred_);
  if (const Result<> read = manifest().blocks().Check(); !read)
    return ReplayAgainFor({}, read.error().message);
  publisher().shared().awaits_tags() = false;
  return {};
}

Result<> DirectoryGuard::Load(const OnProgress& progress, const std::stop_token& stop) {
  if (!map_.exists() && !WasTakenIn(options_.pgdata)) {
    const auto report = [&](uint64_t bytes, uint64_t total) {
      progress("it is reading all of its files once, to know them: " + FormatProgress(bytes, total));
    };
    TRY(TakeIn(options_.pgdata, report, stop));
  }
  TRY(MarkTakenIn(options_.pgdata));
  saved_notes_ = notes_ = TRY(CheckNotes::Load(RealDisk(), options_.pgdata));
  TRY(quarantine_.Load());
  return map_.Load();
}

Result<FileStamps> DirectoryGuard::ListFiles() const {
  FileStamps files = TRY(ReadStamps(options_.pgdata));
  for (std::string& path : manifest().Paths()) files.emplace(std::move(path), kAbsentFile);
  return files;
}

Result<> DirectoryGuard::ForgetLastStart(const ControlFile& control, const StartPlan& plan) {
  map_.BeginStart({options_.layout, options_.version, control.catalog_version}, control, plan.stand_in,
                  plan.restore_to);
  scrubber_.DropJobs();
  deferred_.reset();
  resumption_.reset();
  checks_reads_ = copies_blindly_ = copies_unverified_ = false;
  // As in a base copy. The server would overwrite what is there, at some later time.
  TRY(Sweep(RealDisk(), options_.pgdata / kSubtransactions, std::regex("[0-9A-F]{4,15}")));
  owed_.clear();
  quarantine_.BeginStart();
  map_verdict_.reset();
  no_waypoint_.clear();
  rereads_maps_ = false;
  restart_for_.reset();
  disputed_.reset();
  within_copy_ = control.within_copy;
  checked_first_ = plan.kind == StartPlan::kCheckFirst || plan.kind == StartPlan::kTrial;
  return {};
}

bool DirectoryGuard::FlagsPages() const {
  return manifest().head().map_only_after == 0 && !pg::FormatOf(options_.version / 10000).prune_sets_visible;
}

// There is no way back, so it waits for the siblings of 0.5.1. A database that has run may have had one that
// is down now. Only one start waits for their answers.
void DirectoryGuard::SwitchToMapOnly(const ControlFile& control, const std::stop_token& stop) {
  if (Peers* const peers = options_.peers)
    has_old_sibling_ =
        has_old_sibling_ ? !peers->all_upgraded() : peers->OneIsOld(!control.unstarted_copy, stop);
  if (!has_old_sibling_) map_.SwitchToMapOnly(control);
}

Result<> DirectoryGuard::PrepareStart(const StartFacts& facts, const StartPlan& plan,
                                      const std::set<PageAlarm>& alarms, const OnProgress& progress,
                                      const std::stop_token& stop) {
  const ControlFile& control = facts.control;
  const bool at_stand_in = plan.kind == StartPlan::kAtStandIn;
  const bool at_waypoint = plan.kind == StartPlan::kAtWaypoint;
  // Otherwise replay would change pages, and keep no images for it.
  if (plan.keeps_waypoint_from == 0) TRY(Waypoint::Remove(RealDisk(), options_.pgdata));
  if (!at_stand_in) TRY(RealDisk().Remove(options_.pgdata / kStandInPath));
  // Last of all, so that a crash while pages were getting theirs left a directory that any release can start.
  if (!control.has_checksums) TRY(DeclareChecksums(options_.pgdata));
  TRY(ForgetLastStart(control, plan));
  if (FlagsPages()) SwitchToMapOnly(control, stop);

  progress("it is looking for files that changed while it was down");
  if (plan.trace_to) TRY(checker().CatchUpTo(*plan.trace_to, stop));
  if (at_stand_in) manifest().ForgetUndo(plan.stand_in);
  const FileStamps files = TRY(ListFiles());
  const FileStamps unchecked = at_stand_in ? TRY(PublishAtStandIn(files, control)) : files;
  on_trial_ = plan.kind == StartPlan::kTrial;
  if (plan.checks_last_damage) TRY(CheckLastDamage(files, stop));

  std::set<std::string> doubted = refused_;
  for (const PageAlarm& alarm : alarms) doubted.insert(alarm.path);
  const FilesToCheck chosen = ChooseFilesToCheck(plan, unchecked, notes_, manifest(), doubted);
  for (const std::string& path : chosen.void_stamps) notes_.stamps.erase(path);
  deferred_ = chosen.beside_replay;
  TRY(CheckStopped(chosen, plan, progress, stop));
  for (const PageAlarm& alarm : alarms) TRY(checker().Check(alarm, ModeAtStart(plan), stop));

  const Lsn switched_on = manifest().head().commit_times_from.value_or(0);
  if (control.keeps_commit_times && switched_on > control.redo && switched_on <= control.reach)
    TRY(SuspendCommitTimes(options_.pgdata));
  ControlFile start = control;
  start.redo = std::max(control.redo, plan.stand_in);
  TRY(WritePreparedFiles(RealDisk(), options_.pgdata,
                         manifest().prepared().Files(start, options_.version / 10000)));

  const Opening opening =
      PlanOpening(plan, notes_.open_from, manifest().position(), !chosen.now.empty(), !owed_.empty());
  notes_.open_from = opening.open_from;
  open_from_ = opening.restart_first ? std::numeric_limits<Lsn>::max() : opening.open_from;
  restart_for_ = opening.restart_first;
  on_trial_ = opening.on_trial;
  OweUnverifiedCopies();
  if (plan.redo_moved) TRY(SyncControlFile(options_.pgdata));
  notes_.settled = control.redo;
  if (chosen.trusted == 0 && unchecked.size() == files.size() && !plan.too_early && !deferred_) {
    notes_.scrub_after.clear();
    notes_.scrub_began = notes_.scrub_ended = WallNow();
  }
  next_review_ = {};
  refused_.clear();
  databases_ = {manifest().position(), manifest().DatabasesMade()};
  // Anew, since pages may have been mended beyond a file's end.
  if (!at_stand_in) TRY(PublishAtRedo(chosen.now.empty() ? files : TRY(ListFiles()), control, plan));
  waypoints().distance = options_.waypoint_distance;
  waypoints().earliest = open_from_;
  if (plan.keeps_waypoint_from != 0) {
    TRY(wal_.Sync());
    TRY(waypoint_->journals.ContinueAt(plan.keeps_waypoint_from));
    waypoints().Continue(waypoint_->header.position, plan.keeps_waypoint_from);
  }
  if (at_waypoint) {
    resumption_ = {facts.settled, files};
    TRY(RestoreWaypoint(control, plan));
  }
  waypoints().owes_sync = std::exchange(owes_sync_, false);
  return {};
}

Result<> DirectoryGuard::CheckStopped(const FilesToCheck& chosen, const StartPlan& plan,
                                      const OnProgress& progress, const std::stop_token& stop) {
  const Instant began = Now();
  uint64_t total = 0;
  uint64_t done = 0;
  for (const auto& [path, stamp] : chosen.now) total += stamp.bytes;
  for (const auto& [path, stamp] : chosen.now) {
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages) {
      if (stop.stop_requested()) return Fail("stopping");
      progress(fmt::format("it is checking {} files that changed while it was down, or just before: {}",
                           chosen.now.size(), FormatProgress(done, total)));
      const FileChecker::Checked checked = TRY(checker().Check(path, page, ModeAtStart(plan), stop));
      done += checked.bytes;
      more = checked.more;
      if (checked.wrong_bits == FileChecker::WrongBits::kUnsettled) quarantine_.HideMap(path);
      if (checked.unsettled_map) changed_maps_.insert(path);
    }
    if (!quarantine_.hides(path)) (plan.too_early ? owed_ : notes_.stamps)[path] = stamp;
  }
  if (!chosen.now.empty() && !plan.too_early) {
    spdlog::info("checked {} of the standby's {} files, {}, in {}", chosen.now.size(),
                 chosen.now.size() + chosen.trusted, FormatBytes(static_cast<double>(done)),
                 FormatSeconds(Seconds(Now() - began)));
  }
  return {};
}

Result<> DirectoryGuard::PublishAtRedo(const FileStamps& files, const ControlFile& control,
                                       const StartPlan& plan) {
  TRY(SharePageMap(files, control));
  publisher().shared().awaits_tags() = deferred_.has_value();
  if (!plan.too_early && plan.kind != StartPlan::kAtWaypoint) TRY(map_.PublishOnce());
  copies_blindly_ =
      !publisher().has_published() && CopiesBlindly(control, wal_.Given(), map_.reach_at_start());
  if (!within_copy_) return {};
  // Nothing is compared while a base copy is replayed, and readers come in before a review has seen its end.
  // So the SLRU segments of a copy that was checked just now are held to what they are.
  for (const std::string& path : publisher().unread_slrus())
    publisher().PublishSlru(path, AsBytes(TRY(RealDisk().ReadFile(options_.pgdata / path))));
  return {};
}

void DirectoryGuard::OweUnverifiedCopies() {
  // Only a checkpoint after a file copy lets the next start begin beyond it.
  std::vector<std::string> copies = manifest().UnverifiedCopies(checker().last_checkpoint());
  if (copies_blindly_ && manifest().CopiesAgain()) {
    std::set<std::string_view> made;
    for (const auto& [end, copy] : manifest().file_copies()) made.insert(copy.path);
    copies = manifest().Paths();
    std::erase_if(copies,
                  [&](const std::string& path) { return !made.contains(FileName::Of(path).directory); });
  }
  copies_unverified_ |= !copies.empty();
  for (const std::string& path : copies) {
    notes_.stamps.erase(path);
    owed_.emplace(path, kAbsentFile);
  }
  if (copies_unverified_) {
    open_from_ = std::numeric_limits<Lsn>::max();
    NeedRestart(RestartCause::kPrompt, "before it opens, a database that replay has copied must be checked");
  }
}

// After a crash, the WAL is traced and the files are checked while replay runs. Replay needs few pages from
// the disk, since the WAL has their images, and such a read waits for the page's tag. Pages cannot be mended
// under a running standby, so anything that is found calls for a start that checks first.
Result<> DirectoryGuard::CheckDeferred(const std::stop_token& stop) {
  if (!resumption_) TRY(map_.PublishOnce());
  if (!publisher().has_published() || restart_for_) return {};
  publisher().shared().awaits_tags() = false;
  if (manifest().CopiesAgain()) {
    NeedRestart(RestartCause::kImmediate, "its files must be checked before replay copies a database");
    return {};
  }
  open_from_ = notes_.open_from = std::max(notes_.open_from, manifest().position());
  for (; !deferred_->empty(); deferred_->erase(deferred_->begin())) {
    const auto& [path, stamp] = *deferred_->begin();
    if (path.ends_with("_vm")) continue;  // The first review has every map checked.
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages) {
      if (stop.stop_requested()) return Fail("stopping");
      const Result<FileChecker::Checked> checked =
          checker().Check(path, page, FileChecker::Mode::kChanged, stop);
      if (!checked && checker().finding()) return ReplayAgainFor(path, checked.error().message);
      more = TRY(checked).more;
    }
    notes_.stamps[path] = stamp;
  }
  deferred_.reset();
  spdlog::info("checked the files that had changed, beside replay");
  return {};
}

Result<> DirectoryGuard::SharePageMap(const FileStamps& files, const ControlFile& control) {
  TRY(map_.Share(files, control));
  quarantine_.Announce(publisher());
  return {};
}

// Readers wait for this.
Result<> DirectoryGuard::PublishForReaders(const std::stop_token& stop) {
  if (!within_copy_ && !publisher().has_published()) {
    TRY(map_.PublishOnce());
    // The tags leave out every page that the WAL traced since the start will write.
    if (publisher().has_published()) OweUnverifiedCopies();
  }
  if (!publisher().has_published()) return {};
  if (copies_blindly_) {
    TRY(checker().CatchUp(stop));
    OweUnverifiedCopies();
    copies_blindly_ = false;
  }
  for (std::vector<std::string>& logs = publisher().unread_slrus(); !within_copy_ && !logs.empty();
       logs.pop_back()) {
    if (stop.stop_requested()) return Fail("stopping");
    TRY(CheckRunning(logs.back(), 0, FileChecker::Mode::kChanged, /*touched=*/false, stop));
  }
  checks_reads_ = true;
  return {};
}

// The most urgent cause stands.
void DirectoryGuard::NeedRestart(RestartCause::Urgency urgency, std::string reason) {
  if (!restart_for_ || urgency < restart_for_->urgency) restart_for_ = {urgency, std::move(reason)};
}

Result<> DirectoryGuard::Withhold(const WithheldPages& pages) {
  if (const std::optional<std::string> failed = quarantine_.Withhold(pages, publisher()))
    NeedRestart(RestartCause::kPrompt,
                *failed + " has a page in doubt, and only a start can keep readers from it");
  return quarantine_.Save();
}

Result<> DirectoryGuard::SpillMarks() {
  Result<> spilled = map_.SpillMarks(notes_.settled);
  if (spilled || spilled.error().code != kDamaged) return spilled;
  NeedRestart(RestartCause::kDegraded, spilled.error().message + ", which a start does not need");
  return {};
}

std::optional<PageLedger::Refusal> DirectoryGuard::TakeRefusal() {
  std::optional<PageLedger::Refusal> refusal =
      is_shared() ? publisher().shared().TakeRefusal() : std::nullopt;
  if (!refusal) return std::nullopt;
  // Any process of the standby could have written this.
  const std::string_view path = refusal->path.data();
  if (FileName::Of(path).kind == FileName::kOther || path.starts_with('/') ||
      path.find("..") != std::string_view::npos)
    return std::nullopt;
  refusal->page = std::min(refusal->page, kPagesPerSegment - 1);
  if (refused_.emplace(path).second) {
    spdlog::warn("the standby was refused page {} of {}, {}", refusal->page, path,
                 refusal->expected == PageLedger::kUnreadable
                     ? "whose block of the page map is damaged or unreadable"
                     : "which is not as it was written");
  }
  return refusal;
}

// Unless the manifest shows damage, the page is unsettled, and a start writes it again.
Result<> DirectoryGuard::AnswerRefusal(const std::stop_token& stop) {
  const std::optional<PageLedger::Refusal> refusal = TakeRefusal();
  if (!refusal) return {};
  const std::string path = refusal->path.data();
  TRY(CheckRunning(path, refusal->page - refusal->page % Slice::kPages, FileChecker::Mode::kChanged,
                   /*touched=*/false, stop));
  if (refusal->expected == PageLedger::kUnreadable) {
    NeedRestart(RestartCause::kDegraded,
                "it could not read the page map for " + path + ", and a start verifies that again");
  } else if (publisher().StillRefuses(*refusal)) {  // The manifest may have been found wrong meanwhile.
    NeedRestart(RestartCause::kDegraded, path + " has lost a write, and a start writes it again");
  }
  return {};
}

// The last database was damaged, and this one must be sound in the same place.
Result<> DirectoryGuard::CheckLastDamage(const FileStamps& files, const std::stop_token& stop) {
  const std::optional<FileFinding> last = LastDamage();
  if (!last) return {};
  const auto known = notes_.stamps.find(last->path);
  const auto found = files.find(last->path);
  const FileStamp now = found != files.end() ? found->second : kAbsentFile;
  // Otherwise it is checked as any other that has changed.
  if (now == (known != notes_.stamps.end() ? known->second : kAbsentFile)) {
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages)
      more = TRY(CheckOwnWork(last->path, page, FileChecker::Mode::kStopped, stop)).more;
  }
  options_.peers->Conclude(/*came_back=*/false);
  return {};
}

// For a file that nothing but our standby seems to have written, so that the manifest may be what is wrong.
Result<FileChecker::Checked> DirectoryGuard::CheckOwnWork(const std::string& path, uint32_t first_page,
                                                          FileChecker::Mode mode,
                                                          const std::stop_token& stop) {
  Result<FileChecker::Checked> checked = checker().Check(path, first_page, mode, stop);
  if (checked || options_.peers == nullptr || !checker().finding()) return checked;
  const FileFinding finding = *checker().finding();
  if (const auto last = options_.peers->last_damage()) {
    if (last->what != finding.what) return checked;
    Unlearn(finding);
    checked = checker().Check(path, first_page, mode, stop);
    if (checked) options_.peers->Conclude(/*came_back=*/true);
    return checked;
  }
  TRY(Consult(finding, stop));
  return checker().Check(path, first_page, mode, stop);
}

// Whether the shared page map has kept readers from what was found, since the start.
bool DirectoryGuard::IsRefused(const FileFinding& finding) const {
  return FileName::Of(finding.path).kind == FileName::kPages && is_shared() && publisher().has_published() &&
         publisher().shared().Find(finding.path);
}

// Succeeds if the finding was a mistake. Until then no reader is answered, unless the shared page map refuses
// the page.
Result<> DirectoryGuard::Consult(const FileFinding& finding, const std::stop_token& stop) {
  if (is_shared() && !IsRefused(finding)) publisher().shared().withholds_all() = true;
  const Peers::Verdict verdict = options_.peers->Consult(finding, stop);
  if (verdict == Peers::Verdict::kBeingTried) {
    disputed_ = finding;
    // Or a start would forget it.
    if (!IsRefused(finding) && notes_.stamps.erase(finding.path) > 0) TRY(SaveNotes());
    return Fail(finding.what + ", and a sibling that has found the same is rebuilding",
                "if that cures it, this mirror rebuilds next");
  }
  if (verdict == Peers::Verdict::kMistake) Unlearn(finding);
  if (verdict == Peers::Verdict::kMistake && is_shared()) publisher().shared().withholds_all() = false;
  disputed_.reset();
  return verdict == Peers::Verdict::kDamage ? FailDamaged(finding.what) : Result<>();
}

void DirectoryGuard::Unlearn(const FileFinding& finding) {
  map_.Unlearn(finding);
  mistake_ = finding.what;
  scrubber_.Hurry();
}

Result<Instant> DirectoryGuard::Work(Lsn replayed, const std::stop_token& stop) {
  return Remember([&]() -> Result<Instant> {
    if (!quarantine_.wrong_maps().empty()) publisher().shared().EvictMapsAgain();
    if (resumption_ && resumption_->listed && !restart_for_) TRY(PublishAtWaypoint(stop));
    if (resumption_ && resumption_->listed) return Now() + kTraceInterval;
    if (!deferred_ && replayed >= open_from_) resumption_.reset();
    no_waypoint_ = WhyNoWaypoint(waypoints(), notes_.settled, replayed);
    const bool logs_images = waypoints().state.load().phase == WaypointBoard::State::kLogging;
    manifest().ForgetUndo(logs_images ? std::min<Lsn>(replayed, waypoints().durable_to) : replayed);
    TRY(checker().CatchUp(stop));
    if (deferred_) TRY(CheckDeferred(stop));
    if (deferred_) return Now() + kTraceInterval;
    // Before the review, which fails on a full disk.
    if (!disputed_) TRY(PublishForReaders(stop));
    if (Now() >= next_review_) TRY(Review(stop));
    if (map_verdict_ && replayed >= map_verdict_->holds_from)
      publisher().shared().NoteMapsJudged(std::exchange(map_verdict_, std::nullopt)->judged_to);
    TRY(SpillMarks());
    if (disputed_) TRY(Consult(FileFinding(*disputed_), stop));
    if (within_copy_) return Now() + kTraceInterval;
    TRY(AnswerRefusal(stop));
    if (scrubber_.IsJobDue(Now())) TRY(DoJob(stop));
    TRY(scrubber_.Scrub(CheckForScrubber(stop)));
    return std::min(Now() + kTraceInterval, scrubber_.ready_at());
  }());
}

// Stamps the files that replay has written, queues a check of the others that have changed, and saves.
Result<> DirectoryGuard::Review(const std::stop_token& stop) {
  const Instant began = Now();
  next_review_ = began + kLeastBetweenReviews;
  // In this order: the listing shows all that the restartpoint wrote, and the WAL explains all of the
  // listing.
  const ControlFile control = TRY(ReadControlFile(options_.pgdata));
  if (control.redo < notes_.settled) {
    // The server has the right one in memory, and writes it as it stops. If not, the next start finds damage.
    NeedRestart(RestartCause::kDegraded, "global/pg_control has gone back to an earlier restartpoint");
    return {};
  }
  const FileStamps files = TRY(ListFiles());
  next_review_ = std::max(next_review_, Now() + (Now() - began) * kRestPerWork);
  TRY(checker().CatchUp(stop));
  within_copy_ = control.within_copy;
  if (copies_blindly_) OweUnverifiedCopies();  // Before the manifest forgets those that are settled.
  databases_ = {manifest().position(), manifest().DatabasesMade()};

  scrubber_.RetryForbidden();
  quarantine_.ForgetWrongMapsBut(files);
  std::erase_if(notes_.stamps, [&](const auto& known) { return !files.contains(known.first); });
  // The manifest has no pages of maps. So each start has them all checked, and the shared page map keeps what
  // was read.
  if (publisher().has_published() && !within_copy_ && !std::exchange(rereads_maps_, true))
    std::erase_if(notes_.stamps, [](const auto& known) { return known.first.ends_with("_vm"); });
  std::set<std::string> queued;
  for (const Scrubber::Job& job : scrubber_.queue()) queued.insert(job.path);
  rotten_.clear();
  const bool settles = control.redo > notes_.settled;
  // A bit is wrong only once the record that should have cleared it is settled.
  if (settles) {
    scrubber_.RewindJobs(changed_maps_);
    for (const std::string& path : std::exchange(changed_maps_, {})) notes_.stamps.erase(path);
  }
  for (const auto& [path, stamp] : files) {
    const Expectation* expected = manifest().Find(path);
    if (expected != nullptr && !expected->rotten.empty() && rotten_.size() < kMaxRottenNamed)
      rotten_.push_back(fmt::format("page {} of {}", *expected->rotten.begin(), path));
    if (queued.contains(path)) continue;
    // What was unsettled when a small file was checked has yet to be compared.
    if (settles && stamp.bytes <= Slice::kBytes &&
        (manifest().IsBusy(path) ||
         (path.ends_with("_vm") && manifest().IsBusy(FileName::Of(path).relation)))) {
      notes_.stamps.erase(path);
    }
    FileStamps& stamps = StampsFor(path);
    const auto known = stamps.find(path);
    if (known != stamps.end() && known->second == stamp) continue;
    if (known != stamps.end() && path.ends_with("_vm")) changed_maps_.insert(path);
    const FileStamp before = known != stamps.end() ? known->second : kAbsentFile;
    const bool only_written =
        before == kAbsentFile || (before.inode == stamp.inode && before.bytes <= stamp.bytes);
    // A small file is as quickly checked as trusted.
    if (only_written && (within_copy_ || stamp.bytes > Slice::kBytes) && manifest().IsBusy(path)) {
      stamps[path] = stamp;
    } else {
      scrubber_.Enqueue(
          {path, 0, stamp, !only_written || (known != stamps.end() && !manifest().IsBusy(path))});
    }
  }
  if (settles) TRY(SyncControlFile(options_.pgdata));
  const auto is_unjudged_map = [&](const Scrubber::Job& job) {
    return job.path.ends_with("_vm") && !quarantine_.hides(job.path);
  };
  if (rereads_maps_ && !map_verdict_ && !settles && !within_copy_ &&
      std::ranges::none_of(scrubber_.queue(), is_unjudged_map))
    map_verdict_ = {control.redo, manifest().position()};
  manifest().Settle(control.redo, control.within_copy);
  // An older pg_control would let readers in while some pages are ahead of the rest.
  notes_.open_from = std::max(notes_.open_from, control.reach);
  notes_.settled = manifest().settled();
  for (const auto& [path, stamp] : files) {
    if (queued.contains(path)) continue;
    for (const uint32_t page : UnguardedSlices(manifest(), path)) scrubber_.Enqueue({path, page});
  }
  scrubber_.Tend(files);
  TRY(map_.SaveIfDue());
  return SaveNotes();
}

// The WAL that this start has skipped may put the file right. The next start replays it, and judges the file.
// This always fails, though not with kDamaged.
Result<> DirectoryGuard::ReplayAgainFor(const std::string& path, const std::string& finding) {
  publisher().shared().withholds_all() = true;
  refused_.insert(path);
  NeedRestart(RestartCause::kImmediate,
              finding + ", and a start from the plant's checkpoint may write it again");
  if (notes_.stamps.erase(path) > 0) TRY(SaveNotes());
  return Fail(finding);
}

// Only a start can clear a map's bit. Until then the map reads as empty and earns no stamp, so each review
// and that start check it.
Result<FileChecker::Checked> DirectoryGuard::CheckRunning(const std::string& path, uint32_t first_page,
                                                          FileChecker::Mode mode, bool touched,
                                                          const std::stop_token& stop) {
  const Expectation* expected = manifest().Find(path);
  const bool skipped =
      expected != nullptr && std::min(expected->written_at, manifest().stand_in()) > manifest().settled();
  Result<FileChecker::Checked> outcome = touched || skipped ? checker().Check(path, first_page, mode, stop)
                                                            : CheckOwnWork(path, first_page, mode, stop);
  if (!outcome && skipped && checker().finding()) TRY(ReplayAgainFor(path, outcome.error().message));
  const FileChecker::Checked checked = TRY(std::move(outcome));
  publisher().PublishSlru(path, checked.log);
  publisher().PublishVisibilityMap(path, first_page, checked.map);
  if (checked.unsettled_map) changed_maps_.insert(path);
  if (first_page == 0) quarantine_.ForgetWrongMap(path);
  if (checked.wrong_bits == FileChecker::WrongBits::kNone) return checked;
  notes_.stamps.erase(path);
  if (quarantine_.NoteWrongMap(path, publisher())) TRY(SaveNotes());
  if (checked.wrong_bits == FileChecker::WrongBits::kSettled)
    NeedRestart(RestartCause::kPlanned,
                path + " calls a page all-visible that is not, and a start clears such bits");
  return checked;
}

Scrubber::Check DirectoryGuard::CheckForScrubber(const std::stop_token& stop) {
  return [this, &stop](const Scrubber::Job& job, FileChecker::Mode mode) {
    return CheckRunning(job.path, job.first_page, mode, job.touched, stop);
  };
}

Result<> DirectoryGuard::DoJob(const std::stop_token& stop) {
  const std::optional<Scrubber::Job> done = TRY(scrubber_.DoJob(CheckForScrubber(stop)));
  if (!done) return {};
  if (!done->stamp) map_.NoteLearned();
  if (done->stamp && !quarantine_.hides(done->path)) StampsFor(done->path)[done->path] = *done->stamp;
  return scrubber_.queue().empty() ? map_.SaveIfLearned() : Result<>();
}

Result<> DirectoryGuard::Answer(const PageAlarm& alarm, const std::stop_token& stop) {
  return Remember(checker().Check(alarm, FileChecker::Mode::kChanged, stop));
}

Result<ByteSource> DirectoryGuard::Export(const std::stop_token& stop) {
  TRY(checker().CatchUp(stop));
  // The sibling finds any damage that we have not. If we did not look too, it would ask us again.
  scrubber_.Hurry();
  return ExportFlat(manifest(), RealDisk(), options_.pgdata.parent_path());
}

Result<std::optional<Bytes>> DirectoryGuard::ReadChecked(const std::string& path, uint32_t first_page,
                                                         Lsn redo, const std::stop_token& stop) {
  if (manifest().settled() < redo) TRY(Remember(Review(stop)));
  if (disputed_ || within_copy_) return Fail("its files cannot be checked now");
  for (int look = 1;; ++look, Sleep(kBetweenLooks, stop)) {
    const FileChecker::Checked checked =
        TRY(Remember(CheckRunning(path, first_page, FileChecker::Mode::kScrub, /*touched=*/false, stop)));
    const Slice& slice = checked.slice.value();
    if (!slice.file_bytes) return std::nullopt;
    if (quarantine_.hides(path)) return Bytes(slice.bytes.size());
    const std::optional<std::string> lost = FindLostPage(manifest(), slice, redo);
    if (!lost) return Bytes(slice.bytes.begin(), slice.bytes.end());
    if (look == kLooks) return Fail(*lost + ", and the WAL may not give that page whole");
  }
}

Result<> DirectoryGuard::JudgeFailure() {
  const FailedRecord failed = is_shared() ? publisher().shared().failed_record() : FailedRecord{};
  if (failed.count == 0 || std::exchange(failed_at_, failed.end) != failed.end) return {};
  const EffectReader names(options_.version / 10000, TRY(ReadControlFile(options_.pgdata)).catalog_version);
  SliceReader reader(options_.pgdata);
  std::string path;
  uint32_t index = 0;
  // Replay leaves a page alone that has the record already, as after its repair.
  for (const PriorImage::Place& page :
       std::span(failed.pages).first(std::min<size_t>(failed.count, failed.pages.size()))) {
    path = TRY(PathOf(page, names));
    index = page.block % kPagesPerSegment;
    const Slice slice = TRY(reader.Read(path, index - index % Slice::kPages, SliceReader::From::kCache));
    const ByteView bytes = slice.Page(index);
    if (StateOfPage(bytes, page.block) != PageState::kSound || PageLsn(bytes) < failed.end) break;
  }
  refused_.insert(path);  // So the next start checks first.
  if (!checked_first_) return {};
  return Remember<void>(FailDamaged(fmt::format("{} has twice failed the WAL record before {}, at page {}",
                                                path, FormatLsn(failed.end), index)));
}

void DirectoryGuard::Condemn(const std::string& what) { std::ignore = Remember<void>(FailDamaged(what)); }

Result<> DirectoryGuard::Rest(const std::stop_token& stop) {
  if (!notes_.damage.empty() || deferred_) return {};
  scrubber_.DropJobs();
  TRY(Remember(Review(stop)));
  // What is quick to check now saves the next start from reading the WAL before it can begin.
  while (!within_copy_ && !disputed_ && !scrubber_.queue().empty() && !stop.stop_requested()) {
    if (const Scrubber::Job& job = scrubber_.queue().front(); job.stamp && job.stamp->bytes > Slice::kBytes) {
      scrubber_.DropNextJob();
    } else {
      TRY(Remember(DoJob(stop)));
    }
  }
  Sleep(kStampTick, {});
  TRY(map_.Save());
  TRY(SaveNotes());
  return checker().seal_log().RemoveIfApplied();
}

Result<> DirectoryGuard::SaveNotes() {
  if (notes_ == saved_notes_) return {};
  if (notes_.open_from > saved_notes_.open_from && notes_.damage.empty()) TRY(wal_.Sync());
  TRY(notes_.Save(RealDisk(), options_.pgdata));
  saved_notes_ = notes_;
  return {};
}

DirectoryGuard::Summary DirectoryGuard::summary() const {
  Summary summary{.open_from = open_from_,
                  .wal_needed_from = map_.saved_position(),
                  .scrubbed_at = notes_.scrub_ended,
                  .rotten = rotten_,
                  .wrong_maps = {quarantine_.wrong_maps().begin(), quarantine_.wrong_maps().end()},
                  .mistake = mistake_,
                  .checks_reads = checks_reads_,
                  .restart_for = restart_for_,
                  .restart_when_current = on_trial_ || copies_unverified_,
                  .databases = databases_,
                  .withheld = quarantine_.saved(),
                  .check_deferred = deferred_.has_value(),
                  .awaits_tags = is_shared() && !publisher().has_published() && !copies_blindly_,
                  .scrub_late = scrubber_.late(),
                  .forbidden = {scrubber_.forbidden().begin(), scrubber_.forbidden().end()},
                  .no_waypoint = no_waypoint_};
  if (!map_.loaded()) return summary;
  summary.unproven = manifest().head().unproven;
  summary.flags_pages = FlagsPages();
  if (!restart_for_ && has_old_sibling_ && options_.peers->all_upgraded())
    summary.restart_for = {RestartCause::kPlanned, "no sibling needs it to replay vacuums in full any more"};
  summary.traced_to = manifest().position();
  summary.images_from = manifest().images_from();
  summary.file_copies = manifest().file_copies();
  return summary;
}

}  // namespace pgdiode
