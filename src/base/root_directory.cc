#include "base/root_directory.h"

#include <deque>

namespace pgdiode {

RootDirectory::RootDirectory(const Path& path) {
  std::error_code error;
  // A process's root may be the same directory as ours, and yet have other mounts below it.
  const bool of_process = path.native().starts_with("/proc/");
  if (of_process || (!path.empty() && !equivalent(path, "/", error))) path_ = absolute(path, error);
}

std::string RootDirectory::Name() const {
  return is_own() ? "this machine" : "the system in " + path_.string();
}

// openat2() can do this, but systemd's RestrictSUIDSGID denies that call.
Path RootDirectory::Canonical(const Path& inside) const {
  std::error_code error;
  if (is_own()) return canonical(inside, error);
  if (inside.empty()) return {};
  int links_left = 40;  // The kernel's limit.
  Path resolved = "/";
  for (std::deque<Path> parts(inside.begin(), inside.end()); !parts.empty();) {
    const Path part = parts.front();
    parts.pop_front();
    if (part.empty() || part == ".") continue;
    const Path next = part == ".." ? resolved.parent_path() : resolved / part;
    const Path target = read_symlink(path_ / next.relative_path(), error);
    if (error == std::errc::invalid_argument) {  // It exists, and is not a link.
      resolved = next;
    } else if (error || links_left-- == 0) {
      return {};
    } else {
      parts.insert(parts.begin(), target.begin(), target.end());
    }
  }
  return resolved;
}

Path RootDirectory::Locate(const Path& inside) const {
  if (is_own()) return inside;
  const Path real = Canonical(inside);
  return real.empty() ? real : path_ / real.relative_path();
}

}  // namespace pgdiode
