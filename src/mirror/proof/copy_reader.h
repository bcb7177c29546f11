#pragma once

#include "mirror/copy_fetcher.h"
#include "mirror/machine.h"
#include "mirror/witness.h"

namespace pgdiode {

// An Error::code: another try with this copy would do no better.
inline constexpr const char* kCopyOfNoUse = "copy of no use";
inline tl::unexpected<Error> FailOfNoUse(std::string why) {
  return Fail(Error{std::move(why), {}, kCopyOfNoUse});
}

// As CannotFinish(), but with no need for the copy's earlier passes.
bool CannotRead(RunId copy, uint64_t fetched, Outlook outlook);

// What a base copy says of itself, once it has been read to its end.
struct CopyExtent {
  RunId copy = 0;
  RunId log_run = 0;  // The run whose WAL makes it consistent.
  Lsn start = 0;
  Lsn end = 0;
  bool has_checksums = false;
};

// Gets a piece of a main fork, the plant's reading of it, and the pages that the copy leaves out.
using OnPlantPiece = std::function<Result<>(const Piece&, PieceReading, const PageGroup& left_out)>;

// Fetches one of the plant's base copies from the receivers, and digests its pages. It calls `on_wait` after
// each second in which nothing came, and gives up if that fails.
Result<CopyExtent> ReadPlantCopy(const MirrorContext& context, RunId copy, const OnPlantPiece& visit,
                                 const std::function<Result<>()>& on_wait, const std::stop_token& stop);

}  // namespace pgdiode
