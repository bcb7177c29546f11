#pragma once

#include <list>

#include "base/work_pool.h"

namespace pgdiode {

// A few threads that run the logs whose WAL is oldest, with the priority of whoever made them. Beside dozens
// of ordinary threads, the busiest log's own would get too little of a core even to read and sign.
// Thread-safe.
class UrgentThreads {
 public:
  static constexpr Duration kBehind = 150ms;  // Longer than a log waits between two frames.

  explicit UrgentThreads(size_t count) : free_(count), threads_("urgent-log", count) {}

  // Calls `step` until it fails, on the calling thread or on one of these. Between the steps, `uncut` tells
  // the age of the log's oldest uncut WAL.
  Result<> Repeat(const std::function<Result<>()>& step, const std::function<Duration()>& uncut);

 private:
  struct Log {
    Instant since = Instant::max();  // Of its oldest uncut WAL, if it is behind.
    bool has_thread = false;
  };

  bool TakeThread(Log& log, Duration uncut);
  bool MayKeepThread(Log& log, Duration uncut);
  Result<> Stay(Log& log, const std::function<Result<>()>& step, const std::function<Duration()>& uncut);
  size_t OlderThatWait(const Log& log) const;

  std::mutex mutex_;
  std::list<Log> logs_;
  size_t free_;
  WorkPool threads_;
};

}  // namespace pgdiode
