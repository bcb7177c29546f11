// One machine's part of a site: the programs that it runs, and their files.
#pragma once

#include <set>

#include "site/site_plan.h"

namespace pgdiode {

struct SiteProgram {
  static constexpr const char* kPgdiode =
      "pgdiode";  // As a command's first word, it stands for this program.

  std::vector<std::string> command;
  std::map<Path, std::string> files;  // By their paths within the state directory.
  std::string fixed;                  // What of those only a restart takes up.
  bool reloads = false;               // It takes up the rest on SIGHUP.
  std::set<Path> data_dirs;           // Of its nodes, which take commands there instead.
  std::set<std::string> listeners;    // TCP.
  int niceness = 0;         // Below 0, it gets the processor ahead of the others, if RLIMIT_NICE allows that.
  bool has_people = false;  // So its files may hold hashes of passwords.

  bool operator==(const SiteProgram&) const = default;
};
using SitePrograms = std::map<std::string, SiteProgram>;  // By a name like "mirror north".

SitePrograms ProgramsOf(const SitePlan& plan, const std::string& machine, const Path& state_dir);
// Writes those that have changed, and returns the paths of all. `private_like` is as for WriteConfigFile(),
// and is for those with people.
Result<std::set<Path>> WriteProgramFiles(const SitePrograms& programs, const Path& state_dir,
                                         const Path& private_like);
// The names of the key files that it needs. It should hold no others.
std::set<std::string> KeyFilesOf(const SitePlan& plan, const std::string& machine);

// Has each service's configuration read as its program would, with the keys and certificates on this machine,
// and looks for the addresses, directories and programs that it names. Those whose files are in `state_dir`
// already are passed over, so that one historian's trouble holds up no change to another. Errors name the
// site file's line.
Result<> TryServices(const SitePlan& plan, const std::string& machine, const Path& state_dir);

// The machine `named`, or if that is empty the one with this host's name, or else with one of its addresses.
// Empty if there is none.
Result<std::string> FindThisMachine(const SitePlan& plan, const std::string& named);
// The same, but it fails if there is none.
Result<std::string> ThisMachine(const SitePlan& plan, const std::string& named);

}  // namespace pgdiode
