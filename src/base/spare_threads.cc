#include "base/spare_threads.h"

#include <unistd.h>

#include <csignal>

#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr Duration kIdleLife = 2s;

class SpareThreads {
 public:
  // Takes the work, unless no thread is spare. The last to have rested gets it, so that any surplus ends.
  bool Give(std::function<void()>& work) {
    const std::lock_guard lock(mutex_);
    if (resting_.empty()) return false;
    resting_.back()->work = std::move(work);
    resting_.back()->called.notify_one();
    resting_.pop_back();
    return true;
  }

  // Gives nothing if the calling thread should end.
  std::function<void()> Await() {
    Rest rest;
    std::unique_lock lock(mutex_);
    resting_.push_back(&rest);
    if (!rest.called.wait_for(lock, kIdleLife, [&] { return rest.work != nullptr; }))
      std::erase(resting_, &rest);
    return std::move(rest.work);
  }

 private:
  struct Rest {
    std::function<void()> work;
    std::condition_variable called;
  };

  std::mutex mutex_;
  std::vector<Rest*> resting_;
};

}  // namespace

Result<> StartOnSpareThread(std::function<void()> work) {
  static auto* const kSpare = new SpareThreads;  // Never destroyed, since its threads outlive main().
  // The child of a fork has none of them.
  static const pid_t kOwner = getpid();
  const bool keeps = getpid() == kOwner;
  if (keeps && kSpare->Give(work)) return {};
  TRY(Detached([keeps, work = std::move(work)]() mutable {
    // Its creator may go on to block signals, in order to wait for them.
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), "spare");
    for (; work; work = keeps ? kSpare->Await() : nullptr) std::exchange(work, nullptr)();
  }));
  return {};
}

}  // namespace pgdiode
