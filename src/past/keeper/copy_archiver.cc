#include "past/keeper/copy_archiver.h"

namespace pgdiode {
namespace {

// A period needs its first copy or patch for its first moments, and the newest copy to shorten a rebuild.
bool IsOfUse(const HeldCopy& copy, bool newest, const std::vector<SnapshotId>& stored) {
  const auto any = [&](const auto& test) { return std::ranges::any_of(stored, test); };
  const Lsn start = copy.facts.log_start;
  if (copy.facts.is_patch())
    return !any([&](const SnapshotId& id) { return id.signed_copy && id.start <= start; });
  if (any([&](const SnapshotId& id) { return id.signed_copy && !id.patch && id.start >= start; }))
    return false;
  return newest || !any([&](const SnapshotId& id) { return !id.patch && id.start <= start; });
}

}  // namespace

Result<bool> CopyArchiver::Step(const Outlook& receivers, const Open& open,
                                const vault::SnapshotWriter::Options& options, const Publish& publish,
                                const std::stop_token& stop) {
  if (std::exchange(open_, open.name) != open.name) copies_.clear();
  const std::vector<HeldCopy> held = HeldCopy::All(inbox_.AddTo(receivers));
  RunId newest = 0;
  for (const HeldCopy& copy : held) newest = copy.facts.is_patch() ? newest : copy.run;
  HeldFrames frames(config_, inbox_, stop);

  const auto judge = [&](const HeldCopy& copy, Known& known) -> Result<bool> {
    const Branch branch = known.branch ? *known.branch : TRY(copy.ReadBranch(frames));
    const bool may_come = branch.layout == open.layout && open.end < branch.pinned_until;
    if (known.branch && may_come) return false;
    const std::vector<vault::Period> periods = TRY(FindPeriodsOf(branch, store_));
    for (const vault::Period& period : periods) {
      if (may_come && period.name() == open.name) continue;  // Its WAL is not durable yet.
      if (IsOfUse(copy, copy.run == newest, TRY(period.SnapshotsAndPatches())))
        TRY(publish(period, TRY(copy.Store(frames, period, options))));
    }
    known.branch = branch;
    if (!may_come && !periods.empty()) inbox_.Release(copy.run);
    return !may_come;
  };

  Result<bool> settled = true;
  for (const HeldCopy& copy : held) {
    Known& known = copies_[copy.run];
    if (known.judged) continue;
    const Result<bool> judged = judge(copy, known);
    known.judged = judged.value_or(false);
    if (settled && !known.judged) settled = judged;
    // A later copy would take its place, so it gets a second try first.
    if (!judged && !std::exchange(known.failed, true)) return judged;
  }
  return settled;
}

}  // namespace pgdiode
