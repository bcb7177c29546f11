#pragma once

#include "pagestore/copy_piece.h"
#include "primary/backup/relation_files.h"
#include "sender/copy_shipper.h"

namespace pgdiode {

// What a sender remembers of the plant's files. To lose it costs bytes on the link and nothing else.
struct SentFiles {
  // The copy under way: its first pass began at `base`, and these pages lie in the first `bytes` of `run`
  // or in the passes before it.
  RunId run = 0;
  uint64_t bytes = 0;
  Lsn base = 0;
  std::map<std::string, uint32_t> pages;  // How many, by path.
  // Each database's directory, with the start of the first copy that had it. Zero for those that this sender
  // found there, which may be of any age. The same for each PG_VERSION, which marks a database's home.
  std::map<std::string, Lsn> directories;

  // From the start of its file.
  static uint32_t PagesThrough(const CopyPiece& piece);
  // Not if it has grown: a file that was being copied on the plant gains pages that look old.
  bool Covers(const CopyPiece& piece) const;

  Bytes Encode() const;
  static std::optional<SentFiles> Parse(ByteView bytes);
};

// One reading of the plant's files, sent as pieces. It leaves out the pages that mirrors have: from passes
// that were interrupted, or, in a patch, from the log. For one thread at a time.
class CopyPass {
 public:
  // Make this before asking the primary for the backup. SentFiles are kept in `file`.
  CopyPass(const Shipyard& yard, Disk& disk, Path file, WallTime wall, CopyCarrier* carrier = nullptr);

  // If it may, tell it the plant's relations first.
  bool MayBePatch() const { return shipper_.ledger().copies.patch_since != 0 && !shipper_.on_disks(); }
  void NoteRelations(RelationFiles relations) { relations_ = std::move(relations); }

  Result<> Begin(const BackupStart& start);
  // As in CopyShipper. It also saves the progress, and so may wait for the disk.
  Result<bool> HasRoom(Instant now);
  void AddDirectory(const std::string& path) { listing_.directories.insert(path); }
  // Takes each file's pieces whole and in order.
  Result<> Add(CopyPiece piece, Instant now);
  Result<bool> Finish(Lsn consistent_at, Instant now, uint64_t read_ahead = 0);
  // After a failure, wait a moment for this. Then Abandon() saves all that a later pass can build on.
  // On disks, it waits for the log to be shipped past what they hold.
  bool AllHasLeft(Instant now);
  void Abandon(Instant now) { SaveProgress(now, /*at_once=*/true); }

 private:
  // A piece that a later pass cannot build on yet.
  struct Unsafe {
    std::string path;
    uint32_t pages = 0;  // Of its file, to its end.
    uint64_t end = 0;    // In the run.
    Instant read_at;
    std::optional<Lsn> committed;  // The plant's commits, as of a time after that.
  };

  Lsn BaseOf(const CopyPiece& piece) const;
  void SaveProgress(Instant now, bool at_once);
  Result<bool> Drain(Instant now);

  const Shipyard& yard_;
  Disk& disk_;
  const Path file_;
  CopyShipper shipper_;
  CopyBasis basis_{.pieces = true};
  Lsn start_ = 0;
  bool unsummed_ = false;
  SentFiles sent_;
  RelationFiles relations_;
  std::deque<Unsafe> unsafe_;
  uint64_t position_ = 0;
  Instant save_at_;
  CopyListing listing_;
  bool listed_ = false;
  Bytes unshipped_;
  size_t shipped_ = 0;  // Of those.
};

}  // namespace pgdiode
