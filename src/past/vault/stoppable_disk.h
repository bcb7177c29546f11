#pragma once

#include <functional>

#include "base/disk.h"
#include "base/thread.h"

namespace pgdiode::vault {

// Lets threads stop although their disk hangs, as a network share can. Each call runs on a thread of its own,
// which the caller can abandon. No later call begins before an abandoned one has returned, so the files are
// as after a crash of the caller. Thread-safe.
class StoppableDisk final : public Disk {
 public:
  // While it exists, a stop request gives this thread's calls a deadline: `patience` after the start of the
  // call that first sees the request. From then on they all fail, so a false from Exists() can do no harm.
  class Deadline {
   public:
    explicit Deadline(std::stop_token stop, Duration patience = 10s);
    Deadline(const Deadline&) = delete;
    Deadline& operator=(const Deadline&) = delete;
    ~Deadline();

    // For this thread's innermost Deadline, in a wait that began then.
    static bool Passed(Instant began);

   private:
    const std::stop_token stop_;
    const Duration patience_;
    Deadline* const outer_;
    Instant due_ = Instant::max();
  };

  // `disk` must last for as long as an abandoned call may.
  explicit StoppableDisk(Disk& disk);

  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override;
  bool Exists(const Path& path) override;
  Result<std::vector<std::string>> List(const Path& directory) override;
  Result<> MakeDirectories(const Path& directory) override;
  Result<> Remove(const Path& path) override;
  Result<> Rename(const Path& from, const Path& to) override;
  Result<> SyncDirectory(const Path& directory) override;

  // Any other call that may hang on this disk. `work` returns a Result, and owns all that it uses.
  template <typename Work>
  std::invoke_result_t<Work> Call(Work work) const {
    const auto outcome = std::make_shared<std::invoke_result_t<Work>>();
    TRY(Run([outcome, work = std::move(work)] { *outcome = work(); }));
    return std::move(*outcome);
  }
  // Takes a mutex that another thread may hold during a call.
  Result<std::unique_lock<std::mutex>> Lock(std::mutex& mutex) const;

 private:
  class OpenFile;
  struct Calls;

  Result<> Run(std::function<void()> work) const;
  Result<> RunAtOnce(std::function<void()> work) const;
  Result<> Await(const std::function<bool()>& condition) const;

  Disk* disk_;
  std::shared_ptr<Calls> calls_;
};

}  // namespace pgdiode::vault
