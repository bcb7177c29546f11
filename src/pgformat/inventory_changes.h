#pragma once

#include "pgformat/inventory.h"

namespace pgdiode {

// Names all that differs between two inventories, can change an answer, and leaves no trace in the WAL: a
// setting that has changed, appeared or vanished, and the plant's libraries, locales and files.
std::vector<std::string> ChangesOutsideWal(const Inventory& before, const Inventory& after);

}  // namespace pgdiode
