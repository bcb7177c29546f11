#pragma once

#include "pagestore/checker.h"
#include "pagestore/page_map_file.h"
#include "pagestore/page_map_publisher.h"

namespace pgdiode {

// Keeps one standby's Manifest in its file, level with the WAL, and shared with each start of the standby.
// docs/internals/page-map.md describes it. For one thread at a time.
class PageMap {
 public:
  // `wal` must outlive this.
  PageMap(Path pgdata, WitnessWal& wal) : pgdata_(std::move(pgdata)), wal_(wal) {}

  bool exists() const { return file_.Exists(); }
  Result<> Load();
  // From a successful Load() on.
  bool loaded() const { return manifest_.has_value(); }
  Manifest& manifest() { return *manifest_; }
  const Manifest& manifest() const { return *manifest_; }

  // Forgets the last start, and follows the WAL again from the redo point, or from `stand_in` unless that is
  // 0. `tags_as_of` is as in Manifest.
  void BeginStart(const WalTracer::Server& server, const ControlFile& control, Lsn stand_in, Lsn tags_as_of);
  // From the WAL that no start can have replayed on, a vacuum's mark leaves its page as it is. Call it before
  // Share().
  void SwitchToMapOnly(const ControlFile& control);
  // From BeginStart() on.
  FileChecker& checker() { return *checker_; }
  // As in FileChecker, but nothing before BeginStart().
  std::optional<FileFinding> finding() const { return checker_ ? checker_->finding() : std::nullopt; }

  // Makes the memory that this start will share, for those files. It has no tags yet.
  Result<> Share(const FileStamps& files, const ControlFile& control);
  // Null from BeginStart() until Share() succeeds.
  PageMapPublisher* publisher() const { return publisher_.get(); }
  // No later record had touched the files when they were shared.
  Lsn reach_at_start() const { return reach_at_start_; }
  // Publishes the tags if the manifest has had the WAL up to there. A page stays as it was at the start until
  // the standby writes it, so once is enough.
  Result<> PublishOnce();
  // Frees the memory of the standby's marks after each restartpoint, or if they take much.
  Result<> SpillMarks(Lsn redo);

  // The manifest was wrong in that, so it learns the file again, and the standby's tags are taken back.
  void Unlearn(const FileFinding& finding);
  // The manifest has learned something that the WAL cannot give again.
  void NoteLearned() { learned_ = true; }

  // Where the next process will begin to follow the WAL.
  Lsn saved_position() const { return saved_position_; }
  // Saves after each of the plant's checkpoints. After much WAL, or as SaveIfLearned(), it saves unless that
  // would take over 2% of the time.
  Result<> SaveIfDue();
  Result<> SaveIfLearned();
  Result<> Save();

 private:
  // No later record has touched the files.
  Lsn ReachOf(const ControlFile& control) const;

  const Path pgdata_;
  WitnessWal& wal_;
  PageMapFile file_{RealDisk(), pgdata_};
  std::optional<Manifest> manifest_;
  std::optional<FileChecker> checker_;
  std::unique_ptr<PageMapPublisher> publisher_;
  Lsn reach_at_start_ = 0;
  Lsn spilled_at_ = 0;  // The redo point at the last SpillMarks().
  Lsn saved_position_ = 0;
  bool learned_ = false;  // Since the last save.
  Instant next_save_;
};

}  // namespace pgdiode
