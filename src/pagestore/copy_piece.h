// What the run of a base copy holds: a piece for each MiB of each file, and then a listing. A piece may leave
// out pages that its reader should have already, and then gives their digest. docs/internals/wire-format.md
// has the layout.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <variant>

#include "base/result.h"
#include "pagestore/page_mask.h"

namespace pgdiode {

// An Error::code: the files that a copy builds on are not what it takes them for. No retry will change that.
inline constexpr const char* kMisfit = "misfit";

struct CopyPiece {
  static constexpr size_t kBytes = kPagesPerPiece * kPageBytes;

  std::string path;
  uint64_t file_bytes = 0;
  uint32_t index = 0;     // In its file. An empty file has one piece, which is empty.
  bool unsummed = false;  // The plant keeps no checksums.
  PieceMap left_out;
  PieceMap all_visible;  // Which of those pages are. A plant without checksums moves no LSN to mark one.
  PageDigest digest{};   // Of those pages.
  Bytes bytes;           // All the rest.
  PieceMap retouched;    // Only in a stored patch: those left out that Retouch() must write again.

  uint64_t offset() const { return uint64_t{index} * kBytes; }
  size_t size() const { return std::min<uint64_t>(kBytes, file_bytes - offset()); }
  uint32_t first_block() const;

  // For a piece that is whole. It leaves out the pages that have a mask and last changed before `base`.
  void LeaveOutBefore(Lsn base);
  // Fails with kMisfit unless `own`, which is this piece's place in the reader's file, has the pages that are
  // left out.
  Result<> CheckAgainst(ByteView own) const;
  // Whether a page that is left out may stay without PD_ALL_VISIBLE, which only a standby's may.
  enum class Flags { kAsOnPlant, kMayLack };
  // The same, and then readies it for writing. Its pages get checksums if the plant keeps none. Of those left
  // out, it marks the ones that lack a checksum, have another mark of visibility than the plant's, or have
  // hints that fail `trusts_hints(page)`.
  Result<> Settle(ByteView own, const std::function<bool(ByteView)>& trusts_hints,
                  Flags flags = Flags::kAsOnPlant);
  // Takes those in from `own`, with no hints and the plant's mark. It changes nothing else of them, so the
  // result is the same from a page that it has written already, even in part.
  void Retouch(ByteView own);
  // Calls `visit(offset in the piece, bytes)` for each stretch that is not left out.
  Result<> ForEachStretch(const std::function<Result<>(size_t, ByteView)>& visit) const;

  Bytes Encode() const;
  bool operator==(const CopyPiece&) const = default;
};

// All that the data directory holds.
struct CopyListing {
  std::map<std::string, uint64_t> files;  // With their sizes.
  std::set<std::string> directories;      // Of databases and tablespaces.

  Bytes Encode() const;
  bool operator==(const CopyListing&) const = default;
};

using CopyRecord = std::variant<CopyPiece, CopyListing>;

// Finds the records in a copy's bytes, however those are cut.
class CopyParser {
 public:
  void Add(ByteView bytes);
  // Nothing until more is added. It refuses a path that does not belong in a copy, with the code kDamaged.
  Result<std::optional<CopyRecord>> Next();
  // The bytes of the records so far.
  uint64_t position() const { return position_; }

 private:
  Bytes held_;
  size_t used_ = 0;
  uint64_t position_ = 0;
};

// Gives a copy's bytes a stretch at a time, and then an empty one.
using CopySource = std::function<Result<Bytes>()>;
// Calls `visit(piece, the position after it)` for each piece, and reads the source to its end.
Result<CopyListing> ReadPieces(const CopySource& source,
                               const std::function<Result<>(CopyPiece&, uint64_t)>& visit);

}  // namespace pgdiode
