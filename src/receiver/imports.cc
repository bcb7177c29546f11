#include "receiver/imports.h"

#include "receiver/known_mirrors.h"

namespace pgdiode {
namespace {

constexpr Duration kProtection = 10min;
constexpr Duration kHeadStart = 1s;  // In which peers notice an import, and every reader asks.
constexpr Duration kPatience = 2s;   // With a reader that has paused, if another goes on.

}  // namespace

void Imports::Offer(const FrameHeader& header, Instant now) {
  // Another import begins, or the same one anew.
  if (std::exchange(ended_, false) || !active() || header.start <= start_) {
    start_ = needed_from_ = std::min(needed_from(), header.start);
    end_ = header.start;
    began_ = now;
    readers_.clear();
  }
  at_ = now;
  end_ = std::max(end_, header.end);
}

void Imports::Add(const FrameHeader& header, Origin origin) {
  Part& part = segments_[header.place.segment];
  if (header.end > part.stop)
    part = {header.end, part.bytes + header.place.bytes(), header.start, part.from_media};
  part.from_media |= origin == Origin::kMedia;
}

bool Imports::HasReader(const std::vector<MirrorPlace>& mirrors) const {
  return std::ranges::any_of(mirrors, [&](const MirrorPlace& mirror) {
    return mirror.silence < KnownMirrors::kStopped && ReachFrom(held_, mirror.position) >= needed_from() &&
           mirror.position <= end_;
  });
}

void Imports::NoteReply(const void* asker, const FetchRequest& request, Lsn given, Instant now) {
  // That is how a mirror looks ahead for changes of rights. It reads what is there, and needs none of it.
  if (request.wait == 0s && request.until == UINT64_MAX) return;
  const Lsn from = request.from;
  // A mirror at an earlier gap will never get this far.
  if (!active() || copies_.contains(request.run) || (from < start_ && !Holds(held_, from))) return;
  // An export can begin well before the gap. A mirror that had no gap is no reader.
  const bool reads = from <= end_ || (!Holds(held_, from) && NextAbove(held_, from));
  const auto known = readers_.find(asker);
  if (!reads && (known == readers_.end() || from > ReachFrom(held_, known->second.given))) return;
  // A peer that got all that it asked for asks no more until there is more. One that asks further may have no
  // room for all that it is given.
  readers_[asker] = {request.wait > 0s || given < request.until ? from : given, given, now};
}

void Imports::Follow(Intervals held, std::set<RunId> copies, Lsn evicted_to, Instant now) {
  if (active() && now - *at_ >= kProtection) *this = {};
  if (!active()) return;
  held_ = std::move(held);
  copies_ = std::move(copies);
  Lsn slowest = UINT64_MAX;
  for (auto& [asker, reader] : readers_) {
    reader.paused = now - reader.at > kPatience;
    const bool left_behind = ReachFrom(held_, reader.has) < std::min(needed_from_, end_);
    if (!reader.paused && !left_behind) slowest = std::min(slowest, reader.has);
  }
  if (slowest == UINT64_MAX || now - began_ < kHeadStart) return;
  needed_from_ = slowest;
  for (auto& entry : segments_) {
    Part& part = entry.second;
    const auto reaches = [&](const auto& other) {
      const Reader& reader = other.second;
      return !reader.paused && reader.has < part.stop && ReachFrom(held_, reader.has) >= part.last_start;
    };
    part.spent = !part.from_media && part.stop > needed_from_ && part.stop <= evicted_to &&
                 std::ranges::none_of(readers_, reaches);
  }
}

bool Imports::Unread(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found != segments_.end() && Unread(found->second);
}

bool Imports::Spent(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found != segments_.end() && found->second.spent;
}

// An earlier import of later WAL cannot be read before this one, so it must not hold this one up.
uint64_t Imports::UnreadBytes(Lsn up_to) const {
  uint64_t bytes = 0;
  for (const auto& [id, part] : segments_) {
    if (Unread(part) && part.stop <= std::min(end_, up_to)) bytes += part.bytes;
  }
  return bytes;
}

uint64_t Imports::UnreadBytesNextTo(const FrameHeader& header) const {
  const auto stretch = header.start == 0 ? held_.end() : held_.find(header.start - 1);
  return stretch == held_.end() ? 0 : UnreadBytes(header.end) - UnreadBytes(stretch->lower());
}

std::optional<Interval> Imports::End(const Intervals& held, const std::vector<MirrorPlace>& mirrors) {
  ended_ = true;
  if (!active()) return std::nullopt;
  Lsn lowest = ReachFrom(held, needed_from_);
  if (lowest > std::max(needed_from_, end_)) lowest = UINT64_MAX;
  const auto note = [&](Lsn position) {
    if (const Lsn reach = ReachFrom(held, position); reach >= start_ && reach <= end_)
      lowest = std::min(lowest, reach);
  };
  // A silent mirror may hold more than it last said. If not, it will need all of the import in the end.
  for (const MirrorPlace& mirror : mirrors)
    note(mirror.silence < KnownMirrors::kStopped ? mirror.position : std::max(mirror.position, start_));
  for (const auto& [asker, reader] : readers_) {
    if (!reader.paused) note(reader.has);
  }
  const std::optional<Lsn> next = NextAbove(held, lowest);
  return next ? std::optional(Interval(lowest, *next)) : std::nullopt;
}

}  // namespace pgdiode
