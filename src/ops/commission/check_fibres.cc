// Whether each fibre can carry, and repair, what all of its historians write.
#include <future>
#include <thread>

#include "ops/commission/check.h"
#include "ops/node/data_dir.h"
#include "primary/failover/find_primary.h"
#include "primary/plant_checks.h"

namespace pgdiode {
namespace {

constexpr Duration kSampleTime = 500ms;

struct Reading {
  Instant at;
  double lsn = 0;
  double xid = 0;
  double long_average = 0;  // In bytes a second. Zero while the statistics are under an hour old.
};

Result<Reading> Read(Connection& sql) {
  const Row row = TRY(
      OnlyRow(TRY(sql.Query("SELECT pg_current_wal_lsn() - '0/0', pg_snapshot_xmax(pg_current_snapshot()),"
                            " CASE WHEN now() > stats_reset + interval '1 hour'"
                            "  THEN (wal_bytes / extract(epoch FROM now() - stats_reset))::bigint ELSE 0 END"
                            " FROM pg_stat_wal")),
              3));
  return Reading{Now(), static_cast<double>(TRY(ParseInteger(row[0]))),
                 static_cast<double>(TRY(ParseInteger(row[1]))),
                 static_cast<double>(TRY(ParseInteger(row[2])))};
}

// The greater of the plant's long average and its present rate. The present one is the lesser of two samples,
// so that a switch of segments or one large commit does not count.
Result<Demand> Measure(const SenderConfig& config) {
  const Shipped shipped = Ledger::Load(RealDisk(), config.data_dir).value_or(Ledger{}).shipped();
  const ServerLife server = TRY(FindPrimary(config.primary.conninfo, {}, shipped));
  Connection sql = TRY(Connection::Open(config.primary.conninfo, PlantSession(server)));
  Reading last = TRY(Read(sql));
  Demand demand{.wal_bytes_per_second = std::numeric_limits<double>::max()};
  for (int sample = 0; sample < 2; ++sample) {
    std::this_thread::sleep_for(kSampleTime);
    const Reading before = std::exchange(last, TRY(Read(sql)));
    const double bytes = std::max(1.0, last.lsn - before.lsn);
    if (const double rate = bytes / Seconds(last.at - before.at); rate < demand.wal_bytes_per_second) {
      demand.wal_bytes_per_second = rate;
      demand.commit_bytes = last.xid > before.xid ? bytes / (last.xid - before.xid) : std::max(bytes, 1e6);
    }
  }
  if (last.long_average > demand.wal_bytes_per_second) {
    demand.commit_bytes = std::max(demand.commit_bytes, Demand().commit_bytes);
    demand.wal_bytes_per_second = last.long_average;
  }
  return demand;
}

// Only a running sender knows how well its WAL packs.
void AskSender(const SenderConfig& config, Checklist& found) {
  if (!config.status_listen || !DataDirInUse(config.data_dir)) return;
  if (TextAt(AskStatus(*config.status_listen), "plant.trouble").find(kRepairFallsBehind.message) ==
      std::string::npos)
    return;
  found.Add(Finding::kWarning, "link",
            {fmt::format("the sender of \"{}\" says of its repair that {}", config.keys.verifier.historian(),
                         kRepairFallsBehind.message),
             kRepairFallsBehind.hint});
}

}  // namespace

Checklist CheckFibres(const std::vector<Path>& sender_files) {
  std::vector<SenderConfig> configs;
  for (const Path& file : sender_files) {
    if (auto config = LoadSenderConfig(file)) configs.push_back(std::move(*config));
  }
  struct Fibre {
    LinkBudget budget;
    std::vector<std::future<Result<Demand>>> loads;
  };
  std::map<std::string, Fibre> fibres;
  for (const SenderConfig& config : configs) {
    Fibre& fibre = fibres[std::ranges::min(config.to, {}, &Endpoint::Text).Text()];
    fibre.budget = config.settings.budget;
    fibre.loads.push_back(std::async(std::launch::async, Measure, std::cref(config)));
  }
  Checklist found;
  for (auto& [address, fibre] : fibres) {
    std::vector<Demand> demands;
    for (auto& load : fibre.loads) {
      if (const Result<Demand> demand = load.get()) demands.push_back(*demand);
    }
    fibre.budget.historians = fibre.loads.size();
    found.Add(JudgeFibre(address, demands, fibre.budget));
  }
  for (const SenderConfig& config : configs) AskSender(config, found);
  return found;
}

}  // namespace pgdiode
