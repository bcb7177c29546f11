#pragma once

#include "mirror/machine.h"
#include "pagestore/copy_check.h"

namespace pgdiode {

// The work in a mirror's Workshop, on real files. Each step is as Machine describes it, and must have ended
// before the next begins.
class Assembly {
 public:
  std::unique_ptr<Transfer> Assemble(const Workshop& workshop, CopyFetcher& fetcher);
  std::unique_ptr<PatchCheck> CheckPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                         const Patient& patient);
  std::unique_ptr<Transfer> Finish(const Workshop& workshop, const Path& directory);

 private:
  KnownTags known_;                   // Of the patch that has just been confirmed.
  std::unique_ptr<CopyCheck> check_;  // Of the copy that is being assembled. It outlives an attempt.
};

}  // namespace pgdiode
