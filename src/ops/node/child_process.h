// Another `pgdiode` command, which a node runs for work that must not hold the node up.
#pragma once

#include <optional>
#include <stop_token>

#include "base/clock.h"
#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// A node's file as it was loaded. The one on the disk may have been edited since, or refused by a reload.
struct ConfigInForce {
  Path path;
  std::string text;

  static Result<ConfigInForce> Read(const Path& path);
};

class ChildProcess {
 public:
  struct Limits {
    Duration silence;  // Without a sign of life, as when it is frozen.
    Duration idling;   // Without a line of output.
  };

  // Runs `pgdiode WORDS --config=PATH`, and gives each line of its output to `hear`. It ends the command on a
  // stop request or beyond the limits, and fails then. Otherwise it says whether the command succeeded.
  static Result<bool> Run(std::vector<std::string> words, const ConfigInForce& config, const Limits& limits,
                          const std::function<void(const std::string&)>& hear, const std::stop_token& stop);

  // For the command, before it loads that file and after it has blocked signals. If a node has started it, it
  // then reads the text in force instead, gives signs of life, and gets SIGTERM when the node's thread ends.
  static Result<> AttendNode(const Path& config_file);
};

}  // namespace pgdiode
