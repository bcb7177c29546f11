// What the three programs share: starting, supervising and stopping a node.
#pragma once

#include "ops/node/config.h"
#include "ops/node/control.h"
#include "ops/status/status.h"

namespace pgdiode {

// A running node. Its destructor stops it.
class Node {
 public:
  virtual ~Node() = default;
  virtual Json Status() = 0;
  // The operator is told the outcome. What must outlive a restart goes through StoreCommand().
  virtual Result<> Act(const std::string& /*command*/) { return {}; }
  // For kExportCommand, which goes on as a CommandStream.
  virtual void Export(GivenCommand command) { command.Answer(Fail("this node is not a sender")); }
  virtual void TakeUpKeys() {}  // They have just changed.
  // Set if it cannot go on, and no retry would help.
  virtual std::optional<Error> Fatal() { return std::nullopt; }
  // While that is `wanted`, a mirror waits for its turn among its siblings, and then ends its process.
  virtual void RestartInTurn(bool /*wanted*/) {}
};

// Calls `save` until it succeeds, for a few seconds: a node whose disk is full may be about to make room.
Result<> StoreCommand(const std::function<Result<>()>& save);

// A node that has been configured, and can be started.
struct Launch {
  NodeConfig config;
  std::function<Result<std::unique_ptr<Node>>()> start;
  // For a trial. A mirror needs these two, since it starts long after its reload was answered.
  std::vector<Endpoint> listeners;  // TCP, beside status_listen.
  std::function<Result<>()> try_rest = [] { return Result<>(); };
};
// Reads a configuration file. Several threads call it at once.
using Loader = std::function<Result<Launch>(const Path& file)>;

// The files that `paths` name. A directory stands for the .toml files in it.
Result<std::vector<Path>> ListConfigFiles(const std::vector<Path>& paths);

struct HostOptions {
  // Memory that the nodes have freed goes back to the kernel within this, or later if the process is busy.
  Duration spare_memory_kept = 1s;
  // Is given all the files at a reload, before any is loaded. The reload goes ahead unless this fails.
  // After a reload that changes nothing, it is given those of before.
  std::function<Result<>(const std::vector<Path>& files)> admit = [](const auto&) { return Result<>(); };
  // Is called once the node of a file that was removed or changed has stopped.
  std::function<void(const Path& file)> stopped = [](const auto&) {};
};

// Runs a node for each file of `paths` until SIGINT or SIGTERM: claims its data directory, starts it, and
// serves its status and commands. One that fails is loaded and started again while the others run on. Returns
// an error once all have failed.
//
// SIGHUP, or kReloadCommand to any of the nodes, starts those whose files are new, stops those whose files
// have gone and restarts those whose files have changed. If a new or changed file is wrong, or its node
// does not start, all go on with the settings that they had.
Result<> RunNodes(const std::vector<Path>& paths, const Loader& load, const HostOptions& options = {});

// A site's service has no status of its own. It keeps its trouble in the file that this variable names, and
// its programs show that for as long as the result lives.
inline constexpr const char* kSiteTroubleVariable = "PGDIODE_SITE_TROUBLE";
std::jthread WatchSiteTrouble();

// Commands, for SendCommand(). A resend is followed by two decimal positions, and a copy by one if a patch
// will do.
inline constexpr const char* kCopyCommand = "copy";
inline constexpr const char* kExportCommand = "export";  // Followed by the copy to go on with, or 0.
inline constexpr const char* kResendCommand = "resend";
inline constexpr const char* kReseedCommand = "reseed";
inline constexpr const char* kCancelReseedCommand = "cancel-reseed";
inline constexpr const char* kOpenCommand = "open";
inline constexpr const char* kRestartCommand = "restart";
inline constexpr const char* kReloadCommand = "reload";
// Succeeds if each node of the process runs, with the keys that its key file has now.
inline constexpr const char* kConfirmCommand = "confirm";
inline constexpr Duration kReloadPatience = 2min;

}  // namespace pgdiode
