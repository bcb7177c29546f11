#include "past/keeper/receivers_copy.h"

#include "past/vault/period_wal.h"

namespace pgdiode {

HeldFrames::HeldFrames(const MirrorConfig& config, const VaultInbox& inbox, const std::stop_token& stop)
    : inbox_(inbox), verifier_(config.keys.verifier.OfThePast()) {
  for (const Endpoint& receiver : config.receivers)
    receivers_.emplace_back(receiver, *config.keys.channel, stop);
}

Result<std::vector<Frame>> HeldFrames::Fetch(RunId run, uint64_t position, uint64_t until) {
  const auto verified = [&](Result<std::vector<Frame>> answer) {
    std::vector<Frame> frames = std::move(answer).value_or(std::vector<Frame>());
    uint64_t end = position;
    const auto breaks = [&](const Frame& frame) {
      const FrameHeader& header = frame.header();
      const uint64_t from = std::exchange(end, header.end);
      return header.place.segment.run != run || header.start > from || header.end <= from || from >= until ||
             !frame.SignedBy(verifier_);
    };
    frames.erase(std::ranges::find_if(frames, breaks), frames.end());
    return frames;
  };
  if (std::vector<Frame> frames = verified(inbox_.Read(run, position)); !frames.empty()) return frames;
  for (size_t tried = 0; tried < receivers_.size(); ++tried) {
    if (std::vector<Frame> frames = verified(receivers_.front().Fetch({.run = run,
                                                                       .from = position,
                                                                       .until = until,
                                                                       .scouting = !builder_.empty(),
                                                                       .builder = builder_}));
        !frames.empty())
      return frames;
    std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
  }
  return Fail(fmt::format("no receiver that answers has byte {} of run {}", position, FormatRun(run)));
}

bool HeldCopy::SuitsVault(const RunSummary& run, const Outlook& outlook) {
  return run.facts.is_copy && run.facts.basis.pieces && outlook.plants != Plants::kTwo &&
         !outlook.shunned.contains(run.run);
}

std::vector<HeldCopy> HeldCopy::All(const Outlook& outlook) {
  std::vector<HeldCopy> copies;
  for (const RunSummary& run : outlook.catalog.runs) {
    if (!SuitsVault(run, outlook) || !HasAllPasses(run, outlook.catalog.runs)) continue;
    HeldCopy& copy = copies.emplace_back(HeldCopy{run.run, run.facts});
    copy.passes = {{.run = run.run, .since = run.facts.basis.since}};
    for (const EarlierPass& pass : EarlierPasses(run, outlook.catalog.runs))
      copy.passes.insert(copy.passes.begin(), {pass.run, pass.bytes});
  }
  std::ranges::sort(copies, {}, [](const HeldCopy& copy) { return copy.facts.time; });
  return copies;
}

Result<Branch> HeldCopy::ReadBranch(HeldFrames& frames) const {
  const Frame first = TRY(frames.Fetch(run, 0, 1)).front();
  const Frame last = TRY(frames.Fetch(run, facts.copy_size - 1, facts.copy_size)).front();
  Branch branch = Branch::OfCopy(first.header(), TRY(first.Notes()));
  if (!std::has_single_bit(branch.layout.segment_bytes))
    return Fail("the base copy does not describe its WAL");
  return branch.Offshoot(last.header().timeline, last.header().mark, TRY(last.Notes()).consistent_at);
}

Result<vault::NewSnapshot> HeldCopy::Store(HeldFrames& frames, const vault::Period& period,
                                           const vault::SnapshotWriter::Options& options) const {
  vault::SignedCopyWriter writer(period, passes, options);
  while (!writer.stored()) {
    const RunId pass = writer.run();
    for (const Frame& frame : TRY(frames.Fetch(pass, writer.position()))) {
      if (writer.run() == pass) TRY(writer.Add(frame));
    }
  }
  return *writer.stored();
}

Result<std::vector<vault::Period>> FindPeriodsWith(RunId run, const Interval& range,
                                                   const vault::Store& store) {
  std::vector<vault::Period> found;
  for (const vault::Period& period : TRY(vault::Period::List(store))) {
    const auto wal = TRY(vault::PeriodWal::Open(period));
    if (ReachFrom(wal->held(), range.lower()) < range.upper()) continue;
    const Result<bool> shares = wal->SharesHistory(run, range.upper());
    if (!shares && IsDamage(shares.error())) continue;
    if (TRY(shares)) found.push_back(period);
  }
  return found;
}

Result<std::vector<vault::Period>> FindPeriodsOf(const Branch& copy, const vault::Store& store) {
  return FindPeriodsWith(copy.legs.front().run, Interval(copy.tip.point.lsn, copy.pinned_until), store);
}

}  // namespace pgdiode
