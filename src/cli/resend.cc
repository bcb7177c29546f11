#include "cli/commands.h"
#include "cli/lsn_ranges.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

// A range of WAL, or else a base copy.
Result<> Resend(const Path& config_path, const std::optional<Interval>& range) {
  const SenderConfig config = TRY(LoadSenderConfig(config_path));
  if (!range) {
    TRY(SendCommand(config.data_dir, kCopyCommand));
    fmt::print("The sender will send a new base copy. `pgdiode status` shows its progress.\n");
    return {};
  }
  TRY(SendCommand(config.data_dir, fmt::format("{} {} {}", kResendCommand, range->lower(), range->upper())));
  Intervals missing(*range);
  for (const RunSummary& run :
       TRY(Spool::Open(RealDisk(), config.data_dir / "spool", config.keys.verifier))->Runs()) {
    if (!run.facts.is_copy) missing -= run.held;
  }
  if (!missing.empty()) {
    return Fail(
        fmt::format("the spool does not hold WAL from {}. Whatever it holds of the range is being sent again",
                    FormatLsnRanges(missing)),
        "use `pgdiode export --wal-dir` with the plant's WAL archive, or `pgdiode resend --copy` and "
        "`pgdiode reseed`");
  }
  fmt::print("The sender is sending WAL from {} again.\n", FormatLsnRanges(Intervals(*range)));
  return {};
}

}  // namespace

Action DeclareResend(CLI::App& app) {
  const auto* config = AddConfigOption(app, "sender's");
  const RangeOptions range(app);
  const auto* copy = app.add_flag("--copy")->description("A new base copy")->excludes(range.from);
  return [=]() -> Result<> {
    if (!*copy && !*range.from) return Fail("say what to resend", "give --copy, or --from and --to");
    return Resend(Value(config), *copy ? std::nullopt : std::optional(TRY(range.Parse())));
  };
}

}  // namespace pgdiode
