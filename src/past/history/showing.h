#pragma once

#include "past/history/packing.h"

namespace pgdiode::history {

// Makes the copies for other programs that are due: for the files of 0.6.0, and after an operator's
// conversion. The list must have the table as its server does.
Result<> ShowAll(Shelf& shelf, std::optional<PlantTable>& table, const OnPackingProgress& progress,
                 const std::stop_token& stop);

}  // namespace pgdiode::history
