#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// A file that holds `content`, and is never on a disk. It is open at its start.
Result<Fd> MemoryFile(std::string_view content);
inline std::string PathOf(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// Runs a command, which is looked up in PATH, with that standard input and output.
// Returns its exit status, or 128 plus the signal that ended it.
Result<int> RunCommand(std::vector<std::string> command, std::string_view input = {},
                       int output = STDOUT_FILENO);

// Starts a program, which gets SIGTERM if the calling thread ends. SIGHUP is blocked in it, so that one which
// comes before the program is ready waits. If it is pgdiode, `log_name` begins each line of its log.
// Only a mirror may make namespaces.
Result<pid_t> StartProgram(std::vector<std::string> command, const std::string& log_name, int niceness,
                           bool is_mirror);

// From a status of waitpid(), in the same form as RunCommand().
int ExitStatus(int wait_status);

}  // namespace pgdiode
