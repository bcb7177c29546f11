#pragma once

#include "pagestore/manifest.h"

namespace pgdiode {

// The page map in a data directory: the blocks of a Manifest's arrays, and a catalog that has the rest of it.
// The catalog is one batch with all files, and then a batch for each save. docs/internals/page-map.md has the
// format.
class PageMapFile {
 public:
  PageMapFile(Disk& disk, const Path& pgdata) : disk_(disk), path_(pgdata / kPageMapName) {}

  // Whether it does, or the pgdiode.manifest of an earlier release, which Load() converts.
  bool Exists() const { return disk_.Exists(path_) || disk_.Exists(OldPath()); }
  // Reads only the catalog. Fails with kDamaged if that is not whole.
  Result<Manifest> Load(BlockCache::Ptr blocks = BlockCache::Make());
  // Begins a new file for a manifest that has none. It replaces any other at the first Save().
  Result<> Create(Manifest& manifest);
  // For the manifest of the last Load() or Create(). It writes only what has changed. After a failure or a
  // crash, the file has this manifest or that of an earlier call.
  Result<> Save(Manifest& manifest);

 private:
  Path DraftPath() const { return path_.string() + ".new"; }
  Path OldPath() const { return path_.parent_path() / "pgdiode.manifest"; }

  Disk& disk_;
  const Path path_;
  PagedBytes catalog_;
  uint64_t first_batch_bytes_ = 0;
  bool is_draft_ = false;
};

}  // namespace pgdiode
