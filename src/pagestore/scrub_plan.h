#pragma once

#include <deque>

#include "pagestore/stamps.h"

namespace pgdiode {

// When a scrub reads which file. A pass begins every half `period` and takes a third of one, so damage just
// behind a pass is found within the period. Its progress is in the notes. It does no I/O.
//
// A pass slows down while replay has a backlog, and makes up for that afterwards.
class ScrubPlan {
 public:
  static constexpr double kLeastBytesPerSecond = 4e6;
  static constexpr double kHurriedBytesPerSecond = 64e6;
  static constexpr double kShareInBacklog = 0.25;  // Of the usual pace.
  static constexpr double kPaceToMakeUp = 1.5;

  // `notes` must outlive this.
  ScrubPlan(Duration period, CheckNotes& notes) : period_(period), notes_(notes) {}

  // Begins or resumes a pass, if one is due and none is running. `files` are all that it must cover.
  void Tend(WallTime now, const FileStamps& files);
  // Whether Tend() would, so that the files need to be listed.
  bool IsDue(WallTime now) const;
  // The next pass begins now, and is quick.
  void Hurry();

  // The file to read now, or null.
  const std::string* Next(Instant now) const;
  void Spend(Instant now, uint64_t bytes, bool replay_has_backlog);
  // The pass cannot go on for a reason other than the disk, so it is timed afresh from its next read.
  void Interrupt() { planned_.reset(); }
  void FinishFile(WallTime now);
  Instant ready_at() const { return paths_.empty() ? Instant::max() : ready_at_; }
  // Whether this pass will still be running when the next is due, even at its best pace from here on.
  bool late() const { return late_; }
  static std::string LateWarning(const std::string& pass);

 private:
  const Duration period_;
  CheckNotes& notes_;
  std::deque<std::string> paths_;
  double bytes_per_second_ = kLeastBytesPerSecond;
  bool hurried_ = false;
  Instant ready_at_;
  // When what has been read would have been, at the usual pace. Nothing before this process's first read.
  std::optional<Instant> planned_;
  uint64_t bytes_left_ = 0;
  bool late_ = false;
};

}  // namespace pgdiode
