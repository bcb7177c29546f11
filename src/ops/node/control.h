// Operators' commands reach a running node over a Unix socket in its data directory, so no port accepts them.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

class ControlSocket {
 public:
  static constexpr const char* kDirectory = "commands";
  using Act = std::function<Result<>(const std::string& command)>;

  // The data directory must have been claimed. Commands queue from now on. If the disk has no room for the
  // socket, Serve() tries again.
  explicit ControlSocket(const Path& data_dir);
  ControlSocket(const ControlSocket&) = delete;
  ControlSocket& operator=(const ControlSocket&) = delete;
  ~ControlSocket();

  // Carries out the commands that wait, in the order in which they came, and sends each outcome back. A
  // command whose giver has gone is dropped.
  void Serve(const Act& act);

 private:
  Result<> Open();

  const Path directory_;
  Path path_;
  Fd listener_;
};

// Returns the outcome, once the node has acted. It also waits for a node that is about to start.
Result<> SendCommand(const Path& data_dir, const std::string& command, Duration patience = 10s);

}  // namespace pgdiode
