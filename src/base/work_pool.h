#pragma once

#include <deque>
#include <functional>

#include "base/thread.h"

namespace pgdiode {

// Threads that take work in the order given. Work that is left at destruction is dropped. Thread-safe.
class WorkPool {
 public:
  WorkPool(const char* name, size_t threads, size_t tickets = SIZE_MAX)
      : staffed_(threads > 0), most_tickets_(tickets) {
    for (size_t i = 0; i < threads; ++i) {
      threads_.Start(name, [this](const std::stop_token& stop) {
        while (const auto work = Next(stop)) work();
      });
    }
  }

  // For callers that are too many to bound their memory each by itself. One is out until its last copy is
  // gone. Null if about all are.
  std::shared_ptr<void> Ticket() const {
    return static_cast<size_t>(ticket_.use_count()) <= most_tickets_ ? ticket_ : nullptr;
  }

  // Callers bound what they have waiting. A pool with no threads drops it at once.
  void Add(std::function<void()> work) {
    if (!staffed_) return;
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(work));
    added_.notify_one();
  }

 private:
  std::function<void()> Next(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    added_.wait(lock, stop, [&] { return !waiting_.empty(); });
    if (stop.stop_requested()) return nullptr;
    std::function<void()> work = std::move(waiting_.front());
    waiting_.pop_front();
    return work;
  }

  const bool staffed_;
  const size_t most_tickets_;
  const std::shared_ptr<void> ticket_ = std::make_shared<char>();
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<std::function<void()>> waiting_;
  Threads threads_;
};

}  // namespace pgdiode
