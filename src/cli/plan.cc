#include "base/units.h"
#include "cli/commands.h"
#include "ops/commission/forecast_report.h"
#include "ops/commission/wal_sample.h"
#include "sender/link_limits.h"

namespace pgdiode {
namespace {

// In the units of the command line.
struct Options {
  Demand demand;
  LinkBudget link;
  Path wal_dir;
  double wal_mb_per_s = 0;
  double commits_per_s = 0;
  std::vector<double> beside_mb_per_s;
  double rate_mbit = 0;
  double loss_percent = 100 * link.loss;
  double burst_ms = 1000 * Seconds(link.burst);
  double replay_mb_per_s = demand.replay_bytes_per_second / 1e6;
  double database_gb = 0;
  double copy_hours = -1;  // Unless it is given.
  double outage_hours = Seconds(demand.outage) / 3600;
  uint64_t quota_mb = 0;
  double keep_days = 0;
};

constexpr double kLeastWalMb = 0.001;
constexpr double kMostWalMb = 2000;

Result<> Measure(const Path& wal_dir, Demand& demand) {
  const WalSample sample = TRY(SampleWal(RealDisk(), wal_dir));
  const auto bytes = static_cast<double>(sample.bytes);
  fmt::print("Measured on {} of WAL, which the plant wrote in {}.\n\n", FormatBytes(bytes),
             FormatSeconds(Seconds(sample.span)));
  demand.wal_bytes_per_second = std::clamp(bytes / Seconds(sample.span), kLeastWalMb * 1e6, kMostWalMb * 1e6);
  demand.commit_bytes = bytes / static_cast<double>(sample.frames);
  demand.heartbeats_counted = true;
  demand.padding_bytes_per_second = static_cast<double>(sample.padding_bytes) / Seconds(sample.span);
  demand.packing = bytes / static_cast<double>(sample.packed_bytes);
  return {};
}

Result<> Plan(const Options& options) {
  Demand demand = options.demand;
  if (!options.wal_dir.empty()) TRY(Measure(options.wal_dir, demand));
  if (options.wal_mb_per_s > 0) demand.wal_bytes_per_second = options.wal_mb_per_s * 1e6;
  if (demand.wal_bytes_per_second == 0)
    return Fail("the plant's load is unknown", "give --wal-dir or --wal-mb-per-s");
  if (options.commits_per_s > 0) {
    demand.commit_bytes = demand.wal_bytes_per_second / options.commits_per_s;
    demand.heartbeats_counted = false;
  }
  for (const double rate : options.beside_mb_per_s) demand.beside.push_back(rate * 1e6);
  demand.replay_bytes_per_second = options.replay_mb_per_s * 1e6;
  demand.database_bytes = options.database_gb * 1e9;
  if (options.copy_hours >= 0) demand.copy_interval = FromSeconds(options.copy_hours * 3600);
  demand.outage = FromSeconds(options.outage_hours * 3600);
  demand.sender_quota = options.quota_mb << 20;
  demand.past = FromSeconds(options.keep_days * 86400);
  const LinkBudget link{options.rate_mbit * kMbit, options.loss_percent / 100,
                        FromSeconds(options.burst_ms / 1000), options.link.max_payload};
  fmt::print("{}", ForecastReport(demand, link));
  return {};
}

}  // namespace

Action DeclarePlan(CLI::App& app) {
  const auto o = std::make_shared<Options>();
  auto* wal_dir = app.add_option("--wal-dir", o->wal_dir,
                                 "Measure the load on the newest files of this pg_wal or archive")
                      ->type_name("DIR");
  AddNumber(app, "--wal-mb-per-s", o->wal_mb_per_s, kLeastWalMb, kMostWalMb,
            "The primary's WAL, in millions of bytes")
      ->default_str("");
  AddNumber(app, "--commits-per-s", o->commits_per_s, 0.001, 1e6,
            "The primary's commits. The default is one for each 2 kB of WAL")
      ->default_str("");
  AddNumber(app, "--beside-mb-per-s", o->beside_mb_per_s, kLeastWalMb, kMostWalMb,
            "The WAL of each other historian on the fibre, with commas between")
      ->delimiter(',')
      ->default_str("");
  AddNumber(app, "--rate-mbit", o->rate_mbit, kLeastMbit, kMostMbit, "As link.rate_mbit")
      ->required()
      ->default_str("");
  AddNumber(app, "--loss-percent", o->loss_percent, 0, 100 * kMostLoss, "As link.loss_percent");
  AddNumber(app, "--burst-ms", o->burst_ms, 0, 1000 * Seconds(kLongestBurst), "As link.burst_ms");
  AddNumber(app, "--max-payload-bytes", o->link.max_payload, kLeastPayload, kMostPayload,
            "As link.max_payload_bytes");
  AddNumber(app, "--packing", o->demand.packing, 1, 100,
            "How many times WAL shrinks: 4 for text, 1 for noise")
      ->excludes(wal_dir);
  AddNumber(app, "--checkpoint-seconds", o->demand.checkpoint_seconds, 0, 20,
            "The WAL that a checkpoint adds, in seconds of the usual WAL");
  AddNumber(app, "--replay-mb-per-s", o->replay_mb_per_s, 1, 10'000, "How fast a mirror replays WAL");
  AddNumber(app, "--database-gb", o->database_gb, 0, 1e6, "The size of the whole cluster")->default_str("");
  AddNumber(app, "--copy-packing", o->demand.copy_packing, 1, 100, "How many times a base copy shrinks");
  AddNumber(app, "--copy-every-hours", o->copy_hours, 0, 1e5, "As copy.every_hours")->default_str("");
  auto* outage =
      AddNumber(app, "--outage-hours", o->outage_hours, 0, 168, "Size the sender's spool for this");
  AddNumber(app, "--quota-mb", o->quota_mb, 16, 1e8, "Or take this spool.quota_mb for the sender")
      ->default_str("")
      ->excludes(outage);
  AddNumber(app, "--keep-days", o->keep_days, 0, 36500, "Size a vault for this past.keep_days")
      ->default_str("");
  AddNumber(app, "--readings-per-s", o->demand.readings_per_second, 0, 1e8, "Size history for so many rows")
      ->default_str("");
  return [o] { return Plan(*o); };
}

}  // namespace pgdiode
