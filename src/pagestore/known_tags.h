#pragma once

#include "pagestore/copy_piece.h"
#include "pagestore/expectation.h"
#include "pagestore/page_seal.h"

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
  void Forget(const std::string& path) { files_.erase(path); }

  struct Pages {
    // One for each page of the file, or none. Those of a piece that must be read are all kUnlearnedTag.
    std::vector<PageTag> tags;
    std::vector<PageSeal> seals;  // Zeros, or nothing, for a page that needs none.
  };
  // It fails if any tag or seal has been lost since the last call.
  Result<Pages> Take(std::string_view path);

 private:
  struct File {
    PagedArray<PageTag> tags;
    PagedArray<PageSeal> seals;
  };

  BlockCache::Ptr blocks_ = BlockCache::Make();
  std::map<std::string, File, std::less<>> files_;
};

}  // namespace pgdiode
