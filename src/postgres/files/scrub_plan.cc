#include "postgres/files/scrub_plan.h"

namespace pgdiode {
namespace {

constexpr uint64_t kBytesToOpen = 64 << 10;  // What a file costs the disk, however small.

}  // namespace

bool ScrubPlan::IsDue(WallTime now) const {
  if (!paths_.empty()) return false;
  const auto began = notes_.scrub_began;
  const bool finished = notes_.scrub_after.empty() && began && notes_.scrub_ended >= began;
  // A clock that was set back must not put it off.
  return hurried_ || !finished || now < *began || now >= *began + period_ / 2;
}

void ScrubPlan::Tend(WallTime now, const FileStamps& files) {
  if (!IsDue(now)) return;
  if (notes_.scrub_after.empty()) notes_.scrub_began = now;
  uint64_t bytes = 0;
  for (const auto& [path, stamp] : files) {
    bytes += stamp.bytes + kBytesToOpen;
    if (path > notes_.scrub_after) paths_.push_back(path);
  }
  bytes_per_second_ =
      std::max(static_cast<double>(bytes) / Seconds(period_ / 3),
               std::exchange(hurried_, false) ? kHurriedBytesPerSecond : kLeastBytesPerSecond);
  if (paths_.empty()) FinishFile(now);
}

void ScrubPlan::Hurry() {
  hurried_ = true;
  bytes_per_second_ = std::max(bytes_per_second_, kHurriedBytesPerSecond);
}

const std::string* ScrubPlan::Next(Instant now) const {
  return now >= ready_at() ? &paths_.front() : nullptr;
}

void ScrubPlan::Spend(Instant now, uint64_t bytes) {
  // Time lost to other work is made up, but not in a burst of more than a second's worth.
  ready_at_ = std::max(ready_at_, now - 1s) + FromSeconds(static_cast<double>(bytes) / bytes_per_second_);
}

void ScrubPlan::FinishFile(WallTime now) {
  if (!paths_.empty()) {
    ready_at_ += FromSeconds(kBytesToOpen / bytes_per_second_);
    notes_.scrub_after = std::move(paths_.front());
    paths_.pop_front();
  }
  if (!paths_.empty()) return;
  notes_.scrub_after.clear();
  notes_.scrub_ended = now;
}

}  // namespace pgdiode
