#include "standby/process/installation.h"

#include <sys/stat.h>

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kSettledAfter = 10s;

}  // namespace

// Some file systems number their files anew, so the inode is no part of it.
Installation::Stamp Installation::StampOf(const Path& file, const Path& in_server) const {
  const Path path = root_.Locate(file);
  struct stat facts {};
  if (stat(path.c_str(), &facts) != 0) return std::nullopt;
  std::error_code error;
  const bool is_another = !in_server.empty() && !equivalent(path, in_server, error);
  return {{facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec, is_another}};
}

void Installation::Follow(const Path& file, const Path& in_server) {
  const Stamp stamp = StampOf(file);
  if (stamp && std::ranges::count(files_, file, &File::path) == 0)
    files_.push_back({file, in_server, stamp, stamp});
}

void Installation::Look(Instant now) {
  changed_.reset();
  for (File& file : files_) {
    const Stamp stamp = StampOf(file.path, file.in_server);
    if (std::exchange(file.last, stamp) != stamp || !stamp) last_change_ = now;
    if (stamp != file.first) changed_ = root_.is_own() ? file.path : root_.path() / file.path.relative_path();
  }
  settled_ = changed_ && now - last_change_ >= kSettledAfter;
}

}  // namespace pgdiode
