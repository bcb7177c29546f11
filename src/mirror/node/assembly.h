// The work in a mirror's Workshop, on real files. Each Transfer is as Machine describes it.
#pragma once

#include "mirror/machine.h"

namespace pgdiode {

std::unique_ptr<Transfer> StartAssembling(const Workshop& workshop, CopyFetcher& fetcher);
std::unique_ptr<PatchCheck> StartCheckingPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                               const Patient& patient);
std::unique_ptr<Transfer> StartFinishing(const Workshop& workshop, const Verifier& verifier,
                                         const Path& directory);

}  // namespace pgdiode
