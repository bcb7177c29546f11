#pragma once

#include <map>

#include "base/disk.h"
#include "base/intervals.h"

namespace pgdiode {

// Pages that may be wrong, so that no reader may have them. By file.
using WithheldPages = std::map<std::string, Intervals>;

// Each start of the standby must have them before anybody else can speak.
Result<WithheldPages> LoadWithheld(const Path& pgdata);
Result<> SaveWithheld(const Path& pgdata, const WithheldPages& pages);

}  // namespace pgdiode
