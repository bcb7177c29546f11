#pragma once

#include <pthread.h>

#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// The historian that this thread works for, in a process that has several. A new thread inherits it.
inline thread_local std::string thread_owner;

Error NoThread(const std::system_error& error);
void WarnOfNoThread(const std::system_error& error);

// Starts `body(stop_token)` on a thread whose name (15 characters at most) shows in top and gdb. While the
// process is at its limit on tasks, it waits for room.
template <typename Body>
std::jthread StartThread(const char* name, Body body) {
  const auto kept = std::make_shared<Body>(std::move(body));
  for (bool first = true;; first = false) {
    try {
      return std::jthread([name, owner = thread_owner, kept](const std::stop_token& stop) {
        thread_owner = owner;
        pthread_setname_np(pthread_self(), name);
        Body own = std::move(*kept);
        own(stop);
      });
    } catch (const std::system_error& error) {
      if (first) WarnOfNoThread(error);
      std::this_thread::sleep_for(50ms);
    }
  }
}

// Calls `work()` on a thread that nobody need wait for. The future may be dropped at any time.
template <typename Work>
Result<std::future<std::invoke_result_t<Work>>> Detached(Work work) {
  std::packaged_task task(std::move(work));
  auto future = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return Fail(NoThread(error));
  }
  return future;
}

// Lets threads sleep until something changes. Read count(), look for work, then Wait() with that count: a
// change in between is not missed.
class Signal {
 public:
  void Notify() {
    std::unique_lock lock(mutex_);
    ++count_;
    lock.unlock();  // Or those who wake would go back to sleep on the lock.
    changed_.notify_all();
  }
  uint64_t count() const {
    const std::lock_guard lock(mutex_);
    return count_;
  }
  void Wait(uint64_t seen, Instant deadline, const std::stop_token& stop = {}) const {
    // condition_variable_any would watch the token for us, but it notifies under a second lock.
    const std::stop_callback on_stop(stop, [this] {
      const std::lock_guard lock(mutex_);
      changed_.notify_all();
    });
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline, [&] { return count_ != seen || stop.stop_requested(); });
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  uint64_t count_ = 0;
};

// Sleeps for `duration`. Returns false, at once, if a stop is requested.
inline bool Sleep(Duration duration, const std::stop_token& stop) {
  Signal().Wait(0, Now() + duration, stop);
  return !stop.stop_requested();
}

// Threads that are all asked to stop before any is waited for.
class Threads {
 public:
  Threads() = default;
  Threads(const Threads&) = delete;
  Threads& operator=(const Threads&) = delete;
  ~Threads() {
    for (std::jthread& thread : threads_) thread.request_stop();
  }

  template <typename Body>
  void Start(const char* name, Body body) {
    threads_.push_back(StartThread(name, std::move(body)));
  }
  // Calls `tick()` now, and then again after each pause.
  template <typename Tick>
  void Every(const char* name, Duration pause, Tick tick) {
    Start(name, [pause, tick = std::move(tick)](const std::stop_token& stop) {
      do {
        tick();
      } while (Sleep(pause, stop));
    });
  }

 private:
  std::vector<std::jthread> threads_;
};

// A value that threads share.
template <typename T>
class Guarded {
 public:
  Guarded() = default;
  explicit Guarded(T value) : value_(std::move(value)) {}

  // Calls `use(value)` under the lock, and returns what it returns.
  template <typename Use>
  auto With(Use use) {
    const std::lock_guard lock(mutex_);
    return use(value_);
  }
  T Get() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void Set(T value) {
    With([&](T& held) { held = std::move(value); });
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

}  // namespace pgdiode
