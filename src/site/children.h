#pragma once

#include "base/clock.h"
#include "site/machine_plan.h"

namespace pgdiode {

// Keeps a set of programs running as child processes. It is for one thread, and only its destructor waits.
class Children {
 public:
  // `pgdiode` is the path of this program.
  explicit Children(Path pgdiode) : pgdiode_(std::move(pgdiode)) {}
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  // Their files must be in place. A program is restarted only if SIGHUP would not do.
  void Want(const SitePrograms& programs, Instant now);
  // Starts what is due, and notes what has ended. Call it often.
  void Tend(Instant now);

  // Has this process become pgdiode with these arguments, and keep its children. Returns only if it fails.
  Result<> HandOver(std::vector<std::string> arguments) const;
  // Takes over from HandOver(), if that began this program, and stops each pgdiode but the mirrors. Call it
  // before Want().
  Result<> Inherit(Instant now);

 private:
  struct Child {
    std::optional<SiteProgram> wanted;
    pid_t pid = 0;
    Instant started_at;
    Instant start_at;
    Duration pause{};  // Before its latest start. It grows while the program keeps failing.
    std::optional<Instant> kill_at;
  };

  static void Stop(Child& child, Instant now);
  static void Reap(const std::string& name, Child& child, Instant now);
  void Start(const std::string& name, Child& child, Instant now) const;

  const Path pgdiode_;
  std::map<std::string, Child> children_;
};

}  // namespace pgdiode
