// Operators' commands reach a running node over a Unix socket in its data directory, so no port accepts them.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "base/clock.h"
#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// A command whose giver waits for the outcome.
struct GivenCommand {
  void Answer(const Result<>& outcome) const;

  std::string text;
  Fd giver;
};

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
  // The first of those commands, for a caller that may answer later, even once this socket has gone.
  std::optional<GivenCommand> Next();

 private:
  Result<> Open();

  const Path directory_;
  Path path_;
  Fd listener_;
};

// A command that has been sent, for a giver that cannot wait.
class SentCommand {
 public:
  static constexpr const char* kUnanswered = "unanswered";  // An Error::code: the node has stopped.

  // Nothing unless process `pid` takes commands in that directory now.
  static std::optional<SentCommand> To(pid_t pid, const Path& data_dir, const std::string& command);
  // Nothing while the node has yet to act.
  std::optional<Result<>> Outcome() const;

 private:
  SentCommand(Fd node, Path data_dir) : node_(std::move(node)), data_dir_(std::move(data_dir)) {}

  Fd node_;
  Path data_dir_;
};

// Either end of a command that goes on, with messages both ways until the node answers. One thread may send
// while another receives.
class CommandStream {
 public:
  static constexpr char kDone = '+';  // The kind of the node's last message, if the command has succeeded.

  // It waits for a node that is about to start.
  static Result<CommandStream> Begin(const Path& data_dir, const std::string& command);
  explicit CommandStream(Fd socket, Path data_dir = {});

  // Waits for the other end to have room.
  Result<> Send(char kind, ByteView bytes, const std::stop_token& stop) const;
  struct Message {
    char kind = 0;
    ByteView bytes;  // Until the next call.
  };
  // Nothing if the deadline comes first. Fails with the node's error, or if the other end has gone.
  Result<std::optional<Message>> Receive(Instant deadline);
  void Answer(const Result<>& outcome) const;

 private:
  Fd socket_;
  Path data_dir_;
  Bytes received_;
};

// Returns the outcome, once the node has acted. It also waits for a node that is about to start.
Result<> SendCommand(const Path& data_dir, const std::string& command, Duration patience = 10s);

}  // namespace pgdiode
