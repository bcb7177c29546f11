#include "receiver/revoked_frames.h"

namespace pgdiode {
namespace {

std::optional<Extent> RevokedAt(const Verifier& verifier, KeyId id) {
  const auto key = verifier.Find(id);
  return key ? key->revoked_at : std::nullopt;
}

}  // namespace

Result<std::vector<Frame>> RevokedFrames::ReadSound(RunId run, uint64_t from, uint64_t until,
                                                    Spool::Cursor& cursor) {
  const Intervals known = Of(run);
  if (Holds(known, from)) until = std::min(until, from + 1);
  std::vector<Frame> frames = TRY(spool_.ReadBatch(run, from, until, cursor));
  for (auto frame = frames.begin(); frame != frames.end(); ++frame) {
    // Judging is slow, but has the node name the key in its status.
    const auto revoked_at = RevokedAt(verifier_, frame->key());
    if (!revoked_at || frame->header().extent() <= *revoked_at || frame->SignedBy(verifier_)) continue;
    if (!Holds(known, frame->header().start)) {
      const Interval positions(frame->header().start, TRY(EndOfKey(*frame)));
      found_.With([&](auto& all) {
        Found& found = all[{run, frame->key()}];
        if (found.revoked_at != revoked_at) found = {revoked_at};
        found.positions.add(positions);
      });
    }
    frames.erase(frame, frames.end());
    break;
  }
  return frames;
}

Intervals RevokedFrames::Of(RunId run) const {
  return found_.With([&](const auto& all) {
    Intervals positions;
    for (const auto& [name, found] : all) {
      if (name.first == run && found.revoked_at == RevokedAt(verifier_, name.second))
        positions += found.positions;
    }
    return positions;
  });
}

// Where the last frame ends that the same key has signed in that run. A run never goes back to a key.
Result<uint64_t> RevokedFrames::EndOfKey(const Frame& frame) {
  const RunId run = frame.header().place.segment.run;
  const Intervals held = spool_.Held(run);
  Spool::Cursor cursor;
  uint64_t end = frame.header().end;
  for (uint64_t limit = held.empty() ? 0 : held.rbegin()->upper(); end < limit;) {
    const uint64_t middle = end + (limit - end) / 2;
    const uint64_t at = Holds(held, middle) ? middle : NextAbove(held, middle).value_or(middle);
    if (const auto later = TRY(spool_.Read(run, at, cursor)); later && later->key() == frame.key()) {
      end = later->header().end;
    } else {
      limit = middle;
    }
  }
  return end;
}

}  // namespace pgdiode
