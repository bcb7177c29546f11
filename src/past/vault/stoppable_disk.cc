#include "past/vault/stoppable_disk.h"

#include <algorithm>
#include <atomic>

namespace pgdiode::vault {
namespace {

thread_local StoppableDisk::Deadline* innermost = nullptr;

tl::unexpected<Error> NoAnswer() { return Fail("the vault's disk does not answer"); }

}  // namespace

StoppableDisk::Deadline::Deadline(std::stop_token stop, Duration patience)
    : stop_(std::move(stop)), patience_(patience), outer_(std::exchange(innermost, this)) {}

StoppableDisk::Deadline::~Deadline() { innermost = outer_; }

bool StoppableDisk::Deadline::Passed(Instant began) {
  if (innermost == nullptr || !innermost->stop_.stop_requested()) return false;
  innermost->due_ = std::min(innermost->due_, began + innermost->patience_);
  return Now() >= innermost->due_;
}

struct StoppableDisk::Calls {
  std::atomic<int> abandoned = 0;  // Those that have not returned yet.
  Signal returned;
};

class StoppableDisk::OpenFile final : public File {
 public:
  OpenFile(StoppableDisk disk, std::shared_ptr<File> file) : disk_(std::move(disk)), file_(std::move(file)) {}
  // Closing can hang too.
  ~OpenFile() override {
    std::ignore = disk_.RunAtOnce([file = std::move(file_)] {});
  }

  Result<> Read(uint64_t offset, MutableBytes out) override {
    const auto bytes = std::make_shared<Bytes>(out.size());
    TRY(disk_.Call([=, file = file_] { return file->Read(offset, *bytes); }));
    std::ranges::copy(*bytes, out.data());
    return {};
  }
  Result<> Write(uint64_t offset, ByteView bytes) override {
    return disk_.Call([offset, file = file_, copy = Bytes(bytes.begin(), bytes.end())] {
      return file->Write(offset, copy);
    });
  }
  Result<uint64_t> Size() override { return disk_.Call(std::bind_front(&File::Size, file_)); }
  Result<> Sync() override { return disk_.Call(std::bind_front(&File::Sync, file_)); }
  Result<bool> TryLock(Lock lock) override {
    return disk_.Call(std::bind_front(&File::TryLock, file_, lock));
  }

 private:
  const StoppableDisk disk_;
  std::shared_ptr<File> file_;
};

StoppableDisk::StoppableDisk(Disk& disk) : disk_(&disk), calls_(std::make_shared<Calls>()) {}

Result<std::shared_ptr<File>> StoppableDisk::Open(const Path& path, Mode mode) {
  return std::make_shared<OpenFile>(*this, TRY(Call(std::bind_front(&Disk::Open, disk_, path, mode))));
}

bool StoppableDisk::Exists(const Path& path) {
  return Call([path, disk = disk_]() -> Result<bool> { return disk->Exists(path); }).value_or(false);
}

Result<std::vector<std::string>> StoppableDisk::List(const Path& directory) {
  return Call(std::bind_front(&Disk::List, disk_, directory));
}

Result<> StoppableDisk::MakeDirectories(const Path& directory) {
  return Call(std::bind_front(&Disk::MakeDirectories, disk_, directory));
}

Result<> StoppableDisk::Remove(const Path& path) { return Call(std::bind_front(&Disk::Remove, disk_, path)); }

Result<> StoppableDisk::Rename(const Path& from, const Path& to) {
  return Call(std::bind_front(&Disk::Rename, disk_, from, to));
}

Result<> StoppableDisk::SyncDirectory(const Path& directory) {
  return Call(std::bind_front(&Disk::SyncDirectory, disk_, directory));
}

Result<std::unique_lock<std::mutex>> StoppableDisk::Lock(std::mutex& mutex) const {
  std::unique_lock lock(mutex, std::defer_lock);
  TRY(Await([&] { return lock.try_lock(); }));
  return lock;
}

Result<> StoppableDisk::Run(std::function<void()> work) const {
  if (Deadline::Passed(Now())) return NoAnswer();
  TRY(Await([&] { return calls_->abandoned == 0; }));
  return RunAtOnce(std::move(work));
}

Result<> StoppableDisk::RunAtOnce(std::function<void()> work) const {
  struct Task {
    std::function<void()> work;
    std::atomic<bool> over = false;  // It has returned, or was abandoned.
  };
  const auto task = std::make_shared<Task>();
  task->work = std::move(work);
  const auto end = [task, calls = calls_] {
    if (task->over.exchange(true)) --calls->abandoned;
    calls->returned.Notify();
  };
  const auto run = [task, end] {
    std::exchange(task->work, nullptr)();
    end();
  };
  if (!Detached(run)) run();
  if (Await([&] { return task->over.load(); })) return {};
  ++calls_->abandoned;
  end();
  return NoAnswer();
}

Result<> StoppableDisk::Await(const std::function<bool()>& condition) const {
  for (const Instant began = Now();;) {
    const uint64_t seen = calls_->returned.count();
    if (condition()) return {};
    if (Deadline::Passed(began)) return NoAnswer();
    calls_->returned.Wait(seen, Now() + 50ms);
  }
}

}  // namespace pgdiode::vault
