#pragma once

#include "base/clock.h"
#include "site/machine_plan.h"

namespace pgdiode {

// Whether any process listens on that address.
bool HasListener(const std::string& listen);

// Keeps a set of programs running as child processes. It is for one thread.
class Children {
 public:
  // `pgdiode` is the path of this program.
  explicit Children(Path pgdiode) : pgdiode_(std::move(pgdiode)) {}
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  // Their files must be in place. A program is restarted only if a reload would not do.
  // ConfirmPrograms() has the nodes reload. This waits until each program whose port goes to another has
  // stopped.
  void Want(const SitePrograms& programs, Instant now);
  // Starts what is due, and notes what has ended. Call it often.
  void Tend(Instant now);

  struct State {
    pid_t pid = 0;  // Zero unless it runs, and is to go on.
    uint64_t failures = 0;
    pid_t failed_pid = 0;
    std::set<Path> data_dirs;  // Also those of earlier plans, which its nodes may not have left yet.
  };
  // Of a program that is wanted.
  State StateOf(const std::string& name) const;

  // Has this process become pgdiode with these arguments, and keep its children. Returns only if it fails.
  Result<> HandOver(std::vector<std::string> arguments) const;
  // Takes over from HandOver(), if that began this program, and stops each pgdiode but the mirrors. Call it
  // before Want().
  Result<> Inherit(Instant now);

 private:
  struct Child : State {  // Its `pid` stays until the process has ended.
    std::optional<SiteProgram> wanted;
    std::set<std::string> listeners;  // All that its process was given, and so may still have.
    Instant started_at;
    Instant start_at;
    Duration pause{};  // Before its latest start. It grows while the program keeps failing.
    std::optional<Instant> kill_at;
  };

  static void ForgetFreedPorts(Child& child);
  void FreePortsFor(const SitePrograms& programs);
  static void Stop(Child& child, Instant now);
  static void Reap(const std::string& name, Child& child, Instant now);
  void Start(const std::string& name, Child& child, Instant now) const;

  const Path pgdiode_;
  std::map<std::string, Child> children_;
};

}  // namespace pgdiode
