#pragma once

#include <deque>
#include <utility>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// How long the oldest WAL that a standby has yet to replay has been there. It does no I/O.
class ReplayDelay {
 public:
  // Call often, with the end of the WAL that the standby has been sent.
  Duration Observe(Lsn sent, Lsn replayed, Instant now) {
    if (owed_.empty() || (sent > owed_.back().first && owed_.size() < kMaxOwed))
      owed_.emplace_back(sent, now);
    while (!owed_.empty() && owed_.front().first <= replayed) owed_.pop_front();
    const Duration delay = owed_.empty() ? Duration() : now - owed_.front().second;
    if (replayed > std::exchange(replayed_, replayed) && delay >= kBacklog) backlog_until_ = now + kLasts;
    return delay;
  }

  // Whether replay is working through a backlog, so that other work should leave it the disk. Replay that
  // stands still, as for an audit or for the rest of a record, has no use for it.
  bool HasBacklog(Instant now) const { return now < backlog_until_; }

 private:
  static constexpr size_t kMaxOwed = 1000;
  static constexpr Duration kBacklog = 100ms;
  static constexpr Duration kLasts = 1s;

  std::deque<std::pair<Lsn, Instant>> owed_;  // Ends of WAL, and when each was seen to have been sent.
  Lsn replayed_ = 0;
  Instant backlog_until_;
};

}  // namespace pgdiode
