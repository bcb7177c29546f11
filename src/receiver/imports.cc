#include "receiver/imports.h"

#include "receiver/testimonies.h"

namespace pgdiode {
namespace {

constexpr Duration kProtection = 10min;
constexpr Duration kHeadStart = 1s;  // In which peers notice an import, and every reader asks.
constexpr Duration kPatience = 2s;   // With a reader that has paused, if another goes on.
constexpr Duration kStopped = 5s;    // A running mirror asks for the catalog several times a second.
constexpr Duration kRetired = 10min;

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

void Imports::Add(const FrameHeader& header) {
  Part& part = segments_[header.place.segment];
  if (header.end > part.stop) part = {header.end, part.bytes + header.place.bytes()};
}

void Imports::NoteMirror(const FetchRequest& request, Instant now) {
  if (!request.statement) return;
  const auto& [name, shown, receivers] = *request.statement;
  if (mirrors_.size() >= Testimonies::kMaxMirrors && !mirrors_.contains(name)) return;
  Mirror& mirror = mirrors_[name];
  mirror = {request.run != 0 ? request.from : std::max(mirror.position, shown.lsn), now};
}

void Imports::NoteHeard(const std::string& mirror, Instant now) {
  if (const auto known = mirrors_.find(mirror); known != mirrors_.end()) known->second.heard = now;
}

bool Imports::HasReader(Instant now) const {
  return std::ranges::any_of(mirrors_, [&](const auto& entry) {
    const auto& [position, heard] = entry.second;
    const Lsn reach = ReachFrom(held_, position);
    return now - heard <= kStopped && reach >= needed_from() && position <= end_;
  });
}

void Imports::NoteReply(const void* asker, const FetchRequest& request, Lsn given, Instant now) {
  NoteMirror(request, now);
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

void Imports::Follow(Intervals held, std::set<RunId> copies, Instant now) {
  if (active() && now - *at_ >= kProtection) mirrors_ = std::exchange(*this, {}).mirrors_;
  if (!active()) return;
  held_ = std::move(held);
  copies_ = std::move(copies);
  Lsn slowest = UINT64_MAX;
  for (auto& [asker, reader] : readers_) {
    reader.paused = now - reader.at > kPatience;
    const bool left_behind = ReachFrom(held_, reader.has) < std::min(needed_from_, end_);
    if (!reader.paused && !left_behind) slowest = std::min(slowest, reader.has);
  }
  if (slowest != UINT64_MAX && now - began_ >= kHeadStart) needed_from_ = slowest;
}

bool Imports::Unread(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found != segments_.end() && found->second.stop > needed_from_;
}

// An earlier import of later WAL cannot be read before this one, so it must not hold this one up.
uint64_t Imports::UnreadBytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, part] : segments_) {
    if (part.stop > needed_from_ && part.stop <= end_) bytes += part.bytes;
  }
  return bytes;
}

std::optional<Interval> Imports::End(const Intervals& held, Instant now) {
  ended_ = true;
  if (!active()) return std::nullopt;
  Lsn lowest = ReachFrom(held, needed_from_);
  if (lowest > std::max(needed_from_, end_)) lowest = UINT64_MAX;
  const auto note = [&](Lsn position) {
    if (const Lsn reach = ReachFrom(held, position); reach >= start_ && reach <= end_)
      lowest = std::min(lowest, reach);
  };
  for (const auto& [name, mirror] : mirrors_) {
    if (now - mirror.heard < kRetired) note(mirror.position);
  }
  for (const auto& [asker, reader] : readers_) {
    if (!reader.paused) note(reader.has);
  }
  const std::optional<Lsn> next = NextAbove(held, lowest);
  return next ? std::optional(Interval(lowest, *next)) : std::nullopt;
}

}  // namespace pgdiode
