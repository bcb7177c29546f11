#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// A mirror's Loader, for a trial, a reload and a start alike.
Result<Launch> LoadMirror(const Path& file);

}  // namespace pgdiode
