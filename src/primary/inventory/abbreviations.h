// What the abbreviations of time zones mean, in a form that can be found through SQL and compared. No I/O.
#pragma once

#include <functional>
#include <map>

#include "primary/inventory/zone_rules.h"

namespace pgdiode {

// By abbreviation, in capitals: its seconds east of UTC, followed by " D" if it is a summer time. One that
// follows a zone has in a file that zone's name. SQL does not show the name, so there it has '#' and a sum.
using Abbreviations = std::map<std::string, std::string>;

inline constexpr const char* kDefaultSet = "Default";
// The middle of a January and of a July in turn, from 1900 to 2037.
inline constexpr ZoneGrid kGridForAbbreviations{-2'207'736'000, 2'114'380'800, 47'336'400};

// What SQL finds for an abbreviation that follows a zone with these rules, without any " D".
std::string MeaningAsFound(const std::string& abbreviation, const ZoneRules& rules);

// Only what differs from `base` is written.
std::string EncodeAbbreviations(const Abbreviations& set, const Abbreviations& base);
// Leaves out what no file could hold.
Abbreviations ParseAbbreviations(const std::string& text, Abbreviations base);

// A file of the directory timezonesets. `read` gives it and those that it includes, by name.
Abbreviations ParseAbbreviationFile(const std::string& name,
                                    const std::function<std::string(const std::string&)>& read);

}  // namespace pgdiode
