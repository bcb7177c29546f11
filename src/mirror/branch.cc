#include "mirror/branch.h"

#include <bit>

namespace pgdiode {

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
  if (BeginsLeg(header)) legs.push_back({header.place.segment.run, tip.point.lsn});
  if (!notes.history.empty()) histories[header.timeline] = notes.history;
  if (!notes.inventory.empty()) inventory = notes.inventory;
  tip = {header.point(), std::max(tip.record_end, header.mark), header.time};
}

Branch Branch::Offshoot(Timeline timeline, Lsn start, Lsn consistent_at) const {
  Branch offshoot = *this;
  offshoot.pinned_until = std::max({pinned_until, consistent_at, start + 1});
  offshoot.first_timeline = timeline;
  offshoot.tip = {{0, layout.SegmentStart(start)}};
  std::erase_if(offshoot.legs, [&](const Leg& leg) { return leg.from >= offshoot.pinned_until; });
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

}  // namespace pgdiode
