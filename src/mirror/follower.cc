#include "mirror/follower.h"

#include "mirror/next_fetch.h"

namespace pgdiode {

Result<> Follower::Create(Disk& disk, const Path& directory, const Branch& branch) {
  return BranchRecord(disk, directory).Save(branch);
}

Result<> Follower::Create(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                          const std::function<Result<std::vector<Frame>>()>& next) {
  // Any other tip would be the sibling's word for WAL that has not been checked here.
  if (branch.tip.point.timeline != 0) return Fail("its branch does not begin where its copy does");
  const auto spool = TRY(Spool::Open(disk, directory / "spool", verifier));
  for (auto frames = TRY(next()); !frames.empty(); frames = TRY(next())) {
    for (const Frame& frame : frames) {
      const FrameHeader& header = frame.header();
      const auto leg = branch.LegAt(header.end - 1);
      if (header.kind != FrameKind::kLog || !leg || leg->first != header.place.segment.run ||
          !frame.SignedBy(verifier)) {
        return Fail(Error{
            fmt::format("the frame at {} is not the plant's", FormatLsn(header.start)), {}, kRefusedWal});
      }
      TRY(spool->Put(frame));
    }
    TRY(spool->Sync());
  }
  return Create(disk, directory, branch);
}

Result<std::vector<Frame>> Follower::Frames(Lsn from, Lsn until, Spool::Cursor& cursor) {
  const auto leg = branch().LegAt(from);
  if (!leg) return std::vector<Frame>();
  return spool_->ReadBatch(leg->first, from, std::min(until, leg->second), cursor);
}

Result<> Follower::Destroy(Disk& disk, const Path& directory) {
  return BranchRecord(disk, directory).Remove();
}

bool Follower::Exists(Disk& disk, const Path& directory) { return BranchRecord(disk, directory).Exists(); }

Result<std::unique_ptr<Follower>> Follower::Open(Disk& disk, const Path& directory,
                                                 const Verifier& verifier) {
  BranchRecord record(disk, directory);
  auto branch = TRY(record.Load());
  if (!branch) return nullptr;
  auto spool = TRY(Spool::Open(disk, directory / "spool", verifier.OfWhatWasTaken()));
  spool->ExpectFrequentSyncs();
  std::unique_ptr<Follower> follower(
      new Follower(std::move(record), std::move(*branch), std::move(spool), verifier));
  TRY(follower->writer_.With([](BranchWriter& writer) { return writer.Recover(); }));
  return follower;
}

Follower::Follower(BranchRecord record, Branch branch, std::unique_ptr<Spool> spool, const Verifier& verifier)
    : verifier_(verifier),
      spool_(std::move(spool)),
      holdings_(Holdings{.branch = branch, .read_to = branch.tip.point.lsn}),
      reader_(*spool_, holdings_),
      keeper_(*spool_, holdings_, std::move(record), branch.tip.point.lsn),
      writer_(BranchWriter({*spool_, holdings_, reader_, keeper_, changed_}, std::move(branch), verifier)) {}

Result<bool> Follower::Adopt(const Path& pgdata, Lsn end) {
  return writer_.With([&](BranchWriter& writer) { return writer.Adopt(pgdata, end); });
}

Result<bool> Follower::Owns() { return keeper_.Owns(); }

std::optional<FetchRequest> Follower::Next(const Catalog& catalog, const LiveRuns& runs) {
  return holdings_.With([&](Holdings& held) { return NextFetch(held, catalog, runs); });
}

Result<> Follower::Offer(const std::vector<Frame>& frames) {
  return writer_.With([&](BranchWriter& writer) { return writer.Offer(frames); });
}

Result<> Follower::TakeReply(const FetchRequest& request, const std::vector<Frame>& frames) {
  if (!request.scouting) return Offer(frames);
  for (const Frame& frame : frames) {
    if (frame.header().place.segment.run != request.run || !frame.SignedBy(verifier_))
      return Fail(fmt::format("the frame at {} is not the plant's", FormatLsn(frame.header().start)));
  }
  const auto at_tip = writer_.With([](const BranchWriter& writer) { return writer.hasher(); });
  if (!at_tip) return {};
  return holdings_.With([&](Holdings& held) { return held.scout.Take(held, *at_tip, frames); });
}

void Follower::LimitAhead(uint64_t bytes) {
  holdings_.With([&](Holdings& held) { held.room = bytes; });
}

void Follower::LiftBound(bool lifted) {
  holdings_.With([&](Holdings& held) { held.bound = lifted ? UINT64_MAX : Holdings::kMaxAhead; });
}

Result<> Follower::Maintain(Lsn needed) {
  const auto [keep, last_run] = holdings_.With([&](const Holdings& held) {
    const WalLayout& layout = held.branch.layout;
    const Lsn segment = layout.SegmentStart(std::min({needed, held.read_to, held.tip()}));
    return std::pair(segment - std::min<Lsn>(segment, layout.segment_bytes), held.branch.legs.back().run);
  });
  // Nothing after the tip that was saved before may go, since a restart could begin there.
  const Lsn drop_before = std::min(keep, keeper_.saved_tip());
  const Result<> tended = writer_.With([&](BranchWriter& writer) { return writer.Tend(drop_before); });
  const Result<> saved = keeper_.Save();
  changed_.Notify();  // A reader may be waiting out a failed sync.
  for (const RunSummary& run : spool_->Runs()) {
    for (const SegmentId& id : spool_->Segments(run.run)) {
      const uint64_t stop = spool_->Index(id).stop();
      if (stop > drop_before || (stop == 0 && run.run == last_run)) break;
      TRY(spool_->Drop(id));
    }
  }
  return saved ? tended : saved;
}

Result<std::optional<WalFeed::Chunk>> Follower::Read(Lsn from, Instant deadline, std::stop_token stop) {
  holdings_.With([&](Holdings& held) { held.read_to = from; });
  for (;;) {
    const uint64_t seen = changed_.count();
    // What a power cut took could not be compared with the plant's next history, so nobody may have seen it.
    auto chunk = from < Secure(from) ? TRY(reader_.Read(from)) : std::nullopt;
    if (chunk || stop.stop_requested() || Now() >= deadline) return chunk;
    changed_.Wait(seen, deadline, stop);
  }
}

WalFeed::End Follower::end() {
  return holdings_.With([](const Holdings& held) {
    return End{std::max(held.branch.tip.point.timeline, held.branch.first_timeline), held.tip()};
  });
}

std::string Follower::History(Timeline timeline) {
  return holdings_.With([&](const Holdings& held) {
    const auto history = held.branch.histories.find(timeline);
    return history == held.branch.histories.end() ? std::string() : history->second;
  });
}

LogView Follower::view() const { return holdings_.With(LogView::Of); }

Branch Follower::branch() const {
  return holdings_.With([](const Holdings& held) { return held.branch; });
}

std::string Follower::inventory() const {
  return holdings_.With([](const Holdings& held) { return held.branch.inventory; });
}

}  // namespace pgdiode
