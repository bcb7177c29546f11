#include "past/vault/settings_gap.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "pgformat/inventory_changes.h"

namespace pgdiode::vault {
namespace {

// For an inventory that does not say when its settings changed: how long a sender may take to find that.
constexpr Duration kLongestLook = 5s;
constexpr Duration kLongestWaitForLook = 1min;

// Null if there is none yet.
Result<std::shared_ptr<const Frame>> NextFrameWithInventory(PeriodWal& wal, Lsn from) {
  while (Holds(wal.held(), from)) {
    auto frame = TRY(wal.FrameHolding(from));
    if (!TRY(frame->Notes()).inventory.empty()) return frame;
    from = frame->header().end;
  }
  return nullptr;
}

// A frame's time is by the sender's clock, and a moment's by the primary's. The two may differ by any amount,
// so they must never be compared.
struct SendersClock {};
using SendersTime = std::chrono::time_point<SendersClock, WallTime::duration>;

SendersTime CutAt(const Frame& frame) { return SendersTime(frame.header().time.time_since_epoch()); }

// By the primary's clock, a time by which the sender had made the inventory that `frame` carries, if the
// inventory does not give one. The first later beacon does.
Result<WallTime> LookedBy(const Cover& cover, const Frame& frame) {
  const ClockStretch clock = TRY(cover.wal->BlockHolding(frame.header().end - 1)).clocks.back();
  if (clock.number < cover.clock.number) return WallTime();
  return TRY(FirstBeaconAfter(*cover.wal, clock.number, clock.quiet_until + kDisorder))
      .value_or(cover.span.to + 1us);
}

// Whether the sender is not known to have looked after `time`, in WAL that ends with that clock. Each beacon
// that extends `quiet_until` also says that the settings had not changed by then. WAL that comes late has no
// beacons.
bool FollowsLastLook(const ClockStretch& clock, WallTime time) {
  return time > clock.quiet_until + kDisorder && time >= clock.latest() - kLongestWaitForLook;
}

// The same for the run that ends at `end`. Its last beacons are in blocks without frames.
Result<bool> FollowsLastLookBefore(const Cover& cover, Lsn end, WallTime time) {
  const ClockStretch clock = TRY(cover.wal->BlockHolding(end - 1)).clocks.back();
  if (clock.number != cover.clock.number || !FollowsLastLook(clock, time)) return false;
  const std::optional<WalSummary> look = TRY(cover.wal->FindBlock([&](const WalSummary& summary) {
    const ClockStretch& last = summary.clocks.back();
    return last.number > clock.number ||
           (last.number == clock.number && last.quiet_until + kDisorder >= time);
  }));
  return !look || look->end > end;
}

// Each start of the sender begins a run. It may have taken several to ship the WAL of one absence.
Result<std::optional<SettingsGap>> FindAbsence(const Cover& cover, const std::vector<ContextId>& contexts,
                                               Lsn reach, WallTime time) {
  PeriodWal& wal = *cover.wal;
  for (size_t i = contexts.size(); i-- > 1;) {
    const Lsn from = contexts[i].from;
    if (contexts[i].run == contexts[i - 1].run) continue;
    // An absence begins at the last look, which can precede the last WAL of that run.
    const bool precedes = from >= reach;
    if (precedes && !FollowsLastLookBefore(cover, from, time).value_or(false)) continue;
    const auto frame = TRY(NextFrameWithInventory(wal, from));
    const Result<Inventory> before =
        ParseInventory(TRY(WalContext::Load(wal.period(), contexts[i - 1])).inventory);
    if (!before || (!frame && precedes)) continue;  // A restore that needs the former fails.
    if (!frame) return SettingsGap();
    const Inventory after = ParseInventory(TRY(frame->Notes()).inventory).value_or(*before);
    const WallTime looked_by = after.settings_changed_by != 0 ? WallTime(after.settings_changed_by * 1us)
                                                              : TRY(LookedBy(cover, *frame));
    if (looked_by <= time && !precedes) break;
    SettingsGap gap{ChangesOutsideWal(*before, after), looked_by};
    if (!gap.changed.empty() && time < looked_by) return gap;
  }
  return std::nullopt;
}

// A change that a running sender has found.
struct Change {
  Lsn from = 0;
  SettingsGap gap;
  WallTime after;      // The last look that found the old values. The epoch if the sender does not say.
  SendersTime cut_at;  // Of the frame that tells of it.
};

// Those within the cover's stretch of the clock, in order.
Result<std::vector<Change>> FindChanges(const Cover& cover, const std::vector<ContextId>& contexts) {
  PeriodWal& wal = *cover.wal;
  std::vector<Change> changes;
  std::string last;
  for (size_t i = 0; i < contexts.size() && contexts[i].from <= cover.span.to_lsn; ++i) {
    if (i + 1 < contexts.size() && contexts[i + 1].from < cover.clock.from) continue;
    const std::string text =
        WalContext::Load(wal.period(), contexts[i]).value_or(WalContext{.inventory = last}).inventory;
    if (text == last) continue;
    const Result<Inventory> before = ParseInventory(std::exchange(last, text));
    const Result<Inventory> after = ParseInventory(text);
    if (!before || !after || contexts[i].run != contexts[i - 1].run) continue;
    Change change{contexts[i].from, {ChangesOutsideWal(*before, *after)}};
    if (change.gap.changed.empty() || !Holds(wal.held(), change.from)) continue;
    const auto frame = TRY(wal.FrameHolding(change.from));
    change.cut_at = CutAt(*frame);
    if (after->settings_changed_by != 0 && after->settings_changed_by != before->settings_changed_by) {
      // FindAbsence() has dealt with a change that a sender's first look has found.
      change.after = after->settings_changed_after != 0 ? WallTime(after->settings_changed_after * 1us)
                                                        : WallTime::max();
      change.gap.until = WallTime(after->settings_changed_by * 1us);
    } else {
      change.gap.until = TRY(LookedBy(cover, *frame));
    }
    changes.push_back(std::move(change));
  }
  return changes;
}

}  // namespace

std::string SettingsGap::Text() const {
  if (changed.empty()) return "the vault has no word of the plant's settings since then";
  return fmt::format("the plant changed {} at an unknown time between two of the sender's looks",
                     fmt::join(changed, ", "));
}

// The sender attaches what it knows to the next frame, whose WAL can be much older than the change.
Result<SettingsOfMoment> FindSettings(const Cover& cover, Lsn reach, WallTime time) {
  PeriodWal& wal = *cover.wal;
  const std::vector<ContextId> contexts = TRY(wal.period().Contexts());
  SettingsOfMoment settings{std::min(reach, cover.span.to_lsn),
                            TRY(FindAbsence(cover, contexts, reach, time))};
  if (settings.gap) return settings;
  const SendersTime cut = CutAt(*TRY(wal.FrameHolding(settings.at - 1)));
  for (const Change& change : TRY(FindChanges(cover, contexts))) {
    if (change.from + 1 < reach && time >= change.gap.until) continue;
    if (change.after == WallTime() ? cut > change.cut_at - kLongestLook : time > change.after)
      return SettingsOfMoment{settings.at, change.gap};
    settings.at = std::min(settings.at, change.from);
  }
  return settings;
}

bool AwaitsLook(const Cover& cover, WallTime time) {
  if (!FollowsLastLook(cover.clock, time)) return false;
  // Without an inventory, no restore has settings at all.
  const Result<WalContext> context = cover.wal->ContextAt(cover.span.to_lsn - 1);
  return context && ParseInventory(context->inventory).has_value();
}

RestoreRefusal RefuseUnknownSettings(WallTime time, Lsn stop, const SettingsGap& gap) {
  if (gap.changed.empty()) {
    return {RestoreRefusal::kSettingsDue,
            {fmt::format("{} cannot be restored with its settings: {}", FormatTime(time), gap.Text()),
             fmt::format("try again once the sender runs, or restore position {}, which has the same rows",
                         FormatLsn(stop))}};
  }
  const WallTime after = std::chrono::ceil<std::chrono::milliseconds>(gap.until);
  return {RestoreRefusal::kAmbiguous,
          {fmt::format("{} cannot be restored with its settings: {}", FormatTime(time), gap.Text()),
           fmt::format("position {} has the same rows, so restore that, and set those in your session. The "
                       "settings are known again from {}",
                       FormatLsn(stop), FormatTime(after))},
          std::nullopt,
          after};
}

}  // namespace pgdiode::vault
