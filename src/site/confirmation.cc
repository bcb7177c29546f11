#include "site/confirmation.h"

#include <csignal>
#include <list>

#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

bool IsToldToStop() {
  sigset_t pending;
  return sigpending(&pending) == 0 &&
         (sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1);
}

// A node is told to reload, and then to confirm. It takes no command until it has started. Any other program
// shows that it has started by listening.
class Inquiry {
 public:
  Inquiry(std::string name, const SiteProgram& program, const Children::State& first)
      : name_(std::move(name)), program_(program), first_pid_(first.pid), first_failures_(first.failures) {}

  const std::string& name() const { return name_; }

  // Returns whether it is over.
  bool Step(const Children::State& child, std::vector<Unconfirmed>& unconfirmed) {
    if (sent_) {
      const std::optional<Result<>> outcome = sent_->Outcome();
      if (!outcome) return false;
      sent_.reset();
      if (*outcome && std::exchange(reloaded_, true)) return true;
      // A mirror whose turn has come may stop before it answers. Then its next process is asked.
      if (!*outcome && outcome->error().code != SentCommand::kUnanswered) {
        const auto why = asked_pid_ == first_pid_ ? Unconfirmed::kRefuses : Unconfirmed::kCannotStart;
        unconfirmed.push_back({name_, reloaded_ ? Unconfirmed::kOther : why, outcome->error()});
        return true;
      }
    }
    // The process that ran before may have been failing with the old files.
    if (child.failures != first_failures_ && (first_pid_ == 0 || child.failed_pid != first_pid_)) {
      unconfirmed.push_back(
          {name_, Unconfirmed::kCannotStart, {"it cannot start", "`journalctl -u pgdiode-site` says why"}});
      return true;
    }
    if (child.pid == 0) return false;
    if (child.data_dirs.empty()) return std::ranges::all_of(program_.listeners, HasListener);
    asked_pid_ = child.pid;
    for (const Path& data_dir : child.data_dirs) {
      if (!sent_) sent_ = SentCommand::To(child.pid, data_dir, reloaded_ ? kConfirmCommand : kReloadCommand);
    }
    return false;
  }

 private:
  const std::string name_;
  const SiteProgram& program_;
  const pid_t first_pid_;
  const uint64_t first_failures_;
  pid_t asked_pid_ = 0;
  bool reloaded_ = false;
  std::optional<SentCommand> sent_;
};

}  // namespace

Result<std::vector<Unconfirmed>> ConfirmPrograms(const SitePrograms& programs, Children& children) {
  std::list<Inquiry> open;
  for (const auto& [name, program] : programs) open.emplace_back(name, program, children.StateOf(name));
  std::vector<Unconfirmed> unconfirmed;
  for (const Instant deadline = Now() + kReloadPatience; !open.empty() && Now() < deadline; Sleep(20ms, {})) {
    if (IsToldToStop()) return Fail("the service is stopping");
    children.Tend(Now());
    open.remove_if([&](Inquiry& each) { return each.Step(children.StateOf(each.name()), unconfirmed); });
  }
  for (const Inquiry& each : open) {
    unconfirmed.push_back(
        {each.name(), Unconfirmed::kOther, {"it does not answer", "`pgdiode status` says how it is doing"}});
  }
  return unconfirmed;
}

}  // namespace pgdiode
