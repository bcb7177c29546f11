#include "past/vault/settings_gap.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "pgformat/inventory.h"

namespace pgdiode::vault {
namespace {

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

}  // namespace

std::string SettingsGap::Text() const {
  return fmt::format("the plant changed {} at an unknown time while the sender was not shipping",
                     fmt::join(changed, ", "));
}

RestoreRefusal RefuseUnknownSettings(WallTime time, Lsn stop, const SettingsGap& gap) {
  const WallTime after = std::chrono::ceil<std::chrono::milliseconds>(gap.until);
  return {RestoreRefusal::kAmbiguous,
          {fmt::format("{} cannot be restored with its settings: {}", FormatTime(time), gap.Text()),
           fmt::format("position {} has the same rows, so restore that, and set those in your session. The "
                       "settings are known again from {}",
                       FormatLsn(stop), FormatTime(after))},
          std::nullopt,
          after};
}

// Each start of the sender begins a run. It may have taken several to ship the WAL of one absence.
Result<std::optional<SettingsGap>> FindSettingsGap(PeriodWal& wal, Lsn stop, WallTime time) {
  const std::vector<ContextId> contexts = TRY(wal.period().Contexts());
  for (size_t i = contexts.size(); i-- > 1;) {
    if (contexts[i].from >= stop || contexts[i].run == contexts[i - 1].run) continue;
    const auto frame = TRY(NextFrameWithInventory(wal, contexts[i].from));
    if (!frame) continue;
    if (frame->header().time <= time) break;
    const Result<Inventory> before =
        ParseInventory(TRY(WalContext::Load(wal.period(), contexts[i - 1])).inventory);
    const Result<Inventory> after = ParseInventory(TRY(frame->Notes()).inventory);
    if (!before || !after) continue;  // A restore that needs it fails.
    SettingsGap gap{ChangedSettings(*before, *after), frame->header().time};
    if (!gap.changed.empty()) return gap;
  }
  return std::nullopt;
}

}  // namespace pgdiode::vault
