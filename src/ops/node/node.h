// What the three programs share: starting, supervising and stopping a node.
#pragma once

#include "ops/node/config.h"
#include "ops/status/status.h"

namespace pgdiode {

// A running node. Its destructor stops it.
class Node {
 public:
  virtual ~Node() = default;
  virtual Json Status() = 0;
  // The operator is told the outcome. What must outlive a restart goes through StoreCommand().
  virtual Result<> Act(const std::string& /*command*/) { return {}; }
  virtual void TakeUpKeys() {}  // They have just changed.
  // Set if it cannot go on, and no retry would help.
  virtual std::optional<Error> Fatal() { return std::nullopt; }
};

// Calls `save` until it succeeds, for a few seconds: a node whose disk is full may be about to make room.
Result<> StoreCommand(const std::function<Result<>()>& save);

// A node that has been configured, and can be started.
struct Launch {
  NodeConfig config;
  std::function<Result<std::unique_ptr<Node>>()> start;
};
// Reads a configuration file. Several threads call it at once.
using Loader = std::function<Result<Launch>(const Path& file)>;

// Runs a node for each file until SIGINT or SIGTERM: claims its data directory, starts it, and serves its
// status and commands. One that fails is loaded and started again while the others run on. Returns an error
// once all have failed. Memory that they have freed goes back to the kernel within `spare_memory_kept`, or
// later if the process is busy.
Result<> RunNodes(const std::vector<Path>& files, const Loader& load, Duration spare_memory_kept = 1s);

// Commands, for SendCommand(). A resend is followed by two decimal positions, and a copy by one if a patch
// will do.
inline constexpr const char* kCopyCommand = "copy";
inline constexpr const char* kResendCommand = "resend";
inline constexpr const char* kReseedCommand = "reseed";
inline constexpr const char* kCancelReseedCommand = "cancel-reseed";
inline constexpr const char* kOpenCommand = "open";
inline constexpr const char* kRestartCommand = "restart";

}  // namespace pgdiode
