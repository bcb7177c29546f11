#include "past/restore/drill.h"

#include "base/units.h"
#include "cli/restore_options.h"
#include "past/restore/target.h"

namespace pgdiode {

Action DeclareDrill(CLI::App& app) {
  return [options = RestoreOptions(app)]() -> Result<> {
    const std::stop_token stop = StopOnSignal();
    const RestoreSetup setup = TRY(options.Load());
    std::string subject = "the vault " + setup.vault_directory.string();
    const auto drill = [&]() -> Result<std::string> {
      const Instant began = Now();
      const PinnedMoment moment = TRY(options.Pin(setup));
      const RestorePlan& plan = moment.plan;
      subject =
          fmt::format("{} (position {}) from {}", FormatExactTime(plan.time), FormatLsn(plan.stop), subject);
      const auto server =
          TRY(PastServer::Restore(plan, *moment.source, setup.server, ShowProgress("Replaying WAL"), stop));
      const std::string took = FormatSeconds(Seconds(Now() - began));
      return fmt::format("restored in {}, {}", took,
                         TRY(CheckRestore(plan, *moment.source, *server, ShowProgress("Checking"), stop)));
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
