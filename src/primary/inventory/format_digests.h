// A locale also says how money, numbers and dates are written, and that can differ between machines. So plant
// and mirror compare what each locale that a setting names makes of a sample.
#pragma once

#include "pgformat/inventory.h"
#include "primary/connection.h"

namespace pgdiode {

// By the setting and its value, such as "lc_monetary=en_US.UTF-8".
using FormatDigests = decltype(Inventory::format_digests);

// Of the locales that the server's `settings`, its databases and its roles name.
Result<FormatDigests> TakeFormatDigests(Connection& plant, const SettingValues& settings);
// The keys of those that the standby has another digest for.
Result<std::vector<std::string>> FindUnlikeFormats(Connection& standby, const FormatDigests& plants);

}  // namespace pgdiode
