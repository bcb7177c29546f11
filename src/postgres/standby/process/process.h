// PostgreSQL's processes, as the operating system sees them.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/disk.h"
#include "base/fd.h"
#include "base/thread.h"

namespace pgdiode {

// Runs a program in the C locale and returns what it printed. Fails unless it exits with 0.
Result<std::string> RunProgram(const std::vector<std::string>& command);

// The PostgreSQL processes of this user that work in `pgdata`, whoever started them.
bool IsServerProcess(pid_t pid, const Path& pgdata);
// Fails rather than leave one out.
Result<std::set<pid_t>> ServerProcesses(const Path& pgdata);
// Kills them all and waits until they are gone. The caller must own `pgdata`.
Result<> KillServerProcesses(const Path& pgdata);

// Whether a signal or a debugger has stopped the process.
bool IsStopped(pid_t pid);
// Whether it waits for something other than the processor or a disk.
bool IsAsleep(pid_t pid);
// Whether a file of PostgreSQL's in /dev/shm that it uses has been removed, as systemd does at a logout.
bool HasLostSharedMemory(pid_t pid);
// Its name in ps, such as "postgres: checkpointer".
std::string ProcessTitle(pid_t pid);

// A running server in a Sandbox, whose log goes into ours. It does not outlive the thread that started it.
class Postmaster {
 public:
  // `extension` is from ExtensionLibrary(), `ledger` from its Custody, `bulletin` from its Bulletin, and
  // `shared` from its Storage. `on_line` gets each line of that log, on a thread of its own, until Stop().
  static Result<std::shared_ptr<Postmaster>> Start(const Path& bin_dir, const Path& pgdata,
                                                   std::string_view extension, int ledger, int bulletin,
                                                   const std::vector<int>& shared,
                                                   std::function<void(std::string_view)> on_line);

  // Safe from any thread, and at any time.
  void Send(int signal);
  // How it ended, or nothing while it runs.
  std::optional<std::string> Ended();
  // Asks with `signal`, then with more force. Takes 15 s at most, and leaves no process behind.
  void Stop(int signal);

  pid_t pid() const { return pid_; }
  // Whether it has said that replay has reached a consistent state.
  bool consistent() const { return consistent_; }
  // The last line that the server itself, rather than a session, logged about a failure.
  std::string last_complaint() const { return last_complaint_.Get(); }
  // How often it has said that it cannot read its WAL. Once is usual at each start.
  uint64_t failed_reads() const { return failed_reads_; }

 private:
  void RelayLogs(const Fd& server_log, const Fd& sessions_log, const std::stop_token& stop);
  // Returns whether it tells of a failure that ended a process.
  bool NoteOwnLine(std::string_view line);

  Path pgdata_;
  std::function<void(std::string_view)> on_line_;
  pid_t pid_ = 0;
  Guarded<std::optional<std::string>> ended_;
  Guarded<std::string> last_complaint_;
  std::atomic<uint64_t> failed_reads_ = 0;
  std::atomic<bool> consistent_ = false;
  bool just_complained_ = false;  // For log_thread_ alone.
  std::jthread log_thread_;
};

}  // namespace pgdiode
