// The first reading of the files: which frames are signed, and where each WAL segment's lie.
#pragma once

#include "base/crypto/key_ring.h"
#include "ops/audit/findings.h"

namespace pgdiode {

// Frames that lie one after another in a file.
struct Span {
  std::shared_ptr<const Path> path;
  bool padded = false;  // To whole symbols, as in a spool.
  uint64_t from = 0;
  uint64_t to = 0;
  std::optional<Secret> key;  // Of a sealed export.
};

// Signed frames of one run within one WAL segment, with no hole. Memory grows with these, and not with
// frames.
struct Passage {
  uint64_t system_id = 0;
  RunId run = 0;
  Lsn start = 0;
  Lsn end = 0;
  LogDigest digest;  // At `end`. Its `previous` is the same throughout, and so names the WAL segment.
  std::vector<Span> spans;

  // Takes in `next` if that is where this goes on.
  bool Extend(const Passage& next);
};

struct Survey {
  Findings findings;
  std::vector<Passage> passages;
};

// `advance` is told of the bytes read. A segment file that a running node has just evicted is passed over.
using Advance = std::function<void(uint64_t bytes)>;
Result<Survey> SurveySegmentFile(Disk& disk, const Path& path, const Verifier& verifier,
                                 const Advance& advance);
Result<Survey> SurveyExport(Disk& disk, const Path& path, const Verifier& verifier, const KeyRing& keys,
                            const Advance& advance);

}  // namespace pgdiode
