// An express report is a report of rights that crosses outside the log, and so ahead of any backlog.
// docs/internals/wire-format.md has the layout.
#pragma once

#include "base/crypto/signature.h"
#include "link/wire/place.h"
#include "link/wire/rights_pieces.h"

namespace pgdiode {

// Each entry bears its own position, so it does not matter how late, how often or in what order these come.
struct ExpressReport {
  SegmentId name;  // The run that carried the log when it was made, and a number that the run uses once.
  RightsReport entries;

  Bytes Sign(const Signer& signer) const;
  // Zeros may follow the signature.
  static std::optional<ExpressReport> Parse(ByteView bytes, const Verifier& verifier);
};

}  // namespace pgdiode
