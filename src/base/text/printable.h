// Text from the plant, from a peer or from a file stays text, in a log and on a terminal.
#pragma once

#include <string>
#include <string_view>

namespace pgdiode {

// Controls, and the marks that break or reorder a line, are written as escapes. What is not UTF-8 is left
// out.
std::string Printable(std::string_view text);

// In the environment, it names a process that shares its log with others.
inline constexpr const char* kLogNameVariable = "PGDIODE_LOG_NAME";

// Sends the log to stderr, with each message on one printable line, after its thread's `thread_owner`.
void StartLog();

}  // namespace pgdiode
