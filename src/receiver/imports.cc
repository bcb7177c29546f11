#include "receiver/imports.h"

namespace pgdiode {
namespace {

constexpr Duration kProtection = 10min;

}  // namespace

void Imports::Offer(const FrameHeader& header, Instant now) {
  // Another import begins, or the same one anew.
  if (!active() || header.start <= start_) {
    start_ = end_ = needed_from_ = header.start;
    has_reader_ = false;
  }
  at_ = now;
  end_ = std::max(end_, header.end);
}

void Imports::Add(const FrameHeader& header) {
  Part& part = segments_[header.place.segment];
  if (header.end > part.stop) part = {header.end, part.bytes + header.place.bytes()};
}

void Imports::Follow(const std::vector<Lsn>& asked, const std::vector<Shown>& mirrors, const Intervals& held,
                     Instant now) {
  if (active() && now - *at_ >= kProtection) *this = {};
  // A mirror at an earlier gap will never get this far.
  const auto comes = [&](Lsn at) { return at >= start_ || Holds(held, at); };
  const auto lowest = std::ranges::find_if(asked, comes);
  if (!active() || lowest == asked.end()) return;
  // An export can begin well before the gap.
  if (*lowest <= end_ || (!Holds(held, *lowest) && NextAbove(held, *lowest))) {
    has_reader_ = true;
    needed_from_ = *lowest;
  } else if (has_reader_ && *lowest <= ReachFrom(held, needed_from_)) {
    // The reader has come through, or has paused and left the asking to a mirror that had no gap.
    Lsn slowest = *lowest;
    for (const Shown& mirror : mirrors) slowest = comes(mirror.lsn) ? std::min(slowest, mirror.lsn) : slowest;
    needed_from_ = std::max(needed_from_, slowest);
  }
}

bool Imports::Unread(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found != segments_.end() && found->second.stop > needed_from_;
}

uint64_t Imports::UnreadBytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, part] : segments_) bytes += part.stop > needed_from_ ? part.bytes : 0;
  return bytes;
}

}  // namespace pgdiode
