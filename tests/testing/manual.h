#pragma once

#include "base/text/settings.h"

namespace pgdiode {

// Empty if the first table under `heading`, in that page of docs/, is the reference of `settings`. Otherwise
// it gives the table to put there.
std::string ManualFault(const std::string& page, const std::string& heading, const SettingList& settings);

}  // namespace pgdiode
