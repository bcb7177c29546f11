// Files that a short and healthy run never leaves, or leaves with their fields blank. Each is written by the
// code that a node uses, and has values that formats_test.cc knows.
#pragma once

#include "base/disk.h"
#include "ops/node/config.h"

namespace pgdiode {

// The two configurations lend their keys.
Result<> WriteSamples(const Path& directory, const SenderConfig& sender, const MirrorConfig& mirror);
// For these, `directory` is inside that of WriteSamples().
Result<> WriteSamplesOfV6(const Path& directory, const SenderConfig& sender);
Result<> WriteSamplesOfV7(const Path& directory, const SenderConfig& sender);

}  // namespace pgdiode
