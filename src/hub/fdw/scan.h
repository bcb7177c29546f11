// Runs a planned scan: chooses the historians, asks them all, and yields their rows.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <foreign/fdwapi.h>
}

namespace pgdiode::hub {

void SetScanCallbacks(FdwRoutine& routine);

}  // namespace pgdiode::hub
