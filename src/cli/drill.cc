#include "past/restore/drill.h"

#include "base/units.h"
#include "cli/restore_options.h"
#include "past/moments/target.h"
#include "past/vault/doubts.h"
#include "past/vault/reference.h"

namespace pgdiode {
namespace {

Result<vault::Period> PeriodOf(const RestoreSetup& setup, const RestorePlan& plan) {
  for (const vault::Period& period :
       TRY(vault::Period::List({&RealDisk(), setup.vault_directory, setup.keys}))) {
    if (period.number() == plan.snapshot.period) return period;
  }
  return Fail("its period has vanished");
}

Result<std::optional<PinnedMoment>> PinReference(const vault::Period& period, const RestorePlan& plan) {
  const std::optional<RestorePlan> reference = TRY(vault::FindReference(period, plan));
  if (!reference) return std::nullopt;
  const auto vault = TRY(Vault::Open(period.disk(), period.store().directory, period.store().keys));
  return PinnedMoment{*reference, TRY(vault->Pin(*reference))};
}

}  // namespace

Action DeclareDrill(CLI::App& app) {
  const RestoreOptions options(app);
  const auto* unproven = app.add_flag("--unproven")->description("Test what `restore --unproven` would give");
  return [=]() -> Result<> {
    const std::stop_token stop = StopOnSignal();
    const RestoreSetup setup = TRY(options.Load());
    std::string subject = "the vault " + setup.vault_directory.string();
    const auto drill = [&]() -> Result<std::string> {
      const PinnedMoment moment =
          TRY(options.Pin(setup, unproven->as<bool>() ? Trust::kAny : Trust::kProven, stop));
      const RestorePlan& plan = moment.plan;
      subject =
          fmt::format("{} (position {}) from {}", FormatExactTime(plan.time), FormatLsn(plan.stop), subject);
      const vault::Period period = TRY(PeriodOf(setup, plan));
      const std::optional<PinnedMoment> reference = TRY(PinReference(period, plan));
      Result<std::string> checked = Drill(moment, reference, setup.server, ShowProgress, stop);
      // Only the plant's own copy shows which of the two is wrong.
      if (!checked && checked.error().code == kRowsDiffer && reference->plan.snapshot.signed_copy &&
          plan.proven) {
        const Result<> retired = vault::DoubtFrom(period, plan.snapshot);
        checked.error().message += retired ? ". Restores no longer use that snapshot"
                                           : ". Restores still use that snapshot: " + retired.error().message;
      }
      return checked;
    };
    const Result<std::string> outcome = drill();
    const std::string evidence =
        outcome ? fmt::format("a drill of {} passed: {}", subject, *outcome)
                : fmt::format("a drill of {} FAILED: {}", subject, outcome.error().message);
    if (setup.logbook) {
      setup.logbook->Note("drill", evidence);
      TRY(setup.logbook->Flush());
    }
    if (!outcome) return Fail(evidence, outcome.error().hint);
    fmt::print("{} {}\n", FormatTime(WallNow()), evidence);
    return {};
  };
}

}  // namespace pgdiode
