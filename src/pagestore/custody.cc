#include "pagestore/custody.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/thread.h"
#include "base/units.h"
#include "pagestore/control_file.h"
#include "pagestore/stand_in.h"
#include "pagestore/take_in.h"

namespace pgdiode {
namespace {

bool IsForbidden(const Path& file) { return eaccess(file.c_str(), R_OK) != 0 && errno == EACCES; }

// A crash costs a check of the files that were written since the last review.
constexpr Duration kLeastBetweenReviews = 2s;
constexpr int kRestPerWork = 50;  // So that listing or saving 100,000 files takes 2% of the time.
constexpr Duration kTraceInterval = 50ms;
constexpr double kJobBytesPerSecond = 128e6;  // They were just written or read, so the cache has most.
constexpr size_t kMaxRottenNamed = 5;
// Longer than a tick of the clock that stamps files, so that the next change gets another stamp.
constexpr Duration kStampTick = 20ms;
// After a kill, a start from a stand-in traces the WAL since the last save: 5 s of it at 50 MB/s.
constexpr Lsn kMostUnsavedWal = 256 << 20;
constexpr size_t kMostUndoSavedWhileRunning = 100'000;  // 1.4 MB.
// Tracing less WAL than this takes a fraction of a second, so the check may as well come first.
constexpr Lsn kLeastSegmentsToDefer = 8;

// Stands for a file that the manifest has and the disk lacks.
constexpr FileStamp kAbsent;

}  // namespace

template <typename T>
Result<T> Custody::Remember(Result<T> result) {
  if (result || result.error().code != kDamaged || !notes_.damage.empty()) return result;
  notes_.damage = result.error().message;
  // What came with a sibling's copy is that sibling's damage, so it must not wait for our verdict.
  if (options_.peers != nullptr && !within_copy_ && checker_ && checker_->finding())
    options_.peers->NoteDamage(*checker_->finding());
  // Without its notes, the next start checks everything.
  if (!SaveNotes()) std::ignore = CustodyNotes::Discard(RealDisk(), options_.pgdata);
  return result;
}

Result<> Custody::Clear(const std::set<PageAlarm>& alarms, const OnProgress& progress,
                        const std::stop_token& stop) {
  if (!notes_.damage.empty()) return FailDamaged(notes_.damage);
  if (!manifest_) TRY(Load(progress, stop));
  if (!notes_.damage.empty()) return FailDamaged(notes_.damage);
  if (const Lsn stand_in = DoubtsFiles(alarms) ? 0 : ChooseStandIn(); stand_in != 0) {
    Result<> checked = CheckStopped(stand_in, alarms, progress, stop);
    if (checked || checked.error().code != kDamaged) return checked;
    spdlog::warn("the standby replays from the plant's checkpoint, because {}", checked.error().message);
  }
  TRY(RealDisk().Remove(options_.pgdata / kStandInPath));
  return Remember(CheckStopped(/*stand_in=*/0, alarms, progress, stop));
}

// A start then takes no shortcut: it checks the files first, and replays from the redo point.
bool Custody::DoubtsFiles(const std::set<PageAlarm>& alarms) {
  TakeRefusal();  // Replay does not outlive one.
  return !alarms.empty() || !refused_.empty() || restart_for_ || disputed_ || deferred_ ||
         (options_.peers != nullptr && options_.peers->last_damage());
}

// 0 if the start must replay from the redo point.
Lsn Custody::ChooseStandIn() const {
  const Result<ControlFile> control = ReadControlFile(options_.pgdata);
  const auto stand_in = control ? ReadStandIn(options_.pgdata, *control) : std::nullopt;
  if (!stand_in || stand_in->position < manifest_->undo_from()) return 0;
  // The standby streams whole segments, so a shorter way saves nothing.
  return stand_in->last_record >= control->redo + options_.layout.segment_bytes ? stand_in->position : 0;
}

// Replay will not write again what came before the stand-in. So each page is verified as it is read, and
// the files that have no such pages are checked now, whatever their stamps.
Result<> Custody::PublishAtStandIn(const FileStamps& files, const ControlFile& control) {
  const Lsn stand_in = manifest_->stand_in();
  if (manifest_->position() < stand_in) return FailDamaged("the spool lacks WAL that it had replayed");
  for (const auto& [path, stamp] : files) {
    const Expectation* expected = manifest_->Find(path);
    if (expected != nullptr && expected->written_at <= control.redo) continue;
    if (!HasLengthAt(*manifest_, stand_in, path, stamp)) return FailDamaged(path + " has the wrong length");
    if (expected != nullptr && (stamp == kAbsent || FileName::Of(path).kind != FileName::kPages))
      notes_.stamps.erase(path);
  }
  TRY(SharePageMap(files, control));
  return publisher_->Publish(*manifest_);
}

Result<> Custody::Load(const OnProgress& progress, const std::stop_token& stop) {
  if (!file_.Exists() && !WasTakenIn(options_.pgdata)) {
    const auto report = [&](uint64_t bytes, uint64_t total) {
      progress("it is reading all of its files once, to know them: " + FormatProgress(bytes, total));
    };
    TRY(TakeIn(options_.pgdata, report, stop));
  }
  TRY(MarkTakenIn(options_.pgdata));
  saved_notes_ = notes_ = TRY(CustodyNotes::Load(RealDisk(), options_.pgdata));
  saved_withheld_ = withheld_ = TRY(LoadWithheld(options_.pgdata));
  manifest_ = TRY(file_.Load());
  manifest_->NoteIfUnproven();
  LoadTagUndo(options_.pgdata, *manifest_);
  saved_position_ = manifest_->position();
  return {};
}

Result<FileStamps> Custody::ListFiles() const {
  FileStamps files = TRY(ReadStamps(options_.pgdata));
  for (std::string& path : manifest_->Paths()) files.emplace(std::move(path), kAbsent);
  return files;
}

Result<> Custody::CheckStopped(Lsn stand_in, const std::set<PageAlarm>& alarms, const OnProgress& progress,
                               const std::stop_token& stop) {
  const ControlFile control = TRY(ReadControlFile(options_.pgdata));
  if (control.system_id != manifest_->head().system_id)
    return FailDamaged("global/pg_control is another cluster's");
  if (!control.in_recovery && !control.unstarted_copy)
    return FailDamaged("global/pg_control is not a standby's");
  if (control.redo < notes_.settled) return FailDamaged("global/pg_control is older than the other files");
  // Last of all, so that a crash while pages were getting theirs left a directory that any release can start.
  if (!control.has_checksums) TRY(DeclareChecksums(options_.pgdata));
  const bool doubts = DoubtsFiles(alarms);
  manifest_->set_stand_in(stand_in);
  checker_.emplace(options_.pgdata, *manifest_,
                   WalTracer::Server{options_.layout, options_.version, control.catalog_version}, control,
                   wal_);
  jobs_.clear();
  const bool defers = stand_in == 0 && !doubts && MayDeferCheck(control);
  deferred_.reset();
  publisher_.reset();
  // The standby reads the file, so a block that it could not use must not pass from the cache here.
  manifest_->blocks().DropUnchanged();
  checks_reads_ = copies_blindly_ = copies_unverified_ = false;
  // As in a base copy. The server would overwrite what is there, at some later time.
  for (const std::string& name :
       RealDisk().List(options_.pgdata / kSubtransactions).value_or(std::vector<std::string>()))
    TRY(RealDisk().Remove(options_.pgdata / kSubtransactions / name));
  owed_.clear();
  wrong_maps_.clear();
  hidden_maps_.clear();
  map_verdict_.reset();
  rereads_maps_ = false;
  restart_for_.reset();
  disputed_.reset();
  within_copy_ = control.within_copy;
  // Until replay touches a copy, it is what the manifest was learned from, or older than a sibling's
  // manifest.
  const bool too_early = control.within_copy && !control.unstarted_copy;
  const auto mode = too_early ? FileChecker::Mode::kTooEarly : FileChecker::Mode::kStopped;

  progress("it is looking for files that changed while it was down");
  // A restartpoint that we did not see may be one that these files never had.
  const bool redo_moved = control.redo != notes_.settled;
  if (stand_in != 0) {
    TRY(checker_->CatchUpTo(stand_in, stop));
    manifest_->ForgetUndo(stand_in);
  } else if (redo_moved && !defers) {
    TRY(checker_->CatchUp(stop));
  }
  const FileStamps files = TRY(ListFiles());
  if (stand_in != 0) TRY(PublishAtStandIn(files, control));
  TRY(CheckLastDamage(control, files, stop));
  FileStamps suspects;
  uint64_t total = 0;
  size_t trusted = 0;
  for (const auto& [path, stamp] : files) {
    const auto known = notes_.stamps.find(path);
    const Expectation* expected = manifest_->Find(path);
    if (known != notes_.stamps.end() && known->second == stamp &&
        !(redo_moved && expected != nullptr && expected->written_at > notes_.settled) &&
        std::ranges::find(alarms, path, &PageAlarm::path) == alarms.end() && !refused_.contains(path)) {
      trusted += stamp != kAbsent;
      // It was judged by an older restartpoint. The first review does that again.
      if (redo_moved && path.ends_with("_vm")) notes_.stamps.erase(known);
      continue;
    }
    suspects.emplace(path, stamp);
    notes_.stamps.erase(path);
    total += stamp.bytes;
  }

  if (defers && (redo_moved || !suspects.empty())) deferred_ = std::exchange(suspects, {});
  const Instant began = Now();
  uint64_t done = 0;
  for (const auto& [path, stamp] : suspects) {
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages) {
      if (stop.stop_requested()) return Fail("stopping");
      progress(fmt::format("it is checking {} files that changed while it was down, or just before: {}",
                           suspects.size(), FormatProgress(done, total)));
      const FileChecker::Checked checked = TRY(checker_->Check(path, page, mode, stop));
      done += checked.bytes;
      more = checked.more;
      if (checked.wrong_bits == FileChecker::WrongBits::kUnsettled) hidden_maps_.insert(path);
      if (checked.unsettled_map) changed_maps_.insert(path);
    }
    if (!hidden_maps_.contains(path)) (too_early ? owed_ : notes_.stamps)[path] = stamp;
  }
  for (const PageAlarm& alarm : alarms) TRY(checker_->Check(alarm, mode, stop));
  const Lsn switched_on = manifest_->head().commit_times_from.value_or(0);
  if (control.keeps_commit_times && switched_on > control.redo && switched_on <= control.reach)
    TRY(SuspendCommitTimes(options_.pgdata));
  ControlFile start = control;
  start.redo = std::max(control.redo, stand_in);
  TRY(WritePreparedFiles(RealDisk(), options_.pgdata,
                         manifest_->prepared().Files(start, options_.version / 10000)));
  // Unsettled pages were not looked at, and may be wrong or too new until replay has written them.
  if (stand_in != 0 || redo_moved || !suspects.empty())
    notes_.open_from = std::max(notes_.open_from, manifest_->position());
  open_from_ = notes_.open_from;
  if (!owed_.empty()) {
    open_from_ = std::numeric_limits<Lsn>::max();
    NeedRestart(RestartCause::kPrompt,
                "it has become consistent, so files that changed while it was down can now be checked");
    on_trial_ = false;
  } else if (on_trial_) {
    open_from_ = std::numeric_limits<Lsn>::max();
    NeedRestart(RestartCause::kPrompt,
                "before it opens, it is checked for what was wrong with the last database");
  }
  OweUnverifiedCopies();
  if (redo_moved) TRY(SyncControlFile(options_.pgdata));
  notes_.settled = control.redo;
  if (trusted == 0 && !too_early && !deferred_) {
    notes_.scrub_after.clear();
    notes_.scrub_began = notes_.scrub_ended = WallNow();
  }
  if (!suspects.empty() && !too_early) {
    spdlog::info("checked {} of the standby's {} files, {}, in {}", suspects.size(),
                 suspects.size() + trusted, FormatBytes(static_cast<double>(done)),
                 FormatSeconds(Seconds(Now() - began)));
  }
  next_review_ = {};
  refused_.clear();
  databases_ = {manifest_->position(), manifest_->DatabasesMade()};
  if (stand_in != 0) return {};
  // Anew, since pages may have been mended beyond a file's end.
  TRY(SharePageMap(suspects.empty() ? files : TRY(ListFiles()), control));
  publisher_->shared().awaits_tags() = deferred_.has_value();
  if (!too_early) TRY(PublishOnce());
  // Lost WAL is traced only as the standby is given it again, so replay cannot wait for that.
  copies_blindly_ = !publisher_->has_published() && (within_copy_ || wal_.Given() < reach_at_start_);
  if (!within_copy_) return {};
  // Nothing is compared while a base copy is replayed, and readers come in before a review has seen its end.
  // So the SLRU segments of a copy that was checked just now are held to what they are.
  for (const std::string& path : publisher_->unread_slrus())
    publisher_->PublishSlru(path, AsBytes(TRY(RealDisk().ReadFile(options_.pgdata / path))));
  return {};
}

void Custody::OweUnverifiedCopies() {
  // Only a checkpoint after a file copy lets the next start begin beyond it.
  std::vector<std::string> copies = manifest_->UnverifiedCopies(checker_->last_checkpoint());
  if (copies_blindly_ && manifest_->CopiesAgain()) {
    std::set<std::string_view> made;
    for (const auto& [end, copy] : manifest_->file_copies()) made.insert(copy.path);
    copies = manifest_->Paths();
    std::erase_if(copies,
                  [&](const std::string& path) { return !made.contains(FileName::Of(path).directory); });
  }
  copies_unverified_ |= !copies.empty();
  for (const std::string& path : copies) {
    notes_.stamps.erase(path);
    owed_.emplace(path, kAbsent);
  }
  if (copies_unverified_) {
    open_from_ = std::numeric_limits<Lsn>::max();
    NeedRestart(RestartCause::kPrompt, "before it opens, a database that replay has copied must be checked");
  }
}

// Without tracing first, the manifest must already know the prepared transactions at the redo point, and
// whether commit times were switched on after it.
bool Custody::MayDeferCheck(const ControlFile& control) const {
  return !control.within_copy && manifest_->position() >= control.redo &&
         wal_.Given() >= control.redo + kLeastSegmentsToDefer * options_.layout.segment_bytes &&
         (!control.keeps_commit_times || manifest_->position() >= control.reach);
}

// After a crash, the WAL is traced and the files are checked while replay runs. Replay needs few pages from
// the disk, since the WAL has their images, and such a read waits for the page's tag. Pages cannot be mended
// under a running standby, so anything that is found calls for a start that checks first.
Result<> Custody::CheckDeferred(const std::stop_token& stop) {
  TRY(PublishOnce());
  if (!publisher_->has_published() || restart_for_) return {};
  publisher_->shared().awaits_tags() = false;
  if (manifest_->CopiesAgain()) {
    NeedRestart(RestartCause::kImmediate, "its files must be checked before replay copies a database");
    return {};
  }
  open_from_ = notes_.open_from = std::max(notes_.open_from, manifest_->position());
  for (; !deferred_->empty(); deferred_->erase(deferred_->begin())) {
    const auto& [path, stamp] = *deferred_->begin();
    if (path.ends_with("_vm")) continue;  // The first review has every map checked.
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages) {
      if (stop.stop_requested()) return Fail("stopping");
      const Result<FileChecker::Checked> checked =
          checker_->Check(path, page, FileChecker::Mode::kChanged, stop);
      if (!checked && checker_->finding()) return ReplayAgainFor(path, checked.error().message);
      more = TRY(checked).more;
    }
    notes_.stamps[path] = stamp;
  }
  deferred_.reset();
  spdlog::info("checked the files that had changed, beside replay");
  return {};
}

Result<> Custody::SharePageMap(const FileStamps& files, const ControlFile& control) {
  publisher_ = TRY(PageMapPublisher::Make(files, manifest_->blocks()));
  TellWithheld();
  // The standby's buffers begin empty.
  for (PageLedger::Withheld& piece : publisher_->shared().withheld())
    publisher_->shared().NoteEvicted(piece, piece.evict_at);
  reach_at_start_ = control.unstarted_copy ? 0 : std::max(control.reach, wal_.Held());
  return {};
}

// Readers wait for this.
Result<> Custody::PublishForReaders(const std::stop_token& stop) {
  if (!within_copy_ && !publisher_->has_published()) {
    TRY(PublishOnce());
    // The tags leave out every page that the WAL traced since the start will write.
    if (publisher_->has_published()) OweUnverifiedCopies();
  }
  if (!publisher_->has_published()) return {};
  if (copies_blindly_) {
    TRY(checker_->CatchUp(stop));
    OweUnverifiedCopies();
    copies_blindly_ = false;
  }
  for (std::vector<std::string>& logs = publisher_->unread_slrus(); !within_copy_ && !logs.empty();
       logs.pop_back()) {
    if (stop.stop_requested()) return Fail("stopping");
    TRY(CheckRunning(logs.back(), 0, FileChecker::Mode::kChanged, /*touched=*/false, stop));
  }
  checks_reads_ = true;
  return {};
}

std::vector<std::string> Custody::TellWithheld() {
  WithheldPages pages = withheld_;
  for (const std::string& path : hidden_maps_) pages[path].add(Interval(0, 1));
  return publisher_->Withhold(pages);
}

// The most urgent cause stands.
void Custody::NeedRestart(RestartCause::Urgency urgency, std::string reason) {
  if (!restart_for_ || urgency < restart_for_->urgency) restart_for_ = {urgency, std::move(reason)};
}

Result<> Custody::Withhold(const WithheldPages& pages) {
  if (pages != withheld_) {
    const WithheldPages before = std::exchange(withheld_, pages);
    std::vector<std::string> failed = TellWithheld();
    for (const auto& [path, set] : pages) {
      if (!before.contains(path) && !publisher_->shared().Find(path) &&
          RealDisk().Exists(options_.pgdata / path))
        failed.push_back(path);
    }
    if (!failed.empty())
      NeedRestart(RestartCause::kPrompt,
                  failed.front() + " has a page in doubt, and only a start can keep readers from it");
  }
  if (saved_withheld_ == withheld_) return {};
  TRY(SaveWithheld(options_.pgdata, withheld_));
  saved_withheld_ = withheld_;
  return {};
}

// A page stays as it was at the start until the standby writes it, so once is enough.
Result<> Custody::PublishOnce() {
  if (publisher_->has_published() || !checker_->HasTraced(reach_at_start_)) return {};
  return publisher_->Publish(*manifest_);
}

Result<> Custody::SpillMarks() {
  const bool restartpoint = std::exchange(spilled_at_, notes_.settled) != notes_.settled;
  Result<> spilled = publisher_->SpillMarks(restartpoint ? 1 : MarkSpiller::kBuffersPerEpoch);
  if (spilled || spilled.error().code != kDamaged) return spilled;
  NeedRestart(RestartCause::kDegraded, spilled.error().message + ", which a start does not need");
  return {};
}

std::optional<PageLedger::Refusal> Custody::TakeRefusal() {
  std::optional<PageLedger::Refusal> refusal = publisher_ ? publisher_->shared().TakeRefusal() : std::nullopt;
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
Result<> Custody::AnswerRefusal(const std::stop_token& stop) {
  const std::optional<PageLedger::Refusal> refusal = TakeRefusal();
  if (!refusal) return {};
  const std::string path = refusal->path.data();
  TRY(CheckRunning(path, refusal->page - refusal->page % Slice::kPages, FileChecker::Mode::kChanged,
                   /*touched=*/false, stop));
  if (refusal->expected == PageLedger::kUnreadable) {
    NeedRestart(RestartCause::kDegraded,
                "it could not read the page map for " + path + ", and a start verifies that again");
  } else if (publisher_->StillRefuses(*refusal)) {  // The manifest may have been found wrong meanwhile.
    NeedRestart(RestartCause::kDegraded, path + " has lost a write, and a start writes it again");
  }
  return {};
}

// A database that replaces a damaged one stays closed until it has been checked in the same place, with a
// restartpoint as late. To get that, it replays up to the present and is restarted.
Result<> Custody::CheckLastDamage(const ControlFile& control, const FileStamps& files,
                                  const std::stop_token& stop) {
  const std::optional<FileFinding> last =
      options_.peers != nullptr ? options_.peers->last_damage() : std::nullopt;
  // After a fork, say, the present may be earlier.
  on_trial_ = last && (control.within_copy || (control.redo < last->settled && !on_trial_));
  if (!last || on_trial_) return {};
  const auto known = notes_.stamps.find(last->path);
  const auto found = files.find(last->path);
  const FileStamp now = found != files.end() ? found->second : kAbsent;
  // Otherwise it is checked as any other that has changed.
  if (now == (known != notes_.stamps.end() ? known->second : kAbsent)) {
    for (uint32_t page = 0, more = 1; more; page += Slice::kPages)
      more = TRY(CheckOwnWork(last->path, page, FileChecker::Mode::kStopped, stop)).more;
  }
  options_.peers->Conclude(/*came_back=*/false);
  return {};
}

// For a file that nothing but our standby seems to have written, so that the manifest may be what is wrong.
Result<FileChecker::Checked> Custody::CheckOwnWork(const std::string& path, uint32_t first_page,
                                                   FileChecker::Mode mode, const std::stop_token& stop) {
  Result<FileChecker::Checked> checked = checker_->Check(path, first_page, mode, stop);
  if (checked || options_.peers == nullptr || !checker_->finding()) return checked;
  const FileFinding finding = *checker_->finding();
  if (const auto last = options_.peers->last_damage()) {
    if (last->what != finding.what) return checked;
    Unlearn(finding);
    checked = checker_->Check(path, first_page, mode, stop);
    if (checked) options_.peers->Conclude(/*came_back=*/true);
    return checked;
  }
  TRY(Consult(finding, stop));
  return checker_->Check(path, first_page, mode, stop);
}

// Whether the shared page map has kept readers from what was found, since the start.
bool Custody::IsRefused(const FileFinding& finding) const {
  return FileName::Of(finding.path).kind == FileName::kPages && publisher_ && publisher_->has_published() &&
         publisher_->shared().Find(finding.path);
}

// Succeeds if the finding was a mistake. Until then no reader is answered, unless the shared page map refuses
// the page.
Result<> Custody::Consult(const FileFinding& finding, const std::stop_token& stop) {
  if (publisher_ && !IsRefused(finding)) publisher_->shared().withholds_all() = true;
  const Peers::Verdict verdict = options_.peers->Consult(finding, stop);
  if (verdict == Peers::Verdict::kBeingTried) {
    disputed_ = finding;
    // Or a start would forget it.
    if (!IsRefused(finding) && notes_.stamps.erase(finding.path) > 0) TRY(SaveNotes());
    return Fail(finding.what + ", and a sibling that has found the same is rebuilding",
                "if that cures it, this mirror rebuilds next");
  }
  if (verdict == Peers::Verdict::kMistake) Unlearn(finding);
  if (verdict == Peers::Verdict::kMistake && publisher_) publisher_->shared().withholds_all() = false;
  disputed_.reset();
  return verdict == Peers::Verdict::kDamage ? FailDamaged(finding.what) : Result<>();
}

void Custody::Unlearn(const FileFinding& finding) {
  manifest_->Unlearn(finding.path, finding.file_pages);
  if (publisher_) publisher_->Withdraw(*manifest_);
  mistake_ = finding.what;
  learned_ = true;
  scrub_.Hurry();
}

Result<Instant> Custody::Work(Lsn replayed, const std::stop_token& stop) {
  return Remember([&]() -> Result<Instant> {
    if (!wrong_maps_.empty()) publisher_->shared().EvictMapsAgain();
    manifest_->ForgetUndo(replayed);
    TRY(checker_->CatchUp(stop));
    if (deferred_) TRY(CheckDeferred(stop));
    if (deferred_) return Now() + kTraceInterval;
    // Before the review, which fails on a full disk.
    if (!disputed_) TRY(PublishForReaders(stop));
    if (Now() >= next_review_) TRY(Review(stop));
    if (map_verdict_ && replayed >= map_verdict_->holds_from)
      publisher_->shared().NoteMapsJudged(std::exchange(map_verdict_, std::nullopt)->judged_to);
    TRY(SpillMarks());
    if (disputed_) TRY(Consult(FileFinding(*disputed_), stop));
    if (within_copy_) return Now() + kTraceInterval;
    TRY(AnswerRefusal(stop));
    if (!jobs_.empty() && Now() >= next_job_) TRY(DoJob(stop));
    if (const std::string* path = scrub_.Next(Now())) TRY(Scrub(*path, stop));
    return std::min({Now() + kTraceInterval, scrub_.ready_at(), jobs_.empty() ? Instant::max() : next_job_});
  }());
}

// Stamps the files that replay has written, queues a check of the others that have changed, and saves.
Result<> Custody::Review(const std::stop_token& stop) {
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
  TRY(checker_->CatchUp(stop));
  within_copy_ = control.within_copy;
  if (copies_blindly_) OweUnverifiedCopies();  // Before the manifest forgets those that are settled.
  databases_ = {manifest_->position(), manifest_->DatabasesMade()};

  if (std::erase_if(forbidden_,
                    [&](const std::string& path) { return !IsForbidden(options_.pgdata / path); }) > 0)
    scrub_.Hurry();
  std::erase_if(wrong_maps_, [&](const std::string& path) { return !files.contains(path); });
  std::erase_if(notes_.stamps, [&](const auto& known) { return !files.contains(known.first); });
  // The manifest has no pages of maps. So each start has them all checked, and the shared page map keeps what
  // was read.
  if (publisher_->has_published() && !within_copy_ && !std::exchange(rereads_maps_, true))
    std::erase_if(notes_.stamps, [](const auto& known) { return known.first.ends_with("_vm"); });
  std::set<std::string> queued;
  for (const Job& job : jobs_) queued.insert(job.path);
  rotten_.clear();
  const bool settles = control.redo > notes_.settled;
  // A bit is wrong only once the record that should have cleared it is settled.
  if (settles) {
    for (Job& job : jobs_) job.first_page = changed_maps_.contains(job.path) ? 0 : job.first_page;
    for (const std::string& path : std::exchange(changed_maps_, {})) notes_.stamps.erase(path);
  }
  for (const auto& [path, stamp] : files) {
    const Expectation* expected = manifest_->Find(path);
    if (expected != nullptr && !expected->rotten.empty() && rotten_.size() < kMaxRottenNamed)
      rotten_.push_back(fmt::format("page {} of {}", *expected->rotten.begin(), path));
    if (queued.contains(path)) continue;
    // What was unsettled when a small file was checked has yet to be compared.
    if (settles && stamp.bytes <= Slice::kBytes &&
        (manifest_->IsBusy(path) ||
         (path.ends_with("_vm") && manifest_->IsBusy(FileName::Of(path).relation)))) {
      notes_.stamps.erase(path);
    }
    FileStamps& stamps = StampsFor(path);
    const auto known = stamps.find(path);
    if (known != stamps.end() && known->second == stamp) continue;
    if (known != stamps.end() && path.ends_with("_vm")) changed_maps_.insert(path);
    const FileStamp before = known != stamps.end() ? known->second : kAbsent;
    const bool only_written =
        before == kAbsent || (before.inode == stamp.inode && before.bytes <= stamp.bytes);
    // A small file is as quickly checked as trusted.
    if (only_written && (within_copy_ || stamp.bytes > Slice::kBytes) && manifest_->IsBusy(path)) {
      stamps[path] = stamp;
    } else {
      jobs_.push_back({path, 0, stamp, !only_written || (known != stamps.end() && !manifest_->IsBusy(path))});
    }
  }
  if (settles) TRY(SyncControlFile(options_.pgdata));
  const auto is_unjudged_map = [&](const Job& job) {
    return job.path.ends_with("_vm") && !hidden_maps_.contains(job.path);
  };
  if (rereads_maps_ && !map_verdict_ && !settles && !within_copy_ &&
      std::ranges::none_of(jobs_, is_unjudged_map))
    map_verdict_ = {control.redo, manifest_->position()};
  manifest_->Settle(control.redo, control.within_copy);
  // An older pg_control would let readers in while some pages are ahead of the rest.
  notes_.open_from = std::max(notes_.open_from, control.reach);
  notes_.settled = manifest_->settled();
  for (const auto& [path, stamp] : files) {
    if (queued.contains(path)) continue;
    for (const uint32_t page : UnguardedSlices(*manifest_, path)) jobs_.push_back({path, page});
  }
  scrub_.Tend(WallNow(), files);
  const bool worth_saving = learned_ || manifest_->position() > saved_position_ + kMostUnsavedWal;
  if ((worth_saving && Now() >= next_save_) || checker_->last_checkpoint() > saved_position_)
    TRY(SaveManifest());
  return SaveNotes();
}

// The WAL that this start has skipped may put the file right. The next start replays it, and judges the file.
// This always fails, though not with kDamaged.
Result<> Custody::ReplayAgainFor(const std::string& path, const std::string& finding) {
  publisher_->shared().withholds_all() = true;
  refused_.insert(path);
  NeedRestart(RestartCause::kImmediate,
              finding + ", and a start from the plant's checkpoint may write it again");
  if (notes_.stamps.erase(path) > 0) TRY(SaveNotes());
  return Fail(finding);
}

// Only a start can clear a map's bit. Until then the map reads as empty and earns no stamp, so each review
// and that start check it.
Result<FileChecker::Checked> Custody::CheckRunning(const std::string& path, uint32_t first_page,
                                                   FileChecker::Mode mode, bool touched,
                                                   const std::stop_token& stop) {
  const Expectation* expected = manifest_->Find(path);
  const bool skipped =
      expected != nullptr && std::min(expected->written_at, manifest_->stand_in()) > manifest_->settled();
  Result<FileChecker::Checked> outcome = touched || skipped ? checker_->Check(path, first_page, mode, stop)
                                                            : CheckOwnWork(path, first_page, mode, stop);
  if (!outcome && skipped && checker_->finding()) TRY(ReplayAgainFor(path, outcome.error().message));
  const FileChecker::Checked checked = TRY(std::move(outcome));
  publisher_->PublishSlru(path, checked.log);
  publisher_->PublishVisibilityMap(path, first_page, checked.map);
  if (checked.unsettled_map) changed_maps_.insert(path);
  if (first_page == 0) wrong_maps_.erase(path);
  if (checked.wrong_bits == FileChecker::WrongBits::kNone) return checked;
  wrong_maps_.insert(path);
  notes_.stamps.erase(path);
  if (hidden_maps_.insert(path).second) {
    TellWithheld();
    TRY(SaveNotes());
  }
  if (checked.wrong_bits == FileChecker::WrongBits::kSettled)
    NeedRestart(RestartCause::kPlanned,
                path + " calls a page all-visible that is not, and a start clears such bits");
  return checked;
}

// Only an operator can end that, so it must not hold up the checks of other files.
bool Custody::SetAsideIfForbidden(const std::string& path) {
  if (!IsForbidden(options_.pgdata / path)) return false;
  forbidden_.insert(path);
  return true;
}

Result<> Custody::DoJob(const std::stop_token& stop) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (SetAsideIfForbidden(job.path)) return {};
  const FileChecker::Checked checked =
      TRY(CheckRunning(job.path, job.first_page, FileChecker::Mode::kChanged, job.touched, stop));
  next_job_ = Now() + FromSeconds(static_cast<double>(checked.bytes) / kJobBytesPerSecond);
  learned_ |= !job.stamp;
  if (job.stamp && !checked.more && !hidden_maps_.contains(job.path))
    StampsFor(job.path)[job.path] = *job.stamp;
  if (job.stamp && checked.more)
    jobs_.push_back({job.path, job.first_page + Slice::kPages, job.stamp, job.touched});
  return jobs_.empty() && learned_ && Now() >= next_save_ ? SaveManifest() : Result<>();
}

Result<> Custody::Scrub(const std::string& path, const std::stop_token& stop) {
  if (SetAsideIfForbidden(path)) {
    scrub_page_ = 0;
    scrub_.FinishFile(WallNow());
    return {};
  }
  const FileChecker::Checked checked =
      TRY(CheckRunning(path, scrub_page_, FileChecker::Mode::kScrub, /*touched=*/false, stop));
  scrub_.Spend(Now(), checked.bytes, backlog_);
  scrub_page_ = checked.more ? scrub_page_ + Slice::kPages : 0;
  if (!checked.more) scrub_.FinishFile(WallNow());
  return {};
}

Result<> Custody::Answer(const PageAlarm& alarm, const std::stop_token& stop) {
  return Remember(checker_->Check(alarm, FileChecker::Mode::kChanged, stop));
}

Result<ByteSource> Custody::Export(const std::stop_token& stop) {
  TRY(checker_->CatchUp(stop));
  // The sibling finds any damage that we have not. If we did not look too, it would ask us again.
  scrub_.Hurry();
  return ExportFlat(*manifest_, RealDisk(), options_.pgdata.parent_path());
}

Result<std::optional<Bytes>> Custody::ReadChecked(const std::string& path, uint32_t first_page, Lsn redo,
                                                  const std::stop_token& stop) {
  if (manifest_->settled() < redo) TRY(Remember(Review(stop)));
  if (disputed_ || within_copy_) return Fail("its files cannot be checked now");
  const FileChecker::Checked checked =
      TRY(Remember(CheckRunning(path, first_page, FileChecker::Mode::kScrub, /*touched=*/false, stop)));
  const Slice& slice = checked.slice.value();
  if (!slice.file_bytes) return std::nullopt;
  if (hidden_maps_.contains(path)) return Bytes(slice.bytes.size());
  return Bytes(slice.bytes.begin(), slice.bytes.end());
}

void Custody::Condemn(const std::string& what) { std::ignore = Remember<void>(FailDamaged(what)); }

Result<> Custody::Rest(const std::stop_token& stop) {
  if (!notes_.damage.empty() || deferred_) return {};
  jobs_.clear();
  TRY(Remember(Review(stop)));
  // What is quick to check now saves the next start from reading the WAL before it can begin.
  while (!within_copy_ && !disputed_ && !jobs_.empty() && !stop.stop_requested()) {
    if (const Job& job = jobs_.front(); job.stamp && job.stamp->bytes > Slice::kBytes) {
      jobs_.pop_front();
    } else {
      TRY(Remember(DoJob(stop)));
    }
  }
  Sleep(kStampTick, {});
  TRY(SaveManifest());
  TRY(SaveNotes());
  TRY(checker_->seal_log().RemoveIfApplied());
  return manifest_->undo_size() > kMostUndoSavedWhileRunning ? SaveTagUndo(options_.pgdata, *manifest_)
                                                             : Result<>();
}

Result<> Custody::SaveManifest() {
  const Instant began = Now();
  TRY(wal_.Sync());
  TRY(file_.Save(*manifest_));
  checker_->seal_log().FreeApplied();
  if (manifest_->undo_size() <= kMostUndoSavedWhileRunning)
    std::ignore = SaveTagUndo(options_.pgdata, *manifest_);
  next_save_ = Now() + (Now() - began) * kRestPerWork;
  saved_position_ = manifest_->position();
  learned_ = false;
  return {};
}

Result<> Custody::SaveNotes() {
  if (notes_ == saved_notes_) return {};
  if (notes_.open_from > saved_notes_.open_from && notes_.damage.empty()) TRY(wal_.Sync());
  TRY(notes_.Save(RealDisk(), options_.pgdata));
  saved_notes_ = notes_;
  return {};
}

Custody::Summary Custody::summary() const {
  return {open_from_,
          saved_position_,
          manifest_ && manifest_->head().unproven,
          notes_.scrub_ended,
          rotten_,
          {wrong_maps_.begin(), wrong_maps_.end()},
          mistake_,
          checks_reads_,
          restart_for_,
          on_trial_ || copies_unverified_,
          databases_,
          manifest_ ? manifest_->position() : 0,
          manifest_ ? manifest_->images_from() : 0,
          saved_withheld_,
          manifest_ ? manifest_->file_copies() : std::map<Lsn, effect::Directory>(),
          deferred_.has_value(),
          publisher_ && !publisher_->has_published() && !copies_blindly_,
          scrub_.late(),
          {forbidden_.begin(), forbidden_.end()}};
}

}  // namespace pgdiode
