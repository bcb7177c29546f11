#pragma once

#include "mirror/halts.h"

namespace pgdiode {

// A spool that is damaged, or older than the standby's files, can lack the last WAL that the standby has had
// and readers have seen. This decides what a database that has just started must still expect back. It does
// no I/O.
class LostTail {
 public:
  // `maybe_shown`: readers may have seen more of this branch than it has.
  LostTail(Lsn tip, bool maybe_shown, Instant now)
      : limit_(tip + BranchKeeper::kMaxUnsynced), maybe_shown_(maybe_shown), started_(now) {}

  void Observe(const Situation& situation, const Health& health);
  // A witness or an operator has said that the branch lacks nothing.
  void RuleOut() { limit_ = 0; }

  // As WalFeed::Awaits().
  bool awaits() const { return awaits_; }
  // Up to here the branch must keep to its run. Another might lead it round a fork that readers were past.
  Lsn reclaim_until() const { return maybe_shown_ ? std::min(witnessed_, limit_) : 0; }
  // Whether that is the receivers' word, and not just a bound. Only then is the run known to be the plant's
  // so far.
  bool witnessed() const { return witnessed_ != UINT64_MAX; }

 private:
  Lsn limit_;
  const bool maybe_shown_;
  const Instant started_;
  Lsn witnessed_ = UINT64_MAX;  // Until the receivers have been heard.
  bool awaits_ = true;
};

}  // namespace pgdiode
