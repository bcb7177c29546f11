// Holds a mirror's pages against one of the plant's base copies, as it passes. Nothing of the copy is stored.
// A patch, or the last pass of a copy that was resumed, has a digest of all that it leaves out, so it will
// do.
#pragma once

#include "mirror/proof/early_digests.h"
#include "mirror/proof/own_pages.h"

namespace pgdiode {

struct CopyFindings {
  uint64_t same_pages = 0;
  std::map<Piece, Evidence> pieces;  // The plant's, of those that seemed to differ or were asked for.
};

// Returns once the findings can be weighed: the copy has ended and is proven to be of this history, and, if
// a digest seemed to differ or torn pages cannot be told by their checksums, the standby's files have passed
// its end.
Result<CopyFindings> CompareWithCopy(const MirrorContext& context, const OwnPages& own, RunId copy,
                                     const std::function<bool(const Piece&)>& asked_for,
                                     std::optional<EarlyDigests> early, const std::stop_token& stop);

}  // namespace pgdiode
