#include "mirror/branch_writer.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr size_t kMaxLegs = 1024;
// Replay should begin on a batch while the rest is being checked. Each step costs an fsync, so they double.
constexpr size_t kFirstStep = 512 << 10;

}  // namespace

void BranchWriter::Publish() {
  parts_.holdings.With([&](Holdings& held) {
    held.branch = branch_;
    if (held.lost && Holds(parts_.spool.Held(branch_.LegAt(*held.lost)->first), *held.lost))
      held.lost.reset();
  });
  parts_.changed.Notify();
}

// The saved tip is up to a second old. What follows it in the same run belongs to the same history.
Result<> BranchWriter::Recover() {
  for (Spool::Cursor cursor;;) {
    const Lsn tip = branch_.tip.point.lsn;
    const auto [run, leg_end] = *branch_.LegAt(tip);
    const auto frame = TRY(parts_.spool.Read(run, tip, cursor));
    if (!frame || frame->header().end > leg_end) break;
    branch_.Advance(frame->header(), TRY(frame->Open()).notes);
  }
  TRY(parts_.spool.Sync());
  Publish();
  return {};
}

Result<bool> BranchWriter::Adopt(const Path& pgdata, const StandbyEnd& end) {
  if (!TRY(record_.Adopt(branch_, pgdata, end))) return false;
  // A damaged spool can leave the tip behind what the standby has been given. That came from the last run on
  // record, so no other may lead up to there.
  if (const Lsn held = end(branch_.tip.point.lsn); held > branch_.tip.point.lsn)
    branch_.pinned_until = std::max(branch_.pinned_until, held);
  Publish();
  return true;
}

Result<> BranchWriter::Offer(const std::vector<Frame>& frames) {
  for (const Frame& frame : frames) CompareAtTip(frame);
  const bool lost = parts_.holdings.With([](const Holdings& held) { return held.lost.has_value(); });
  if (frames.empty() || (frames.back().header().end <= branch_.tip.point.lsn && !lost)) return {};

  TRY(RebuildHasher());
  Result<> outcome;
  auto frame = frames.begin();
  for (size_t step = kFirstStep; outcome && frame != frames.end(); step *= 2) {
    Draft draft{branch_.tip.point, hasher_};
    for (const Lsn until = draft.tip.lsn + step; outcome && frame != frames.end() && draft.tip.lsn < until;)
      outcome = Extend(draft, *frame++);
    TRY(Commit(std::move(draft)));
  }
  return outcome;
}

// A frame that begins a WAL segment vouches for only one segment before it, and on a quiet plant that one can
// be the same in two histories. The frame that ends there vouches for two.
void BranchWriter::CompareAtTip(const Frame& frame) {
  const FrameHeader& header = frame.header();
  const LogPoint& tip = branch_.tip.point;
  if (header.end == tip.lsn && tip.timeline != 0 && header.kind == FrameKind::kLog &&
      header.system_id == branch_.layout.system_id && branch_.BeginsLeg(header) &&
      header.digest != tip.digest && frame.SignedBy(verifier_)) {
    Refuse(header.place.segment.run, tip.lsn);
  }
}

void BranchWriter::Refuse(RunId run, Lsn tip) {
  if (parts_.holdings.With([&](Holdings& held) { return held.foreign.insert(run).second; }))
    spdlog::warn("run {} contradicts the WAL held before {}", FormatRun(run), FormatLsn(tip));
}

Result<> BranchWriter::Commit(Draft draft) {
  TRY(parts_.spool.Sync());
  Branch longer = branch_;
  for (const auto& [header, opened] : draft.frames) longer.Advance(header, opened.notes);
  // Recover() finds frames again only in the runs that are on record.
  if (record_.in_doubt() || longer.legs.size() > branch_.legs.size()) TRY(record_.Save(longer));

  branch_ = std::move(longer);
  hasher_ = std::move(draft.hasher);
  parts_.reader.Expect(std::move(draft.frames));
  Publish();
  return {};
}

// After a start the digest is computed afresh from the bytes held. If some are lost, that waits until they
// are back.
Result<> BranchWriter::RebuildHasher() {
  const LogPoint& tip = branch_.tip.point;
  if (hasher_ || tip.timeline == 0) return {};
  const Lsn start = branch_.layout.SegmentStart(tip.lsn);
  LogHasher hasher(branch_.layout.segment_bytes, start,
                   start == tip.lsn ? tip.digest.current : tip.digest.previous);
  while (hasher.position() < tip.lsn) {
    const auto chunk = TRY(parts_.reader.Read(hasher.position()));
    if (!chunk) return {};
    hasher.Add(chunk->bytes);
  }
  if (start != tip.lsn && hasher.digest() != tip.digest) {
    return Fail("this mirror's own WAL does not match its record of it", "run `pgdiode reseed`");
  }
  hasher_ = std::move(hasher);
  return {};
}

Result<> BranchWriter::Extend(Draft& draft, const Frame& frame) {
  const FrameHeader& header = frame.header();
  const RunId run = header.place.segment.run;
  const LogPoint tip = draft.tip;
  if (header.kind != FrameKind::kLog || header.system_id != branch_.layout.system_id ||
      header.start > tip.lsn)
    return {};
  const bool extends = header.end > tip.lsn;
  // A frame that is needed again, or that the database files depend on, must come from the run on record.
  if (!extends || tip.lsn < branch_.pinned_until) {
    const auto leg = branch_.LegAt(extends ? tip.lsn : header.end - 1);
    if (!leg || leg->first != run || header.end > leg->second ||
        (!extends && parts_.spool.Holds(header.place)))
      return {};
  }
  if (!frame.SignedBy(verifier_)) {
    return Fail(fmt::format("a frame at {} is not signed by historian \"{}\"", FormatLsn(header.start),
                            verifier_.historian()),
                "check that this mirror's key file is of the same set as the sender's");
  }
  if (!extends) return parts_.spool.Put(frame);
  if (tip.timeline == 0) draft.hasher.emplace(branch_.layout.segment_bytes, tip.lsn, header.digest.previous);
  if (!draft.hasher || parts_.holdings.With([&](const Holdings& held) { return held.foreign.contains(run); }))
    return {};

  Frame::Opened opened = TRY(frame.Open());
  LogHasher hasher = *draft.hasher;
  hasher.Add(ByteView(opened.content).subspan(tip.lsn - header.start));
  if (hasher.digest() != header.digest || header.timeline < tip.timeline) {
    Refuse(run, tip.lsn);
    return {};
  }
  TRY(parts_.spool.Put(frame));
  draft.hasher = std::move(hasher);
  draft.tip = header.point();
  draft.frames.push_back({header, std::move(opened)});
  return {};
}

Result<> BranchWriter::Save(Lsn keep) {
  if (branch_.legs.size() > kMaxLegs && branch_.legs[1].from <= keep) {
    branch_.legs.erase(branch_.legs.begin());
    Publish();
  }
  return branch_.tip.point.lsn == record_.saved_tip() ? Result<>() : record_.Save(branch_);
}

}  // namespace pgdiode
