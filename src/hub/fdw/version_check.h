// Refuses a query whose meaning has changed between the hub's version of PostgreSQL and a plant's.
#pragma once

#include "hub/fdw/session_settings.h"

namespace pgdiode::hub {

bool VersionsDiffer();

// `used` has the settings of the query's values, which tell their kinds.
void RequireSameMeaningInVersions(Query* query, SettingSet used);

// These two check input.
void RequireSameAbbreviationInVersions(const char* word);
void RequireSameIntervalInVersions(const char* text, int32 typmod);

}  // namespace pgdiode::hub
