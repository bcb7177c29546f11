// Runs a planned scan: chooses the historians, asks them all, and yields their rows.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <foreign/fdwapi.h>
#include <nodes/extensible.h>
}

namespace pgdiode::hub {

void SetScanCallbacks(FdwRoutine& routine);

extern const CustomScanMethods kPartScanMethods;

}  // namespace pgdiode::hub
