#include "ops/commission/forecast_report.h"

#include <cmath>
#include <set>

#include "base/units.h"
#include "primary/backup/base_backup.h"
#include "sender/link_limits.h"

namespace pgdiode {
namespace {

std::string Line(std::string_view name, std::string_view value) {
  return fmt::format("  {:32}{}\n", name, value);
}
std::string Time(Duration duration) {
  return duration < 1s ? fmt::format("{} ms", duration / 1ms) : FormatSeconds(Seconds(duration));
}

std::string Quota(uint64_t bytes) {
  return fmt::format("{} ({})", (bytes + (1 << 20) - 1) >> 20, FormatBytes(static_cast<double>(bytes)));
}

std::string LoadSection(const Demand& demand) {
  return "The load that this assumes\n" +
         Line("WAL", FormatBytes(demand.wal_bytes_per_second) + " a second") +
         Line("Commits", fmt::format("{:.4g} a second", demand.wal_bytes_per_second / demand.commit_bytes)) +
         Line("Packing", fmt::format("{:.3g} times", demand.packing));
}

std::string LagSection(const Demand& demand, const LinkBudget& link) {
  const std::string title = "Lag, to which the machines add 10 to 30 ms\n";
  const auto lag = ForecastLag(demand, link);
  if (!lag) return title + Line("Grows without end", "the link cannot carry this log");
  const Waves& waves = lag->waves;
  return title + Line("Usually", Time(lag->usual)) +
         (link.burst > 0s ? Line("In a burst", Time(lag->in_burst)) : "") +
         Line("At worst, after a checkpoint", Time(lag->worst)) +
         Line("Live frames take",
              fmt::format("{:.0f}% of the link, in {} {}wave{}", 100 * std::min(lag->load, 1.0), waves.count,
                          waves.whole ? "whole " : "",
                          waves.joint > 0   ? " and a joint one"
                          : waves.count > 1 ? "s"
                                            : ""));
}

std::string OutageSection(const Demand& demand, const LinkBudget& link, Duration longest) {
  std::string text = "Outages\n";
  if (ForecastRepair(demand, link) < Repair::kTight) {
    return text + Line("While this load lasts", "an outage may not heal: the link has too little to spare") +
           Line("Once it falls", fmt::format("up to {} heals by itself", Time(longest)));
  }
  text += Line("Longest that heals by itself", Time(longest));
  for (const Duration outage :
       std::set<Duration>{20s, 10min, std::chrono::round<std::chrono::seconds>(longest)}) {
    const auto healing = outage <= longest + 1s ? ForecastHealing(demand, link, outage) : std::nullopt;
    if (!healing) continue;
    text += Line(
        "One of " + Time(outage),
        fmt::format("is repaired within {}, and {}", Time(healing->hole_closed),
                    healing->live ? "replayed within " + Time(*healing->live) : "replay never catches up"));
  }
  return text;
}

std::string DiskSection(const Demand& demand, const LinkBudget& link, const DiskForecast& disks) {
  return "Disks\n" + Line("An hour of log in a spool", FormatBytes(SpooledRate(demand, link) * 3600)) +
         Line("Sender's spool.quota_mb", Quota(disks.sender_quota)) +
         Line("Receiver's spool.quota_mb",
              Quota(disks.receiver_quota) + (demand.database_bytes > 0 ? "" : ", and two base copies")) +
         Line("Mirror", fmt::format("{}, and three times the plant's max_wal_size",
                                    demand.database_bytes > 0
                                        ? FormatBytes(2 * demand.database_bytes + kMirrorWorkingBytes)
                                        : "twice the database, " + FormatBytes(kMirrorWorkingBytes))) +
         Line("max_slot_wal_keep_size",
              FormatBytes((demand.wal_bytes_per_second + demand.padding_bytes_per_second) * 3600) +
                  " for each hour that the sender may be down");
}

std::string CopySection(const Demand& demand, const LinkBudget& link) {
  const auto copies = demand.database_bytes > 0 ? ForecastCopies(demand, link) : std::nullopt;
  if (!copies) return "";
  const Duration reading =
      FromSeconds(demand.database_bytes / static_cast<double>(BackupOptions().max_bytes_per_second));
  return "Base copies\n" + Line("One on the link", Time(copies->sending)) +
         Line("Reading the plant", Time(reading) + " at the default copy.max_mb_per_s, for a patch too") +
         Line("The first mirror", "after the longer of those") +
         Line("Later ones", copies->interval == 0s
                                ? "never"
                                : fmt::format("every {}, which is {:.1f}% of the link",
                                              Time(copies->interval), 100 * copies->link_share)) +
         "\n";
}

std::string VaultSection(const Demand& demand) {
  if (demand.past == 0s) return "";
  const VaultForecast vault = ForecastVault(demand);
  const double copy_bytes = vault.copies * demand.database_bytes / demand.copy_packing;
  return "The vault\n" +
         Line("WAL",
              FormatBytes(vault.wal_bytes) +
                  (demand.copy_interval == 0s ? ", and it grows until another base copy is sent" : "")) +
         Line("Snapshots", FormatBytes(vault.snapshot_bytes)) +
         Line("In all", FormatBytes(vault.wal_bytes + vault.snapshot_bytes + copy_bytes) +
                            fmt::format(", {} {} base cop{}", copy_bytes > 0 ? "with" : "and", vault.copies,
                                        vault.copies == 1 ? "y" : "ies")) +
         "\n";
}

std::string HistorySection(const Demand& demand) {
  constexpr double kBytesPerReading = 6;  // Of noise at random times. Real readings have taken 1.2 to 3.7.
  const double daily = demand.readings_per_second * 86400 * kBytesPerReading;
  if (daily == 0) return "";
  return "History, at most\n" + Line("A day", FormatBytes(daily)) +
         Line("A year", FormatBytes(365.25 * daily)) + "\n";
}

std::string LinkSection(const Demand& demand, const LinkBudget& link) {
  const std::map<Repair, double> rates = LeastRates(demand, link);
  const auto least = [&](const char* name, Repair level) {
    return Line(name, rates.contains(level)
                          ? fmt::format("{:.0f} Mbit/s or more", std::ceil(rates.at(level) / kMbit))
                          : "more than a sender can send");
  };
  const std::string title = demand.beside.empty()
                                ? "The link that this log needs by itself\n"
                                : fmt::format("The link that all {} logs need\n", demand.beside.size() + 1);
  return title + least("To keep up", Repair::kStarved) + least("To heal under this load", Repair::kShared) +
         least("To heal at full speed", Repair::kAmple);
}

}  // namespace

std::string ForecastReport(const Demand& demand, const LinkBudget& link) {
  const DiskForecast disks = ForecastDisks(demand, link);
  return fmt::format("{}\n{}\n{}\n{}\n{}{}{}{}", LoadSection(demand), LagSection(demand, link),
                     OutageSection(demand, link, disks.longest_outage), DiskSection(demand, link, disks),
                     CopySection(demand, link), VaultSection(demand), HistorySection(demand),
                     LinkSection(demand, link));
}

}  // namespace pgdiode
