// Recurring work that costs state, and no thread of its own.
#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "base/clock.h"

namespace pgdiode {

// Runs a step again and again on the process's shared workers, never twice at once. A step may wait for a
// disk or a server: the tasks behind it then move to other workers within milliseconds. So the process has
// about as many workers as it has steps that wait. Thread-safe.
class Task {
 public:
  // Returns when to run again: Instant::max() for "not before Wake()". A time in the future is rounded up to
  // kSlot, so that one wake-up of a worker serves many tasks.
  using Step = std::function<Instant(const std::stop_token& stop)>;
  static constexpr Duration kSlot = 10ms;

  // The first run is due at once.
  explicit Task(Step step);
  // Calls `tick` now, and then once in each `period`.
  Task(Duration period, std::function<void()> tick);
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  // Requests a stop, and waits for a step that is running.
  ~Task();

  // Makes the next run due by `at`, or as soon as the present one has ended.
  void Wake(Instant at = Now());

  // The next start of a `period`. One historian's periods start together, and different historians' apart.
  static Instant NextPeriod(Duration period);

 private:
  class Workers;

  const Step step_;
  const std::string owner_;  // The thread_owner of its creator.
  std::stop_source stop_;
  // These are under the workers' lock.
  Instant due_ = Instant::max();
  bool running_ = false;
};

}  // namespace pgdiode
