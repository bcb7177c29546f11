// What the files of a copy must hold, by the pieces that came. They may lie on a mirror's disk for hours
// before it has a manifest of them, and nothing is learned from them until they are held against this.
#pragma once

#include "base/disk.h"
#include "postgres/files/known_tags.h"

namespace pgdiode {

struct CopySums {
  using Place = std::pair<std::string, uint32_t>;  // A piece's path and index.

  std::map<Place, uint32_t> pieces;  // The CRC-32C of each, with the pages that it left out.
  std::optional<CopyListing> listing;

  // For a piece that has been settled against `own`. It replaces what was known of its place.
  void Note(const CopyPiece& piece, ByteView own);

  Bytes Encode() const;
  // Adds what Encode() gave. False if that is malformed.
  [[nodiscard]] bool Merge(ByteView encoded);
};

// Sums on disk, which are only ever added to.
class SumsFile {
 public:
  // It makes a missing file, and ignores a damaged end.
  static Result<SumsFile> Open(const Path& path);

  const CopySums& found() const { return found_; }
  // Durable once it returns.
  Result<> Append(const CopySums& sums);

 private:
  std::shared_ptr<File> file_;
  uint64_t end_ = 0;
  CopySums found_;
};

}  // namespace pgdiode
