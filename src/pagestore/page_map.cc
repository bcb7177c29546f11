#include "pagestore/page_map.h"

#include "pagestore/early_releases.h"
#include "pagestore/stand_in.h"

namespace pgdiode {
namespace {

constexpr int kRestPerSave = 50;
// After a kill, a start from a stand-in traces the WAL since the last save: 5 s of it at 50 MB/s.
constexpr Lsn kMostUnsavedWal = 256 << 20;

}  // namespace

Result<> PageMap::Load() {
  manifest_ = TRY(file_.Load());
  manifest_->NoteIfUnproven();
  if (WasRunByEarlyRelease(pgdata_)) manifest_->MarkUnproven();
  LoadTagUndo(pgdata_, *manifest_);
  saved_position_ = manifest_->position();
  return {};
}

void PageMap::BeginStart(const WalTracer::Server& server, const ControlFile& control, Lsn stand_in,
                         Lsn tags_as_of) {
  manifest_->set_stand_in(stand_in, tags_as_of);
  checker_.emplace(pgdata_, *manifest_, server, control, wal_);
  publisher_.reset();
  // The standby reads the file, so a block that it could not use must not pass from the cache here.
  manifest_->blocks().DropUnchanged();
  if (pg::FormatOf(server.version / 10000).prune_sets_visible) manifest_->set_map_only_after(0);
}

Lsn PageMap::ReachOf(const ControlFile& control) const {
  return control.unstarted_copy ? 0 : std::max(control.reach, wal_.Held());
}

// An earlier start may have given pages the LSN of any record so far, so replay goes on doing that for those
// records. Every later start must agree, so without a save this one switches nothing.
void PageMap::SwitchToMapOnly(const ControlFile& control) {
  manifest_->set_map_only_after(std::max(manifest_->position(), ReachOf(control)));
  if (!Save()) manifest_->set_map_only_after(0);
}

Result<> PageMap::Share(const FileStamps& files, const ControlFile& control) {
  publisher_ = TRY(PageMapPublisher::Make(files, manifest_->blocks()));
  publisher_->shared().set_map_only_after(manifest_->head().map_only_after);
  reach_at_start_ = ReachOf(control);
  return {};
}

Result<> PageMap::PublishOnce() {
  if (publisher_->has_published() || !checker_->HasTraced(reach_at_start_)) return {};
  return publisher_->Publish(*manifest_);
}

Result<> PageMap::SpillMarks(Lsn redo) {
  const bool restartpoint = std::exchange(spilled_at_, redo) != redo;
  return publisher_->SpillMarks(restartpoint ? 1 : MarkSpiller::kBuffersPerEpoch);
}

void PageMap::Unlearn(const FileFinding& finding) {
  manifest_->Unlearn(finding.path, finding.file_pages);
  if (publisher_) publisher_->Withdraw(*manifest_);
  learned_ = true;
}

Result<> PageMap::SaveIfDue() {
  const bool much_wal = manifest_->position() > saved_position_ + kMostUnsavedWal;
  if ((much_wal && Now() >= next_save_) || checker_->last_checkpoint() > saved_position_) return Save();
  return SaveIfLearned();
}

Result<> PageMap::SaveIfLearned() { return learned_ && Now() >= next_save_ ? Save() : Result<>(); }

Result<> PageMap::Save() {
  const Instant began = Now();
  TRY(wal_.Sync());
  const Result<> undo = DraftTagUndo(pgdata_, *manifest_);
  TRY(file_.Save(*manifest_));
  checker_->seal_log().FreeApplied();
  if (undo) std::ignore = KeepTagUndo(pgdata_);
  next_save_ = Now() + (Now() - began) * kRestPerSave;
  saved_position_ = manifest_->position();
  learned_ = false;
  return {};
}

}  // namespace pgdiode
