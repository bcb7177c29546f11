#pragma once

#include "base/disk.h"
#include "base/fd.h"
#include "pagestore/copy_piece.h"

namespace pgdiode {

// What the file in `pgdata` has in a piece's place: less, or nothing, if it is short or missing.
Result<Bytes> ReadPlaceOf(const CopyPiece& piece, const Path& pgdata);

// CopyPiece::Settle() against that, which it returns if any page was left out.
Result<Bytes> SettlePiece(CopyPiece& piece, const Path& pgdata,
                          const std::function<bool(ByteView)>& trusts_hints,
                          CopyPiece::Flags flags = CopyPiece::Flags::kAsOnPlant);

// Writes the pieces of a copy into a data directory, over whatever is there. Any of it can be done again
// after a crash. The kernel starts on each piece at once, so that Sync() has little to wait for.
class PieceWriter {
 public:
  explicit PieceWriter(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Pages that are left out stay as they are.
  Result<> Put(const CopyPiece& piece);
  Result<> Sync();
  // Makes the directory hold just what is listed, at those sizes, and syncs it.
  Result<> Finish(const CopyListing& listing);

 private:
  Result<> MakeDirectory(const Path& relative);

  const Path pgdata_;
  std::map<std::string, Fd> unsynced_files_;
  std::set<Path> unsynced_directories_;
  bool may_have_waypoint_ = true;
};

}  // namespace pgdiode
