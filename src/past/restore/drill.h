// A restore drill.
#pragma once

#include "past/restore/moment.h"
#include "past/restore/past_server.h"

namespace pgdiode {

// An Error::code. The drill's snapshot gives other rows than its reference.
inline constexpr const char* kRowsDiffer = "rows differ";

// Restores `moment`, and reads all of its snapshot and every table. If there is a `reference`, as from
// vault::FindReference(), it then restores that, and compares all rows. Returns a sentence on what was
// checked, or fails with the first fault. `progress` is called with the name of each stage.
Result<std::string> Drill(const PinnedMoment& moment, const std::optional<PinnedMoment>& reference,
                          const PastServer::Options& options,
                          const std::function<OnRestoreProgress(std::string)>& progress,
                          const std::stop_token& stop);

}  // namespace pgdiode
