#pragma once

#include "mirror/holdings.h"

namespace pgdiode {

// Which WAL to ask of the receiver that holds `catalog`. `live` is the run in the latest beacon, or 0.
std::optional<FetchRequest> NextFetch(const Holdings& holdings, const Catalog& catalog, RunId live);

}  // namespace pgdiode
