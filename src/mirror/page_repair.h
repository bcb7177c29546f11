// Which of a sibling's pages may replace damaged ones in a stopped standby. It does no I/O.
// journal/repair-by-the-piece.md has the argument.
#pragma once

#include "mirror/witness.h"
#include "pagestore/copy_piece.h"

namespace pgdiode {

inline constexpr Lsn kInvalidPage = UINT64_MAX;
// In a request, for a page that is not wanted. No page is newer.
inline constexpr Lsn kUnwantedPage = kInvalidPage - 1;
inline constexpr Lsn kOldestPage = 1;
// For each page of a piece: its LSN, 0 if it is zeros or missing, or kInvalidPage.
std::vector<Lsn> PageVersions(ByteView bytes, uint32_t first_block);

// The page of its file that a finding of the manifest's names, if it names one.
std::optional<uint32_t> PageOfFinding(std::string_view finding);

// Asks a sibling for the pages that would repair a MiB of a table or an index.
struct PagesRequest {
  std::string path;
  uint32_t index = 0;         // Of that MiB.
  Lsn redo = 0;               // Where the asker's replay begins.
  std::vector<Lsn> versions;  // Of the asker's pages.

  Bytes Encode() const;
  static Result<PagesRequest> Parse(ByteView bytes);
};

// Leaves out of the sibling's whole piece all but the sound pages whose versions in `damaged` are invalid or
// older. One that has changed since `redo` replaces only zeros or an invalid page, since any other may be
// sound.
void KeepPagesForRepair(CopyPiece& piece, const std::vector<Lsn>& damaged, Lsn redo);

// Leaves out the pages that `own` has sound and with the same content. Two mirrors
// that were upgraded at different times differ in which vacuums have moved their pages' LSNs, and each must
// keep its own.
void KeepOwnVacuumedPages(CopyPiece& given, ByteView own);

// An Error::code: ask again once more WAL has come.
inline constexpr const char* kWalAwaited = "WAL awaited";
// Whether pages may be taken from a sibling whose branch was `theirs` after it had read them.
Result<> CheckRepairSource(const Branch& ours, const Branch& theirs);

}  // namespace pgdiode
