#pragma once

#include <map>

#include "base/disk.h"
#include "base/intervals.h"

namespace pgdiode {

// Pages that may be wrong, so that no reader may have them. By file.
using WithheldPages = std::map<std::string, Intervals>;

// Each start of the standby must have them before anybody else can speak. A damaged list could have named any
// page, so this then fails with kDamaged.
Result<WithheldPages> LoadWithheld(const Path& pgdata);
// It also sets room aside for a longer list.
Result<> SaveWithheld(const Path& pgdata, const WithheldPages& pages);
// Leaves the list damaged, which takes no room. For when a page in doubt could not be added to it.
void SpoilWithheld(const Path& pgdata);

// Those of `pages` that `others` lacks.
WithheldPages Without(const WithheldPages& pages, const WithheldPages& others);

}  // namespace pgdiode
