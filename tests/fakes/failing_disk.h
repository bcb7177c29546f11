#pragma once

#include <functional>

#include "base/disk.h"

namespace pgdiode {

// Fails exactly the calls that a test chooses, and leaves the disk as it was then. It must outlive its open
// files.
class FailingDisk final : public Disk {
 public:
  enum class Call { kRead, kChange };  // A sync counts as a change.

  explicit FailingDisk(Disk& disk) : disk_(disk) {}

  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override {
    if (mode == Mode::kWrite) TRY(Ask(Call::kChange, path));
    return std::make_shared<Handle>(*this, path, TRY(disk_.Open(path, mode)));
  }
  bool Exists(const Path& path) override { return disk_.Exists(path); }
  Result<std::vector<std::string>> List(const Path& directory) override { return disk_.List(directory); }
  Result<> MakeDirectories(const Path& directory) override {
    TRY(Ask(Call::kChange, directory));
    return disk_.MakeDirectories(directory);
  }
  Result<> Remove(const Path& path) override {
    TRY(Ask(Call::kChange, path));
    return disk_.Remove(path);
  }
  Result<> Rename(const Path& from, const Path& to) override {
    TRY(Ask(Call::kChange, to));
    return disk_.Rename(from, to);
  }
  Result<> SyncDirectory(const Path& directory) override {
    TRY(Ask(Call::kChange, directory));
    return disk_.SyncDirectory(directory);
  }

  std::function<bool(Call, const Path&)> fails = [](Call, const Path&) { return false; };
  std::function<void(uint64_t offset)> starts_writing = [](uint64_t) {};

 private:
  class Handle final : public File {
   public:
    Handle(const FailingDisk& disk, Path path, std::shared_ptr<File> file)
        : disk_(disk), path_(std::move(path)), file_(std::move(file)) {}

    Result<> Read(uint64_t offset, MutableBytes out) override {
      TRY(disk_.Ask(Call::kRead, path_));
      return file_->Read(offset, out);
    }
    Result<> Write(uint64_t offset, ByteView bytes) override {
      TRY(disk_.Ask(Call::kChange, path_));
      return file_->Write(offset, bytes);
    }
    Result<uint64_t> Size() override { return file_->Size(); }
    Result<> Sync() override {
      TRY(disk_.Ask(Call::kChange, path_));
      return file_->Sync();
    }
    void StartWriting(uint64_t offset, uint64_t /*bytes*/) override { disk_.starts_writing(offset); }
    Result<bool> TryLock(Lock lock) override { return file_->TryLock(lock); }

   private:
    const FailingDisk& disk_;
    const Path path_;
    const std::shared_ptr<File> file_;
  };

  Result<> Ask(Call call, const Path& path) const {
    return fails(call, path) ? Fail(path.string() + ": Input/output error") : Result<>();
  }

  Disk& disk_;
};

}  // namespace pgdiode
