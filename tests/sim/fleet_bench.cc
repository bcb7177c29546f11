// Prints the lag of uneven historians on one fibre, and how long its cuts take to heal, as a Markdown table.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "tests/sim/fleet.h"

using namespace pgdiode;

namespace {

int64_t Milliseconds(std::vector<Duration> lags, size_t percentile) {
  std::ranges::sort(lags);
  return lags.empty() ? -1 : lags[lags.size() * percentile / 100] / 1ms;
}

void Measure(const sim::FleetPlan& plan, double log_bytes_per_second) {
  sim::Fleet fleet(plan);
  const std::string violation = fleet.Run();
  std::vector<Duration> all;
  for (const auto& lags : fleet.lags) all.insert(all.end(), lags.begin(), lags.end());
  const auto over_log = [&](uint64_t bytes) {
    return static_cast<double>(bytes) / (log_bytes_per_second * Seconds(plan.calm / 2));
  };
  const Transmitter::Counters& sent = fleet.calm_sent;
  std::string healing;
  for (const Duration time : fleet.healing) healing += fmt::format("{:.1f} ", Seconds(time));
  fmt::print("| {} | {:.1f} | {} | {} | {} | {:.2f} | {:.2f} | {}| {} |\n", plan.seed,
             Seconds(fleet.first_copies), Milliseconds(all, 50), Milliseconds(all, 99),
             Milliseconds(fleet.lags.front(), 99), over_log(sent.live_bytes),
             over_log(sent.repair_bytes - sent.copy_repair_bytes), healing, violation);
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app(
      "Runs uneven historians on one fibre in the simulator, and times their commits and their healing.");
  size_t historians = 14;
  double log_mb_per_s = 7.1;
  double link_mbit = 344;
  double commits_per_s = 100;
  double calm_seconds = 60;
  double outage_seconds = 20;
  double burst_ms = 300;
  sim::FleetPlan plan{.commit_bytes = 0};
  std::vector<double> cuts{2, 20};
  std::vector<uint64_t> seeds{1};
  app.add_option("--historians", historians, "Their rates are in proportion to 1 / rank")
      ->check(CLI::Range(1, 250));
  app.add_option("--cuts", cuts, "In seconds, one after another")->delimiter(',')->check(CLI::PositiveNumber);
  app.add_option("--seeds", seeds, "A run for each")->delimiter(',');
  const auto positive = [&](const char* name, double& value, const char* help) {
    app.add_option(name, value, help)->check(CLI::PositiveNumber)->capture_default_str();
  };
  positive("--log-mb-per-s", log_mb_per_s, "Of all historians, after packing");
  positive("--link-mbit", link_mbit, "The link's rate");
  positive("--commits-per-s", commits_per_s, "Of each historian");
  positive("--calm-seconds", calm_seconds, "Before the first cut. Lag is measured in the second half");
  positive("--outage-seconds", outage_seconds, "That the spools are sized for");
  positive("--copy-seconds", plan.copy_seconds, "A database's size, in seconds of its log");
  positive("--burst-ms", burst_ms, "As link.burst_ms");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);

  double ranks = 0;
  for (size_t rank = 1; rank <= historians; ++rank) ranks += 1 / static_cast<double>(rank);
  for (size_t rank = 1; rank <= historians; ++rank)
    plan.rates.push_back(log_mb_per_s * 1e6 / ranks / static_cast<double>(rank));
  plan.commit_gap = FromSeconds(1 / commits_per_s);
  plan.link_over_log = link_mbit / 8 / log_mb_per_s;
  plan.burst = FromSeconds(burst_ms / 1000);
  plan.sized_outage = FromSeconds(outage_seconds);
  plan.calm = FromSeconds(calm_seconds);
  for (const double seconds : cuts) plan.episodes.push_back({{.length = FromSeconds(seconds)}});
  fmt::print(
      "| Seed | First copies, s | Median, ms | p99 | The busiest's p99 | Live / log | Repair / log | Healed, "
      "s "
      "| Broken promise |\n|---|---|---|---|---|---|---|---|---|\n");
  for (const uint64_t seed : seeds) {
    plan.seed = seed;
    Measure(plan, log_mb_per_s * 1e6);
  }
}
