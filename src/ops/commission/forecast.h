// What a WAL rate and a link will come to, by the sender's own planner and repair schedule.
#pragma once

#include <map>
#include <optional>

#include "sender/planner.h"

namespace pgdiode {

// A mirror needs this much disk besides its databases and their WAL.
inline constexpr double kMirrorWorkingBytes = 6e9;

// The defaults are those of a historian, as the lab measures them.
struct Demand {
  double wal_bytes_per_second = 0;
  double packing = 7;                   // Bytes of WAL for each in a frame.
  double commit_bytes = 2048;           // Of WAL. Each commit takes whole symbols, unless they crowd.
  bool heartbeats_counted = false;      // Among those commits. The sender makes one a second.
  double padding_bytes_per_second = 0;  // After switches of segments. It fills a slot, but not the link.
  std::vector<double>
      beside;  // The WAL of the fibre's other historians, which are taken to be alike otherwise.
  double checkpoint_seconds = 3;  // A checkpoint's page images come to this much of the usual WAL.
  double replay_bytes_per_second = 200e6;
  double database_bytes = 0;
  double copy_packing = 4;
  std::optional<Duration> copy_interval;  // As in CopySchedule.
  Duration outage = 8h;                   // To size the sender's spool for,
  uint64_t sender_quota = 0;              // unless this is given.
  Duration past{};                        // That a vault is to keep.
  double readings_per_second = 0;         // That history is to keep.
};

// The link's part of a commit's lag.
struct LagForecast {
  Waves waves;                 // Of a usual frame.
  double load = 0;             // The part of the link that live frames take.
  LogCost cost;                // Of all the fibre's logs.
  bool affords_blend = false;  // As in Planner.
  Duration usual{};
  Duration in_burst{};
  Duration worst{};  // In a burst, just after a checkpoint.
};

// Nothing if the link cannot keep up with the log.
std::optional<LagForecast> ForecastLag(const Demand& demand, const LinkBudget& link);

// The bytes a second that the log takes in a spool.
double SpooledRate(const Demand& demand, const LinkBudget& link);

// What the link has left for repair, while the load lasts.
enum class Repair {
  kOverrun,  // It cannot even keep up with the log.
  kStarved,  // Less than one blend of the log, so old holes wait for a lull.
  kTight,    // One blend, perhaps beside slow waves, and little for floods or base copies.
  kShared,   // One or two.
  kAmple,    // A blend for each strand.
};
Repair ForecastRepair(const Demand& demand, const LinkBudget& link);

// The same for all the historians of a fibre.
Repair ForecastRepair(const std::vector<Demand>& fibre, LinkBudget link);

// For each level that a sender can reach, the rate from which on it does, to within 5%.
std::map<Repair, double> LeastRates(const Demand& demand, const LinkBudget& link);
std::map<Repair, double> LeastRates(const std::vector<Demand>& fibre, LinkBudget link);

struct DiskForecast {
  uint64_t sender_quota = 0;
  uint64_t receiver_quota = 0;
  Duration longest_outage{};  // That is repaired before the sender's blends leave it behind.
};
DiskForecast ForecastDisks(const Demand& demand, const LinkBudget& link);

// A vault at its largest.
struct VaultForecast {
  double wal_bytes = 0;
  double snapshot_bytes = 0;
  int copies = 0;  // Of the whole database, packed.
};
VaultForecast ForecastVault(const Demand& demand);

struct CopyForecast {
  Duration interval{};    // Zero for never.
  double link_share = 0;  // In the long run, with parity but before repair.
  Duration sending{};     // Of a whole copy, over what the log leaves of the link.
};
// Nothing if the link cannot keep up with the log.
std::optional<CopyForecast> ForecastCopies(const Demand& demand, const LinkBudget& link);

// From the fibre's return. Both are upper estimates, for an outage within the longest.
struct Healing {
  Duration hole_closed{};
  std::optional<Duration> live;  // Nothing if replay is hardly faster than the plant.
};
// Nothing if repair is starved.
std::optional<Healing> ForecastHealing(const Demand& demand, const LinkBudget& link, Duration outage);

}  // namespace pgdiode
