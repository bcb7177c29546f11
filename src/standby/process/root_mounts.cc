#include "standby/process/root_mounts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <set>

#include "base/fd.h"

namespace pgdiode {
namespace {

constexpr std::array kOfThisMachine = {"/dev",       "/proc",           "/sys", "/etc/passwd", "/etc/group",
                                       "/etc/hosts", "/etc/resolv.conf"};

bool IsWithin(const Path& path, const Path& top) {
  return std::mismatch(top.begin(), top.end(), path.begin(), path.end()).first == top.end();
}

bool WriteTo(const char* path, std::string_view text) {
  const Fd file(open(path, O_WRONLY | O_CLOEXEC));
  return file && write(file.get(), text.data(), text.size()) == std::ssize(text);
}

// In the form of the server's own log, so that the mirror's status quotes it.
bool Refuse(const char* action, const char* object) {
  for (const char* text : {"[pgdiode] FATAL:  cannot ", action, object, ": ", strerrordesc_np(errno), "\n"}) {
    if (write(STDERR_FILENO, text, strlen(text)) < 0) break;
  }
  return false;
}

}  // namespace

bool RootMounts::IsOfThisMachine(const Path& path) {
  return std::ranges::any_of(kOfThisMachine, [&](const char* shared) { return IsWithin(path, shared); });
}

Result<RootMounts> RootMounts::Plan(const RootDirectory& root, const Path& pgdata, const Path& more) {
  RootMounts plan;
  if (root.is_own()) return plan;
  std::error_code error;
  plan.stage_ = root.Locate("/proc");  // Every system has it, and nothing in it is needed.
  if (!is_directory(plan.stage_, error)) {
    return Fail(root.path().string() + " is not a system's root directory, since it has no directory proc",
                "correct postgres.root, and let the mirror's user read it");
  }
  plan.uid_map_ = fmt::format("{0} {0} 1", geteuid());
  plan.gid_map_ = fmt::format("{0} {0} 1", getegid());

  std::vector<Path> wanted(kOfThisMachine.begin(), kOfThisMachine.end());
  if (!more.empty()) wanted.push_back(more);
  if (!pgdata.empty()) {
    wanted.push_back(pgdata);
    // An operator may have linked pg_wal to another disk.
    if (const Path wal = read_symlink(pgdata / "pg_wal", error); !error) wanted.push_back(pgdata / wal);
  }
  std::map<Path, Path> shared;  // The child's name for each, and ours.
  std::set<Path> parents;
  for (const Path& path : wanted) {
    const Path source = canonical(path, error);
    if (error) continue;
    Path inside = "/";
    for (const Path& part : path.relative_path()) {
      parents.insert(inside);
      if (!part.empty() && part != ".") inside = part == ".." ? inside.parent_path() : inside / part;
    }
    shared.emplace(inside, source);
  }
  const auto is_shared = [&](const Path& path) {
    return std::ranges::any_of(shared, [&](const auto& one) { return IsWithin(path, one.first); });
  };

  // No mount point can be made in the other system's directories. So each directory on the way to something
  // shared is made anew, and gets that system's entries one by one.
  for (const Path& parent : parents) {
    if (is_shared(parent)) continue;
    if (parent != "/") plan.steps_.push_back({Step::kMakeDirectory, plan.Staged(parent)});
    const Path source = root.Locate(parent);
    for (const std::string& name : RealDisk().List(source).value_or(std::vector<std::string>())) {
      if (!shared.contains(parent / name) && !parents.contains(parent / name))
        plan.Add(parent / name, source / name);
    }
  }
  for (const auto& [inside, source] : shared) {
    if (!is_shared(inside.parent_path())) plan.Add(inside, source);
  }
  return plan;
}

void RootMounts::Add(const Path& inside, const Path& source) {
  std::error_code error;
  if (const Path target = read_symlink(source, error); !error)
    return steps_.push_back({Step::kMakeLink, Staged(inside), target});
  steps_.push_back({is_directory(source, error) ? Step::kMakeDirectory : Step::kMakeFile, Staged(inside)});
  steps_.push_back({Step::kBind, Staged(inside), source});
}

bool RootMounts::Step::Take() const {
  switch (kind) {
    case kMakeDirectory:
      return mkdir(target.c_str(), 0755) == 0;
    case kMakeFile:
      return mknod(target.c_str(), S_IFREG | 0644, 0) == 0;
    case kMakeLink:
      return symlink(source.c_str(), target.c_str()) == 0;
    case kBind:
      return mount(source.c_str(), target.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0;
  }
  return false;
}

// The capabilities that the namespace gives end at exec, since the user is not root.
bool RootMounts::Enter() const {
  if (stage_.empty()) return true;
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0 || !WriteTo("/proc/self/setgroups", "deny") ||
      !WriteTo("/proc/self/uid_map", uid_map_) || !WriteTo("/proc/self/gid_map", gid_map_))
    return Refuse("make a user namespace for ", "postgres.root");
  // Unbindable, or a shared directory that holds the other system would bring the stage along.
  if (mount("pgdiode", stage_.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, "mode=755") != 0 ||
      mount(nullptr, stage_.c_str(), nullptr, MS_UNBINDABLE, nullptr) != 0)
    return Refuse("mount in a user namespace, on ", stage_.c_str());
  for (const Step& step : steps_) {
    if (!step.Take()) return Refuse("set up ", step.target.c_str() + stage_.native().size());
  }
  return (chroot(stage_.c_str()) == 0 && chdir("/") == 0) || Refuse("enter ", "postgres.root");
}

}  // namespace pgdiode
