#pragma once

#include "base/disk.h"
#include "postgres/files/manifest.h"

namespace pgdiode {

// A Manifest in the data directory: one record with all of it, then a record for each batch of changes. Any
// prefix of those is a true, older manifest.
class ManifestFile {
 public:
  ManifestFile(Disk& disk, const Path& pgdata) : disk_(disk), path_(pgdata / "pgdiode.manifest") {}

  bool Exists() const { return disk_.Exists(path_); }
  // Fails with kDamaged if not even the first record is whole.
  Result<Manifest> Load();
  Result<> Save(Manifest& manifest);
  // Takes what another's Manifest::EncodeWhole() gave.
  Result<> Replace(ByteView encoded);

 private:
  Disk& disk_;
  const Path path_;
  uint64_t first_bytes_ = 0;
  std::optional<uint64_t> end_;  // Unless it must be written afresh.
};

}  // namespace pgdiode
