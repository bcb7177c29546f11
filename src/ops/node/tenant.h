#pragma once

#include "ops/node/control.h"
#include "ops/node/key_watch.h"
#include "ops/node/node.h"

namespace pgdiode {

// What a configuration file said when it was read.
struct NodeSetup {
  static std::shared_ptr<NodeSetup> Read(const Path& file, const Loader& load);
  static std::string TextOf(const Path& file);

  std::string text;
  Result<Launch> launch;
  // From its first start on, so that a node which goes back to this setup has the keys that it last had.
  std::shared_ptr<KeyWatch> keys;
};

// Runs one historian's node on a thread of its own, so that neither its errors nor its disk hold up another.
class Tenant {
 public:
  // Takes a command that is for the whole process, and what to call with its outcome.
  using PassOn = std::function<void(const std::string& command, std::function<void(const Result<>&)> answer)>;

  // It reads `file` if `setup` is null, and after each failure. One that is `alone` does not try again.
  // It calls `on_end` when it has failed or stopped.
  Tenant(Path file, std::shared_ptr<NodeSetup> setup, const Loader& load, PassOn pass_on,
         std::function<void()> on_end, bool alone);

  void RequestStop() { thread_.request_stop(); }
  bool is_leaving() const { return thread_.get_stop_token().stop_requested(); }
  bool has_stopped() const { return ended_ && is_leaving(); }
  // Null until it has read its file.
  std::shared_ptr<NodeSetup> setup() const { return setup_.Get(); }
  // Nothing until that has succeeded or failed.
  std::optional<Result<>> first_start() const { return first_start_.Get(); }
  // Set from a failure until the next start that succeeds.
  std::optional<Error> failure() const { return failure_.Get(); }
  // A mirror waits for its turn among its siblings, and for as long as its file would not start.
  void RestartInTurn() { outdated_ = true; }

  // Asks whether the node runs, with the keys that its key file has now. One that has failed tries again
  // first.
  void Ask() { asked_.Notify(); }
  // Nothing until it has answered the last question.
  std::optional<Result<>> answer() const;

 private:
  // A data directory, and the commands that come through it.
  struct Claim {
    Claim(Fd lock, const NodeConfig& config)
        : lock(std::move(lock)), control(config.data_dir), logbook(config.logbook) {}

    Fd lock;
    ControlSocket control;
    std::shared_ptr<Logbook> logbook;
  };

  void Supervise(const std::stop_token& stop);
  Result<> Run(NodeSetup& setup, std::optional<Claim>& held, const std::stop_token& stop);
  Result<> RunClaimed(NodeSetup& setup, ControlSocket& control, const std::stop_token& stop);
  Result<> TryNextStart(const Launch& running, const std::optional<std::string>& ordered) const;
  void NoteStart(const Result<>& outcome);
  void ObeyAfterFailure(Claim& claim, const Result<>& failure) const;
  void Obey(GivenCommand command, const ControlSocket::Act& act,
            const std::shared_ptr<Logbook>& logbook) const;
  Result<> Serve(const NodeConfig& config);
  Json Status();

  const Path file_;
  const Loader& load_;
  const PassOn pass_on_;
  const std::function<void()> on_end_;
  const bool alone_;
  Guarded<std::shared_ptr<NodeSetup>> setup_;
  Guarded<std::optional<Result<>>> first_start_;
  Signal asked_;
  Guarded<std::pair<uint64_t, Result<>>> answer_;  // With the count of `asked_` that it answers.
  std::atomic<bool> outdated_ = false;
  std::atomic<bool> ended_ = false;
  Guarded<std::optional<Keys>> keys_;
  Guarded<std::shared_ptr<KeyWatch>> watch_;
  Guarded<Node*> node_;
  Guarded<std::optional<Error>> failure_;
  std::string status_address_;
  std::unique_ptr<HttpServer> status_;
  std::jthread thread_;
};

}  // namespace pgdiode
