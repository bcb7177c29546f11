#include "past/vault/settings_gap.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "pgformat/inventory.h"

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

// A sender of another release may list other settings, which is no change.
std::vector<std::string> ChangedSettings(const Inventory& before, const Inventory& after) {
  std::vector<std::string> names;
  for (const auto& [name, value] : after.settings) {
    if (before.settings.contains(name) && before.settings.at(name) != value) names.push_back(name);
  }
  return names;
}

// Each start of the sender begins a run. It may have taken several to ship the WAL of one absence.
Result<std::optional<SettingsGap>> FindAbsence(PeriodWal& wal, const std::vector<ContextId>& contexts,
                                               Lsn reach, WallTime time) {
  for (size_t i = contexts.size(); i-- > 1;) {
    if (contexts[i].from >= reach || contexts[i].run == contexts[i - 1].run) continue;
    const auto frame = TRY(NextFrameWithInventory(wal, contexts[i].from));
    if (frame && frame->header().time <= time) break;
    const Result<Inventory> before =
        ParseInventory(TRY(WalContext::Load(wal.period(), contexts[i - 1])).inventory);
    if (!before) continue;  // A restore that needs it fails.
    if (!frame) return SettingsGap();
    const Result<Inventory> after = ParseInventory(TRY(frame->Notes()).inventory);
    SettingsGap gap{ChangedSettings(*before, after.value_or(*before)), frame->header().time};
    if (!gap.changed.empty()) return gap;
  }
  return std::nullopt;
}

// A change that a running sender has found.
struct Change {
  Lsn from = 0;
  SettingsGap gap;
  WallTime after;  // The last look that found the old values. The epoch if the sender does not say.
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
    Change change{contexts[i].from, {ChangedSettings(*before, *after)}};
    if (change.gap.changed.empty() || !Holds(wal.held(), change.from)) continue;
    change.gap.until = TRY(wal.FrameHolding(change.from))->header().time;
    if (after->settings_changed_by != 0 && after->settings_changed_by != before->settings_changed_by) {
      change.after = WallTime(after->settings_changed_after * 1us);
      change.gap.until = WallTime(after->settings_changed_by * 1us);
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
  SettingsOfMoment settings{std::min(reach, cover.span.to_lsn), TRY(FindAbsence(wal, contexts, reach, time))};
  if (settings.gap) return settings;
  const WallTime cut = TRY(wal.FrameHolding(settings.at - 1))->header().time;
  for (const Change& change : TRY(FindChanges(cover, contexts))) {
    if (change.from + 1 < reach && time >= change.gap.until) continue;
    if (change.after == WallTime() ? cut > change.gap.until - kLongestLook : time > change.after)
      return SettingsOfMoment{settings.at, change.gap};
    settings.at = std::min(settings.at, change.from);
  }
  return settings;
}

// Each beacon that extends `quiet_until` also says that the settings had not changed by then.
bool AwaitsLook(const Cover& cover, WallTime time, WallTime now) {
  if (time <= cover.clock.quiet_until + kDisorder || time < cover.span.to - kLongestWaitForLook) return false;
  const auto last = cover.wal->FrameHolding(cover.span.to_lsn - 1);
  return last && abs(now - (*last)->header().time) < kLongestLook;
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
