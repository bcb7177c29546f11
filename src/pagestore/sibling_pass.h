// One reading of a standby's files for a sibling. It sends the same pieces as the plant does, less those that
// the sibling holds from a pass that was interrupted.
#pragma once

#include "pagestore/copy_piece.h"
#include "pagestore/stamps.h"

namespace pgdiode {

// The first bytes of one of the sending standby's files, as one pass has them.
struct PassFile {
  FileStamp stamp;  // From before it was read. Its time is 0 if the file may since have changed unseen.
  Lsn redo = 0;     // The bytes hold every change before this.
  uint64_t bytes = 0;

  bool operator==(const PassFile&) const = default;
};
using PassFiles = std::map<std::string, PassFile>;

Bytes EncodePassFiles(const PassFiles& files);
std::optional<PassFiles> ParsePassFiles(ByteView bytes);

// What a pass is to send. It goes through the files in this order.
struct PassPlan {
  PassFiles files;
  std::set<std::string> directories;  // As in CopyListing.
};
// For a standby that has finished a restartpoint at `redo`. It leaves out backup_label and global/pg_control,
// which must be read last.
Result<PassPlan> PlanPass(const Path& pgdata, Lsn redo, WallTime now);

// How many bytes at the start of a planned file need not be read or sent.
uint64_t UnchangedBytes(const PassFiles::value_type& planned, const PassFiles& held);

// Fills in a piece's bytes, as far as its file now goes. False if the file is gone.
using PieceReader = std::function<Result<bool>(CopyPiece&)>;
// Calls `send` for each piece that the holder of `held` needs, and returns what its directory then holds.
Result<CopyListing> SendPass(const PassPlan& plan, const PassFiles& held, const PieceReader& read,
                             const std::function<Result<>(const CopyPiece&)>& send);

// The receiving mirror's durable record of what it holds, in two files of a directory.
class PassRecord {
 public:
  // It holds nothing.
  PassRecord(Disk& disk, Path directory) : disk_(disk), directory_(std::move(directory)) {}
  // The same if those are missing or damaged.
  static Result<PassRecord> Load(Disk& disk, const Path& directory);

  // As of Load().
  const PassFiles& held() const { return held_; }
  // Call before any piece of the pass is written.
  Result<> Begin(const PassFiles& planned);
  // This piece, and all of the pass before it, are durable.
  Result<> Advance(const CopyPiece& piece) const;
  Result<> Remove() const;

  static constexpr const char* kPlanName = "pass";
  static constexpr const char* kPositionName = "pass-position";

 private:
  Disk& disk_;
  const Path directory_;
  PassFiles held_;
  uint64_t number_ = 0;  // Of the pass. A position counts only with the plan that has its number.
};

}  // namespace pgdiode
