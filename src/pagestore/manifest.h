#pragma once

#include <string>
#include <unordered_map>
#include <unordered_set>

#include "pagestore/effects.h"
#include "pagestore/expectation.h"
#include "pagestore/file_name.h"
#include "pagestore/prepared.h"

namespace pgdiode {

// What a standby's files must hold once it has replayed the WAL up to position(). It is learned once, from a
// base copy, and from then on follows the plant's signed WAL and not the files.
//
// What was written after the standby's redo point is *unsettled*: the files may not have it yet, and the next
// start writes it again whatever they hold. All else is settled, and must be on the disk. So is all that came
// before the stand-in checkpoint from which the standby started, if any.
//
// What it has for each page lies in blocks(), which reports failed reads. A record that was applied during
// one must be applied again, and nothing else that was asked may be believed.
class Manifest {
 public:
  struct Head {
    uint64_t system_id = 0;
    Lsn position = 0;       // The end of the last record applied.
    bool unproven = false;  // It is from before 0.4.0, so some files may have been learned from its disk.
    bool full_page_writes = true;          // By the plant's last word of it.
    std::optional<Lsn> commit_times_from;  // While the plant keeps them. 0 if it did so before the copy.
    // Unless it is 0, a later record that only makes a page all-visible leaves the page as it is.
    Lsn map_only_after = 0;
  };

  Manifest() = default;
  explicit Manifest(const Head& head, BlockCache::Ptr blocks = BlockCache::Make())
      : blocks_(std::move(blocks)), head_(head), settled_(head.position), undo_from_(head.position) {}

  BlockCache& blocks() const { return *blocks_; }
  const Head& head() const { return head_; }
  Lsn position() const { return head_.position; }
  Lsn settled() const { return settled_; }

  // The stand-in checkpoint or waypoint from which the standby starts, or 0. Call Rewind() after setting it.
  // The records between the redo point and the stand-in then need not follow again.
  Lsn stand_in() const { return stand_in_; }
  // That start reads from the files only pages that no record has changed between there and here, or that the
  // mirror has put back.
  Lsn tags_as_of() const { return tags_as_of_; }
  void set_stand_in(Lsn position, Lsn tags_as_of = 0) {
    stand_in_ = position;
    tags_as_of_ = std::max(position, tags_as_of);
  }

  // Each file's TagUndo, and the prepared transactions, reach back to any position from this one on.
  Lsn undo_from() const { return undo_from_; }
  size_t undo_size() const { return undo_size_; }
  // No start will need the tags as of an earlier position.
  void ForgetUndo(Lsn replayed);
  Bytes EncodeUndo() const;
  // It does nothing if that is malformed, or was encoded at another position().
  void RestoreUndo(ByteView encoded);

  // Begins again with nothing unsettled. The records after `redo` must follow, even those already applied.
  void Rewind(Lsn redo);
  // Give each effect of the record that ends at `end`, and then Advance(end).
  void Apply(const Effect& effect, Lsn end);
  void Advance(Lsn end) { head_.position = std::max(head_.position, traced_to_ = end); }
  // The standby's redo point has moved. Within a base copy, the files may hold what the WAL has yet to give.
  void Settle(Lsn redo, bool within_copy = false);

  // Null if no such file is expected.
  const Expectation* Find(std::string_view path) const;
  // For what is learned from the file itself.
  Expectation& Edit(std::string_view path);
  // It has been wrong about that file, which has so many pages. That file, and every page's LSN and seal, are
  // learned again as they are next seen.
  void Unlearn(const std::string& path, uint32_t file_pages);
  // Sets Head::unproven if release 0.2.0 has stored this, which knew small files only by their CRC.
  void NoteIfUnproven();
  void set_map_only_after(Lsn position) { head_.map_only_after = position; }
  void MarkUnproven() { head_.unproven = true; }
  std::vector<std::string> Paths() const;
  PreparedTransactions& prepared() { return prepared_; }

  // From which page on the file is unsettled because it, or its directory, was made, cut or removed.
  std::optional<uint32_t> UnsettledFrom(std::string_view path) const;
  bool IsSettled(const Expectation& file, uint32_t page) const {
    return file.unsettled_pages.WrittenAt(page) <= settled_;
  }
  // Whether replay from `from` makes the page right whatever the file holds, because the first record that
  // uses it gives it whole. No checkpoint guarantees that: a promoted server logs images by its own, older
  // redo point. Whoever would leave a torn or blank page to replay must ask this. It says no if it cannot
  // tell.
  bool CanRebuild(std::string_view path, uint32_t page, Lsn from) const;
  // The end of the last unsettled record that removes the page, or makes its file anew. 0 if there is none.
  Lsn RemovedAt(std::string_view path, uint32_t page) const;
  // Whether replay may be writing the file.
  bool IsBusy(std::string_view path) const;

  // From a redo point at or after this, up to position(), each page's first change came with its image.
  Lsn images_from() const { return images_from_; }

  // The unsettled file-copy records, by their ends. A start would copy those files again, as they are then.
  const std::map<Lsn, effect::Directory>& file_copies() const { return file_copies_; }
  bool CopiesAgain() const { return !file_copies_.empty(); }
  // The files that those records make, from the first whose source the WAL changes later. The manifest no
  // longer knows what that source must hold, so replay would copy any damage unseen. Only records that end by
  // `until` count.
  std::vector<std::string> UnverifiedCopies(Lsn until) const;
  // When each database was last made or moved, by DatabaseOf(). Not those that the base copy brought.
  std::map<std::string, Lsn, std::less<>> DatabasesMade() const;

  // Applying what these give, in order, to an empty manifest with the same file makes this one. blocks() must
  // have been flushed.
  Bytes EncodeWhole() const;
  Bytes EncodeChanges() const;
  void ForgetChanges() {
    changed_.clear();
    ++epoch_;
  }
  // False, with the manifest in no useful state, if they are malformed.
  [[nodiscard]] bool Merge(ByteView encoded);
  // Their parts: a head, and then an entry for each file.
  void EncodeHead(ByteWriter& out) const;
  void EncodeEntry(ByteWriter& out, const std::string& path, Expectation::Encoding encoding) const;
  [[nodiscard]] bool MergeHead(ByteReader& in);
  [[nodiscard]] bool MergeEntry(ByteReader& in, Expectation::Encoding encoding);

 private:
  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  template <typename T>
  using ByPath = std::unordered_map<std::string, T, Hash, std::equal_to<>>;
  struct Cut {
    Lsn lsn = 0;
    uint32_t block = 0;
  };

  void Do(const effect::Page& page, Lsn end);
  void Do(const effect::MapBit& bit, Lsn end);
  void Do(const effect::Fork& fork, Lsn end);
  void Do(const effect::Truncation& truncation, Lsn end);
  void Do(const effect::Drop& drop, Lsn end);
  void Do(const effect::Directory& directory, Lsn end);
  void Do(const effect::Cells& cells, Lsn end);
  void Do(const effect::Expiry& expiry, Lsn end);
  void Do(const effect::Whole& whole, Lsn end);
  void Do(const effect::Prepared& prepared, Lsn end);
  void Do(const effect::Finished& finished, Lsn end);
  void Do(const effect::Checkpoint& checkpoint, Lsn end);
  void Do(const effect::Restart& restart, Lsn end);
  void Do(const effect::FullPageWrites& setting, Lsn end);
  void Do(const effect::CommitTimes& setting, Lsn end);
  bool MayLackImage(const Expectation& file, const effect::Page& page) const;
  void NoteHistory(Expectation& file, const effect::Page& page, Lsn end);
  void SettleCommitTimes(bool within_copy);

  // The files hold every change up to here.
  Lsn flushed() const { return std::max(settled_, stand_in_); }
  void NoteUndo(std::string_view path, Expectation& file, const TagUndo::Change& change);
  bool IsNew(Lsn end) const { return end > head_.position; }
  Expectation* FindMutable(std::string_view path);
  Expectation& Edit(const effect::Page& page);
  void NoteCut(std::string_view path, uint32_t block, Lsn end);
  void Erase(const std::string& path);
  void EraseSegments(const std::string& fork, uint32_t from);
  std::vector<std::string> PathsIn(std::string_view directory) const;
  Bytes Encode(const std::vector<std::string>& paths) const;

  BlockCache::Ptr blocks_ = BlockCache::Make();
  Head head_;
  Lsn settled_ = 0;
  Lsn stand_in_ = 0;
  Lsn tags_as_of_ = 0;
  Lsn undo_from_ = 0;
  size_t undo_size_ = 0;
  std::set<std::string, std::less<>> undo_paths_;
  std::map<Lsn, effect::Directory> file_copies_;
  // Not stored, since the WAL after the redo point gives them again.
  Lsn traced_to_ = 0;       // Since Rewind().
  Lsn last_redo_ = 0;       // Of the plant's last checkpoint.
  Lsn setting_at_ = 0;      // The last record that switched full_page_writes.
  bool restarted_ = false;  // And nothing has shown that setting since.
  Lsn images_from_ = 0;
  ByPath<Expectation> files_;
  PreparedTransactions prepared_;
  ByPath<std::vector<Cut>> cuts_;  // Unsettled ones, by a fork's, a file's or a directory's path.
  std::unordered_set<std::string, Hash, std::equal_to<>> changed_;
  Bytes cells_;         // Working space.
  uint64_t epoch_ = 1;  // Until it moves, a file that was edited stays in `files_` and in `changed_`.
};

}  // namespace pgdiode
