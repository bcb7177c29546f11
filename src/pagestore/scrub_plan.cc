#include "pagestore/scrub_plan.h"

namespace pgdiode {
namespace {

constexpr uint64_t kBytesToOpen = 64 << 10;  // What a file costs the disk, however small.
constexpr Duration kLeastSlack = 1min;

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
  bytes_left_ = 0;
  planned_.reset();
  for (const auto& [path, stamp] : files) {
    bytes += stamp.bytes + kBytesToOpen;
    if (path <= notes_.scrub_after) continue;
    paths_.push_back(path);
    bytes_left_ += stamp.bytes;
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

void ScrubPlan::Spend(Instant now, uint64_t bytes, bool replay_has_backlog) {
  const auto time_for = [&](uint64_t amount, double pace) {
    return FromSeconds(static_cast<double>(amount) / bytes_per_second_ / pace);
  };
  const Duration behind = now - planned_.value_or(now);
  planned_ = now - behind + time_for(bytes, 1);
  bytes_left_ -= std::min(bytes, bytes_left_);
  if (replay_has_backlog) {
    ready_at_ = now + time_for(bytes, kShareInBacklog);
  } else {
    // Time lost to other work is made up, but not in a burst of more than a second's worth.
    ready_at_ = std::max(ready_at_, now - 1s) + time_for(bytes, behind > 1s ? kPaceToMakeUp : 1);
  }
  const Duration can_make_up = time_for(bytes_left_, 1) - time_for(bytes_left_, kPaceToMakeUp);
  late_ |= behind - can_make_up > std::max(period_ / 2 - period_ / 3, kLeastSlack);
}

std::string ScrubPlan::LateWarning(const std::string& pass) {
  return "its " + pass +
         " cannot finish in time, because the disk is too busy. Hint: give the mirror a faster disk, or "
         "raise postgres.scrub_hours";
}

void ScrubPlan::FinishFile(WallTime now) {
  if (!paths_.empty()) {
    const Duration opening = FromSeconds(kBytesToOpen / bytes_per_second_);
    ready_at_ += opening;
    if (planned_) *planned_ += opening;
    notes_.scrub_after = std::move(paths_.front());
    paths_.pop_front();
  }
  if (!paths_.empty()) return;
  notes_.scrub_after.clear();
  notes_.scrub_ended = now;
  late_ = false;
}

}  // namespace pgdiode
