// Checks each query of the plants' tables before it is planned, as text_check.h and setting_check.h say.
#pragma once

namespace pgdiode::hub {

void InstallPlantRules();

}  // namespace pgdiode::hub
