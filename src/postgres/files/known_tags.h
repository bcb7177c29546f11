#pragma once

#include "postgres/files/copy_piece.h"
#include "postgres/files/expectation.h"

namespace pgdiode {

// What a Manifest needs of the pages that have passed through memory, so that TakeIn() need not read them
// again.
class KnownTags {
 public:
  // For a piece that has been settled against `own`. It replaces what was known of its place.
  void Note(const CopyPiece& piece, ByteView own);
  bool Has(const CopyPiece& piece) const;
  void Forget(const std::string& path) { tags_.erase(path); }
  // One for each page of the file, or none. Those of a piece that must be read are all kUnlearnedTag.
  std::vector<PageTag> Take(std::string_view path);

 private:
  std::map<std::string, std::vector<PageTag>, std::less<>> tags_;
};

}  // namespace pgdiode
