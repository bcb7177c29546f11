#include "mirror/branch.h"

#include <bit>

#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

// `proven_until` is stored as the history file of this, which a sibling of an earlier release passes over.
constexpr Timeline kNoTimeline = 0;

}  // namespace

Branch Branch::OfCopy(const FrameHeader& header, const FrameNotes& notes) {
  return {.layout = {header.system_id, notes.segment_bytes, notes.page_bytes},
          .copy = header.place.segment.run,
          .legs = {{notes.log_run, header.mark}},
          .first_timeline = header.timeline,
          .tip = {{0, header.mark}},
          .histories = {{header.timeline, notes.history}},
          .inventory = notes.inventory};
}

std::optional<std::pair<RunId, Lsn>> Branch::LegAt(Lsn lsn) const {
  const auto next =
      std::partition_point(legs.begin(), legs.end(), [&](const Leg& leg) { return leg.from <= lsn; });
  if (next == legs.begin()) return std::nullopt;
  return std::pair(std::prev(next)->run, next == legs.end() ? UINT64_MAX : next->from);
}

bool Branch::BeginsLeg(const FrameHeader& header) const {
  return LegAt(tip.point.lsn)->first != header.place.segment.run;
}

void Branch::Advance(const FrameHeader& header, const FrameNotes& notes) {
  if (BeginsLeg(header)) {
    legs.push_back({header.place.segment.run, tip.point.lsn});
    proven_until.reset();
  }
  if (!notes.history.empty()) histories[header.timeline] = notes.history;
  if (!notes.inventory.empty()) inventory = notes.inventory;
  LogPoint point = header.point();
  // A backfill's first frames lack the previous segment's hash.
  if (point.digest.previous == kUnknownHash && tip.point.timeline != 0) {
    const bool begins_segment = tip.point.lsn == layout.SegmentStart(tip.point.lsn);
    point.digest.previous = begins_segment ? tip.point.digest.current : tip.point.digest.previous;
  }
  tip = {point, std::max(tip.record_end, header.mark), header.time};
}

Branch Branch::Offshoot(Timeline timeline, Lsn start, Lsn consistent_at) const {
  Branch offshoot = *this;
  offshoot.pinned_until = std::max({pinned_until, consistent_at, start + 1});
  offshoot.first_timeline = timeline;
  offshoot.tip = {{0, layout.SegmentStart(start)}};
  // Any leg may have been left because the proof of its run ended there.
  for (; !offshoot.legs.empty() && offshoot.legs.back().from >= offshoot.pinned_until;
       offshoot.legs.pop_back())
    offshoot.proven_until = offshoot.legs.back().from;
  return offshoot;
}

Bytes Branch::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(layout.system_id);
  out.U32(layout.segment_bytes);
  out.U32(layout.page_bytes);
  out.U64(copy);
  out.U64(pinned_until);
  out.U32(legs.size());
  for (const Leg& leg : legs) {
    out.U64(leg.run);
    out.U64(leg.from);
  }
  out.U32(first_timeline);
  tip.point.Write(out);
  out.U64(tip.record_end);
  out.Time(tip.time);
  out.Text(inventory);
  if (proven_until) {
    out.U32(kNoTimeline);
    out.U32(sizeof(Lsn));
    out.U64(*proven_until);
  }
  for (const auto& [timeline, history] : histories) {
    out.U32(timeline);
    out.Text(history);
  }
  return bytes;
}

std::optional<Branch> Branch::Parse(ByteView bytes) {
  ByteReader in(bytes);
  Branch branch{{in.U64(), in.U32(), in.U32()}, in.U64(), in.U64()};
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) branch.legs.push_back({in.U64(), in.U64()});
  branch.first_timeline = in.U32();
  branch.tip = {LogPoint::Read(in), in.U64(), in.Time()};
  branch.inventory = in.Text();
  while (!in.rest().empty()) branch.histories.insert({in.U32(), in.Text()});
  if (const auto proof = branch.histories.extract(kNoTimeline))
    branch.proven_until = ByteReader(AsBytes(proof.mapped())).U64();
  const bool ordered = std::is_sorted(branch.legs.begin(), branch.legs.end(),
                                      [](const Leg& a, const Leg& b) { return a.from < b.from; });
  if (!in.ok() || !ordered || !branch.LegAt(branch.tip.point.lsn) ||
      !std::has_single_bit(branch.layout.segment_bytes) || !std::has_single_bit(branch.layout.page_bytes)) {
    return std::nullopt;
  }
  const LogPoint& tip = branch.tip.point;
  if ((tip.timeline == 0 && tip.lsn != branch.layout.SegmentStart(tip.lsn)) ||
      (branch.legs.back().from > tip.lsn && branch.legs.back().from >= branch.pinned_until)) {
    return std::nullopt;
  }
  return branch;
}

Kinship Continue(LogHasher& hasher, Timeline timeline, const FrameHeader& header,
                 const Frame::Opened& opened) {
  // A commit after the joint is the frame's own, and proves nothing.
  const Anchor at_joint = hasher.NextAnchor();
  hasher.Add(ByteView(opened.content).subspan(hasher.position() - header.start));
  hasher.Learn(opened.notes.earlier);
  return Compare({std::max(header.timeline, timeline), header.end, hasher.digest(), at_joint},
                 {header.timeline, header.end, header.digest, {.earlier = opened.notes.earlier}});
}

}  // namespace pgdiode
