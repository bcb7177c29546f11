#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "cli/media_history.h"
#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

// A base copy, or a patch unless `since` is 0.
Result<> SendCopy(const Path& config_path, Lsn since) {
  const Path data_dir = TRY(LoadSenderConfig(config_path)).data_dir;
  TRY(SendCommand(data_dir, fmt::format("{} {}", kCopyCommand, since)));
  fmt::print("The sender will send a {}. `pgdiode status` shows its progress.\n",
             since == 0 ? "new base copy" : "patch");
  return {};
}

Result<> Resend(const Path& config_path, const Interval& range) {
  const SenderConfig config = TRY(LoadSenderConfig(config_path));
  TRY(SendCommand(config.data_dir, fmt::format("{} {} {}", kResendCommand, range.lower(), range.upper())));
  Intervals missing(range);
  const PlantLog log = TRY(PlantLog::OfSender(config));
  for (const RunSummary& run : log.runs()) missing -= run.held;
  if (!missing.empty()) {
    return Fail(
        fmt::format("the spool does not hold WAL from {}. Whatever it holds of the range is being sent again",
                    FormatLsnRanges(missing)),
        "use `pgdiode export --wal-dir` with the plant's WAL archive, or `pgdiode resend --copy` and "
        "`pgdiode reseed`");
  }
  fmt::print("The sender is sending WAL from {} again.\n", FormatLsnRanges(Intervals(range)));
  return {};
}

}  // namespace

Action DeclareResend(CLI::App& app) {
  const auto* config = AddConfigOption(app, "sender's");
  const RangeOptions range(app);
  const auto* copy = app.add_flag("--copy")->description("A new base copy")->excludes(range.from);
  const auto* since =
      app.add_option("--since")
          ->description("A patch, for mirrors whose files hold all changes before this position")
          ->type_name("LSN")
          ->excludes(range.from)
          ->excludes("--copy");
  return [=]() -> Result<> {
    if (*copy || *since) return SendCopy(Value(config), *since ? TRY(ParseLsn(Value(since))) : 0);
    if (!*range.from) return Fail("say what to resend", "give --since, --copy, or --from and --to");
    return Resend(Value(config), TRY(range.Parse()));
  };
}

}  // namespace pgdiode
