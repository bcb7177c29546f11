// Makes a data directory from the plant's signed copies, for `restore --for-plant` and for a restore across a
// patch.
#pragma once

#include "base/root_directory.h"
#include "pagestore/piece_writer.h"
#include "past/restore/stock_settings.h"

namespace pgdiode {

// PostgreSQL does not start without this file, so it is written last.
inline constexpr const char* kControlFile = "global/pg_control";

// Lays one pass of a copy, or a patch, over whatever `pgdata` has. A page that it leaves out must be there,
// and must match its digest. Otherwise this fails with kMisfit.
class PassUnpacker {
 public:
  // Without `summed`, whatever wrote the pages in `pgdata` has left their checksums as they were.
  explicit PassUnpacker(const Path& pgdata, bool summed = true)
      : pgdata_(pgdata), summed_(summed), pieces_(pgdata) {}

  Result<> Add(ByteView bytes);
  // Makes `pgdata` hold just what is listed, less pg_control. Returns that listing.
  Result<CopyListing> Finish();
  const Bytes& control() const { return control_; }

 private:
  Result<> Put(CopyPiece& piece);

  const Path pgdata_;
  const bool summed_;
  CopyParser parser_;
  PieceWriter pieces_;
  std::optional<CopyListing> listing_;
  Bytes control_;
};

// Has stock PostgreSQL replay the WAL in `pgdata` up to `target`, and changes nothing else in any page.
// Afterwards the directory is good only for the returned unpacker.
Result<std::unique_ptr<PassUnpacker>> ReplayUpToPatch(const Path& pgdata, SettingValues required,
                                                      const RecoveryTarget& target, const Path& postgres,
                                                      const RootDirectory& root);

}  // namespace pgdiode
