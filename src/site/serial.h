// The line of a site file by which an old copy is told from an edit that takes a change back. It is a
// comment, so that a release which knows no serial takes the file too.
#pragma once

#include <cstdint>
#include <string>

namespace pgdiode {

// 0 if the file has none.
int64_t SerialOf(const std::string& site_file);
// A new line goes at the end, so that no other line's number changes.
std::string WithSerial(std::string site_file, int64_t serial);

}  // namespace pgdiode
