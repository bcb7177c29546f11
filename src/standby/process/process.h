// PostgreSQL's processes, as the operating system sees them.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/disk.h"
#include "base/fd.h"
#include "base/root_directory.h"
#include "base/thread.h"
#include "standby/process/bulletin.h"
#include "standby/process/observation.h"

namespace pgdiode {

class Sandbox;

// Runs a program in the C locale and returns what it printed. Fails unless it exits with 0.
// In another system's `root`, `pgdata` is the one directory of ours that it finds.
Result<std::string> RunProgram(const std::vector<std::string>& command, const RootDirectory& root = {},
                               const Path& pgdata = {});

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
// In pages. What it has touched of the buffers does not count.
int64_t PrivateMemory(pid_t pid);
// Whether it is a server process with a TCP socket, as a reader's is from its fork on. True if in doubt.
bool HasTcpSocket(pid_t pid, const Path& pgdata);

// Tells a session to end, even if a signal has stopped it, and logs that.
void Terminate(const Termination& session);

// A running server in a Sandbox, whose log goes into ours. It does not outlive the thread that started it.
class Postmaster {
 public:
  // `extension` is from ExtensionLibrary(), `page_map` from its DirectoryGuard, and
  // `shared` from its Storage. Records that the log refuses wait in `log_backlog`, unless that is empty.
  // It may also read the directory `readable`.
  static Result<std::shared_ptr<Postmaster>> Start(const RootDirectory& root, const Path& bin_dir,
                                                   const Path& pgdata, std::string_view extension,
                                                   int page_map, const Bulletin& bulletin,
                                                   const std::vector<int>& shared, const Path& log_backlog,
                                                   const Path& readable = {});
  // A server that is no standby, and has no shim. It finds `library` at kExtensionPath, and its standard
  // output is our standard error.
  static Result<std::shared_ptr<Postmaster>> StartPlain(const Path& bin_dir, const Path& pgdata,
                                                        const Sandbox& sandbox, std::string_view library,
                                                        const Path& log_backlog);

  // Safe from any thread, and at any time.
  void Send(int signal);
  // How it ended, or nothing while it runs.
  std::optional<std::string> Ended();
  // Asks with `signal`, then with more force. Takes 15 s at most, and leaves no process behind.
  void Stop(int signal);

  pid_t pid() const { return pid_; }
  // The last failure that the server itself, rather than a session, reported. One from before the extension
  // had loaded is quoted from the log.
  std::string last_complaint() const;

 private:
  static std::shared_ptr<Postmaster> Adopt(pid_t pid, const Path& pgdata, BulletinPage* bulletin,
                                           Fd server_log, Fd sessions_log);
  void RelayLogs(const Fd& server_log, const Fd& sessions_log, const std::stop_token& stop);

  Path pgdata_;
  BulletinPage* bulletin_ = nullptr;
  pid_t pid_ = 0;
  Guarded<std::optional<std::string>> ended_;
  Guarded<std::string> last_fatal_line_;
  std::jthread log_thread_;
};

}  // namespace pgdiode
