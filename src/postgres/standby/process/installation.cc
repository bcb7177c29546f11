#include "postgres/standby/process/installation.h"

#include <sys/stat.h>

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kSettledAfter = 10s;

}  // namespace

// Some file systems number their files anew, so the inode is no part of it.
Installation::Stamp Installation::StampOf(const Path& file) {
  struct stat facts {};
  if (stat(file.c_str(), &facts) != 0) return std::nullopt;
  return {{facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec}};
}

void Installation::Follow(const Path& file) {
  const Stamp stamp = StampOf(file);
  if (stamp && std::ranges::count(files_, file, &File::path) == 0) files_.push_back({file, stamp, stamp});
}

void Installation::Look(Instant now) {
  changed_.reset();
  for (File& file : files_) {
    const Stamp stamp = StampOf(file.path);
    if (std::exchange(file.last, stamp) != stamp || !stamp) last_change_ = now;
    if (stamp != file.first) changed_ = file.path;
  }
  settled_ = changed_ && now - last_change_ >= kSettledAfter;
}

}  // namespace pgdiode
