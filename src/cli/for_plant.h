// The two commands that rebuild a lost plant.
#pragma once

#include <set>

#include "base/disk.h"
#include "cli/commands.h"
#include "link/wire/place.h"

namespace pgdiode {

// With `partial`, it goes on without nodes that do not answer, and may stop at a gap. The operator vouches
// for `plants_runs`.
Result<> ExportForPlant(const Path& config, const Path& out, bool partial, bool use_patches,
                        const std::set<RunId>& plants_runs);

// Adds the options that go with `for_plant` to those of `restore`.
Action DeclareRestoreForPlant(CLI::App& app, CLI::Option* for_plant);

}  // namespace pgdiode
