#pragma once

#include <functional>

#include "base/disk.h"

namespace pgdiode {

// Lets a test do, just before a file is opened or removed, what another thread could do then.
class WatchedDisk final : public Disk {
 public:
  explicit WatchedDisk(Disk& disk) : disk_(disk) {}

  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override {
    before_open(mode);
    return disk_.Open(path, mode);
  }
  Result<> Remove(const Path& path) override {
    before_remove();
    return disk_.Remove(path);
  }
  bool Exists(const Path& path) override { return disk_.Exists(path); }
  Result<std::vector<std::string>> List(const Path& directory) override { return disk_.List(directory); }
  Result<> MakeDirectories(const Path& directory) override { return disk_.MakeDirectories(directory); }
  Result<> Rename(const Path& from, const Path& to) override { return disk_.Rename(from, to); }
  Result<> SyncDirectory(const Path& directory) override { return disk_.SyncDirectory(directory); }

  std::function<void(Mode)> before_open = [](Mode) {};
  std::function<void()> before_remove = [] {};

 private:
  Disk& disk_;
};

}  // namespace pgdiode
