#pragma once

#include "link/spool/spool.h"

namespace pgdiode {

// The frames that a receiver stored before it learnt that their key no longer vouched for them. Whoever was
// offered those would ask for them for ever, and for no other run. They stay in the spool, since a revocation
// can be moved on. No index names keys, so they are found as they are asked for. Thread-safe.
class RevokedFrames {
 public:
  RevokedFrames(Spool& spool, Verifier verifier) : spool_(spool), verifier_(std::move(verifier)) {}

  // As Spool::ReadBatch(), but it ends before the first such frame.
  Result<std::vector<Frame>> ReadSound(RunId run, uint64_t from, uint64_t until, Spool::Cursor& cursor);
  // The positions in `run` that are known to be such.
  Intervals Of(RunId run) const;

 private:
  Result<uint64_t> EndOfKey(const Frame& frame);

  struct Found {
    std::optional<Extent> revoked_at;  // As the key file had it then.
    Intervals positions;
  };

  Spool& spool_;
  const Verifier verifier_;
  mutable Guarded<std::map<std::pair<RunId, KeyId>, Found>> found_;
};

}  // namespace pgdiode
