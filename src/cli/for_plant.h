// The two commands that rebuild a lost plant.
#pragma once

#include "base/disk.h"
#include "cli/commands.h"

namespace pgdiode {

// With `partial`, it goes on without nodes that do not answer, and may stop at a gap.
Result<> ExportForPlant(const Path& config, const Path& out, bool partial, bool use_patches);

// Adds the options that go with `for_plant` to those of `restore`.
Action DeclareRestoreForPlant(CLI::App& app, CLI::Option* for_plant);

}  // namespace pgdiode
