#include "mirror/branch_writer.h"

#include <spdlog/spdlog.h>

#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxLegs = 1024;
// Replay should begin on a batch while the rest is being checked, and while its bytes are still in the cache.
constexpr size_t kStepBytes = 256 << 10;

// Whether a switch of segments comes before the tip, so that the rest of its segment holds no record.
bool EndsInPadding(const Branch& branch, BranchReader& reader) {
  const WalLayout& layout = branch.layout;
  const Lsn tip = branch.tip.point.lsn;
  RecordScanner scanner(layout, layout.SegmentStart(tip));
  if (tip < scanner.position() + layout.page_bytes) return false;
  while (scanner.position() < tip) {
    const auto chunk = reader.Read(scanner.position()).value_or(std::nullopt);
    if (!chunk || !scanner.Feed(chunk->bytes)) return false;
  }
  return scanner.Feed(Bytes(layout.page_bytes)).has_value();  // Only there can a page have no header.
}

}  // namespace

void BranchWriter::Publish() {
  parts_.holdings.With([&](Holdings& held) {
    if (held.tip() != branch_.tip.point.lsn) {
      held.unproven.clear();
      held.scout.Restart(branch_.tip.point.lsn);
    }
    held.anchor_lost = anchor_lost_;
    held.branch = branch_;
    held.hashed = hasher_.has_value();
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
  Publish();
  TRY(parts_.keeper.Sync());
  std::ignore = RebuildHasher();  // Tend() tries again, and reports it.
  return {};
}

Result<bool> BranchWriter::Adopt(const Path& pgdata, Lsn end) {
  // A standby that has replayed a switch counts the whole segment, though that run may never bring the rest.
  if (const Lsn tip = branch_.tip.point.lsn;
      end > tip && branch_.layout.SegmentStart(end - 1) < tip && EndsInPadding(branch_, parts_.reader))
    end = tip;
  if (!TRY(parts_.keeper.Adopt(branch_, pgdata, end))) return false;
  // A damaged spool can leave the tip behind what the standby has been given. That came from the last run on
  // record, so no other may lead up to there.
  if (end > branch_.tip.point.lsn) branch_.pinned_until = std::max(branch_.pinned_until, end);
  Publish();
  return true;
}

Result<> BranchWriter::Offer(const std::vector<Frame>& frames) {
  const bool lost = parts_.holdings.With([](const Holdings& held) { return held.lost || held.anchor_lost; });
  if (frames.empty() || (frames.back().header().end <= branch_.tip.point.lsn && !lost)) return {};

  TRY(RebuildHasher());
  Result<> outcome;
  for (auto frame = frames.begin(); outcome && frame != frames.end();) {
    Draft draft{branch_.tip.point, hasher_, prover_};
    for (const Lsn until = draft.tip.lsn + kStepBytes;
         outcome && frame != frames.end() && draft.tip.lsn < until;)
      outcome = Extend(draft, *frame++);
    TRY(Commit(std::move(draft)));
  }
  if (anchor_lost_ && anchor_lost_ != FirstHole()) {
    hasher_.reset();
    anchor_lost_.reset();
    parts_.holdings.With([](Holdings& held) { held.unproven.clear(); });
    TRY(RebuildHasher());
  }
  return outcome;
}

void BranchWriter::Refuse(RunId run, Kinship kinship) {
  const bool differs = kinship == Kinship::kDiffers;
  if (!parts_.holdings.With(
          [&](Holdings& held) { return (differs ? held.foreign : held.unproven).insert(run).second; }))
    return;
  spdlog::log(differs ? spdlog::level::warn : spdlog::level::debug, "run {} {} the WAL held at {}",
              FormatRun(run), differs ? "contradicts" : "is not proven to continue",
              FormatLsn(branch_.tip.point.lsn));
}

// All that follows in that run has the digests of the damaged WAL.
void BranchWriter::RefuseRot(RunId run, const Error& rot) {
  parts_.holdings.With([&](Holdings& held) {
    held.foreign.insert(run);
    held.rotten.insert(run);
  });
  spdlog::warn("run {} was signed from damaged WAL on the plant side: {}", FormatRun(run), rot.message);
}

Result<> BranchWriter::Commit(Draft draft) {
  Branch longer = branch_;
  for (const auto& [header, opened] : draft.frames) longer.Advance(header, opened.notes);
  longer.tip.point.anchor = draft.tip.anchor;
  if (longer.legs.size() > branch_.legs.size() || longer.proven_until) {
    parts_.holdings.With([&](const Holdings& held) {
      const auto proof = held.scout.proven().find(longer.legs.back().run);
      if (proof != held.scout.proven().end())
        longer.proven_until = std::max(longer.proven_until.value_or(0), proof->second);
    });
  }
  if (Result<> admitted = parts_.keeper.Admit(longer, longer.legs.size() > branch_.legs.size()); !admitted) {
    Publish();  // One hole may be filled all the same, and only then is the next asked for.
    return admitted;
  }

  if (!draft.frames.empty()) anchor_lost_.reset();
  branch_ = std::move(longer);
  hasher_ = std::move(draft.hasher);
  prover_ = std::move(draft.prover);
  parts_.reader.Expect(std::move(draft.frames));
  Publish();
  return {};
}

// Hashes the WAL held from `start`, a segment's first byte, to the tip. Nothing if some of it is not here.
Result<std::optional<LogHasher>> BranchWriter::Rehash(Lsn start) {
  std::optional<LogHasher> hasher;
  Spool::Cursor cursor;
  for (Lsn at = start; at < branch_.tip.point.lsn; at = hasher->position()) {
    const auto leg = branch_.LegAt(at);
    const auto frame = leg ? TRY(parts_.spool.Read(leg->first, at, cursor)) : std::nullopt;
    if (!frame) return std::nullopt;
    if (!hasher) {
      // A backfill's first frames lack the previous segment's hash, which the tip may have.
      const LogDigest::Hash previous = frame->header().digest.previous;
      const bool tip_knows =
          previous == kUnknownHash && start == branch_.layout.SegmentStart(branch_.tip.point.lsn - 1);
      hasher.emplace(branch_.layout, start, tip_knows ? branch_.tip.point.digest.previous : previous);
    }
    const Frame::Opened opened = TRY(frame->Open());
    const ByteView wal = ByteView(opened.content).subspan(at - frame->header().start);
    hasher->Add(wal);
    std::ignore = prover_.Add(frame->header().timeline, at, wal);  // Only what comes next can be refused.
    hasher->Learn(opened.notes.earlier);
  }
  return hasher;
}

// In the WAL that is always kept: the tip's segment, and the one before.
std::optional<Lsn> BranchWriter::FirstHole() const {
  const Lsn tip = branch_.tip.point.lsn;
  const Lsn segment = branch_.layout.SegmentStart(tip);
  for (Lsn at = segment - std::min<Lsn>(segment, branch_.layout.segment_bytes); at < tip;) {
    const auto leg = branch_.LegAt(at);
    if (!leg) break;
    const Lsn reach = ReachFrom(parts_.spool.Held(leg->first), at);
    if (reach == at) return at;
    at = std::min(reach, leg->second);
  }
  return std::nullopt;
}

// After a start the digest is computed afresh from the bytes held. If some are lost, that waits until they
// are back.
Result<> BranchWriter::RebuildHasher() {
  const LogPoint& tip = branch_.tip.point;
  if (hasher_ || tip.timeline == 0) return {};
  const WalLayout& layout = branch_.layout;
  const Lsn start = layout.SegmentStart(tip.lsn - 1);
  auto hasher = TRY(Rehash(start));
  if (hasher && !hasher->point(tip.timeline).anchor.known() && start >= layout.segment_bytes) {
    if (auto longer = TRY(Rehash(start - layout.segment_bytes))) hasher.emplace(std::move(*longer));
  }
  if (!hasher && tip.lsn != layout.SegmentStart(tip.lsn)) {
    // The reader finds the hole, and asks for it.
    for (Lsn at = start; const auto chunk = TRY(parts_.reader.Read(at));) at += chunk->bytes.size();
    return {};
  }
  if (hasher && hasher->digest() != tip.digest)
    return Fail("this mirror's own WAL does not match its record of it", "run `pgdiode reseed`");
  if (hasher) branch_.tip.point.anchor = hasher->point(tip.timeline).anchor;
  // The next segment needs none of this one's bytes.
  hasher_ = hasher ? std::move(*hasher) : LogHasher(layout, tip.lsn, tip.digest.current);
  if (!hasher_->NextAnchor().known()) anchor_lost_ = FirstHole();
  Publish();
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
  if (tip.timeline == 0) draft.hasher.emplace(branch_.layout, tip.lsn, header.digest.previous);
  if (!draft.hasher || parts_.holdings.With([&](const Holdings& held) { return held.foreign.contains(run); }))
    return {};

  Frame::Opened opened = TRY(frame.Open());
  LogHasher hasher = *draft.hasher;
  const ByteView wal = ByteView(opened.content).subspan(tip.lsn - header.start);
  const Kinship kinship = Continue(hasher, tip.timeline, header, opened);
  // One run is one history.
  const RunId on_record = draft.frames.empty() || tip.lsn < branch_.pinned_until
                              ? branch_.LegAt(tip.lsn)->first
                              : draft.frames.back().header.place.segment.run;
  if (kinship == Kinship::kDiffers || (kinship == Kinship::kUnproven && run != on_record)) {
    Refuse(run, kinship);
    return {};
  }
  WalProver prover = draft.prover;
  if (const Result<> sound = prover.Add(header.timeline, tip.lsn, wal); !sound) {
    RefuseRot(run, sound.error());
    return {};
  }
  TRY(parts_.spool.Put(frame));
  draft.prover = std::move(prover);
  draft.tip = hasher.point(header.timeline);
  draft.hasher = std::move(hasher);
  draft.frames.push_back({header, std::move(opened)});
  return {};
}

Result<> BranchWriter::Tend(Lsn keep) {
  if (branch_.legs.size() > kMaxLegs && branch_.legs[1].from <= keep) {
    branch_.legs.erase(branch_.legs.begin());
    Publish();
  }
  return RebuildHasher();
}

}  // namespace pgdiode
