// Finds the settings that a query's answer may depend on, and refuses it if the hub cannot follow the plants
// in one.
#pragma once

#include "hub/fdw/session_settings.h"

namespace pgdiode::hub {

constexpr SettingSet kSettingsOfTimes = SettingsNamed({"TimeZone", "DateStyle", "timezone_abbreviations"});

// Those of kGuardedSettings that can change how one of the query's values is read, written or worked out.
SettingSet SettingsOfValues(Query* query);

// Those of pgdiode.unchosen_settings that the session has not chosen either.
SettingSet UnchosenSettings();

// Whether DateStyle is among them. The hub then reads only dates that are the same in every order.
bool LacksDateOrder();

void RequireChosenSettings(SettingSet used);
void RefuseUnchosenSetting(SettingSet one);

}  // namespace pgdiode::hub
