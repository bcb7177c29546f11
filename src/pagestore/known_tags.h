#pragma once

#include "pagestore/copy_piece.h"
#include "pagestore/expectation.h"

namespace pgdiode {

// What a Manifest needs of the pages that have passed through memory, so that TakeIn() need not read them
// again.
class KnownTags {
 public:
  // From now on, the tags that exceed a BlockCache go to a scratch file in that directory.
  Result<> SpillTo(const Path& directory);

  // For a piece that has been settled against `own`. It replaces what was known of its place.
  void Note(const CopyPiece& piece, ByteView own);
  bool Has(const CopyPiece& piece) const;
  void Forget(const std::string& path) { tags_.erase(path); }
  // One for each page of the file, or none. Those of a piece that must be read are all kUnlearnedTag.
  // It fails if any tag has been lost since the last call.
  Result<std::vector<PageTag>> Take(std::string_view path);

 private:
  BlockCache::Ptr blocks_ = BlockCache::Make();
  std::map<std::string, PagedArray<PageTag>, std::less<>> tags_;
};

}  // namespace pgdiode
