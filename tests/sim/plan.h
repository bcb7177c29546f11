#pragma once

#include <string>
#include <vector>

#include "pgformat/lsn.h"
#include "sender/planner.h"
#include "tools/diode/mangler.h"

namespace pgdiode::sim {

enum class Fault {
  kHeavyLoss,
  kBurst,
  kOutage,
  kReceiverOutage,
  kDelay,
  kForgery,
  kPartition,
  kKill,
  kCrashLoop,
  kPause,
  kPowerCut,
  kOldDisk,
  kEmptyDisk,
  kFullDisk,
  kRot,
  kDiskErrors,
  kClockJump,
  kSiteRestored,
  kDamage,
  kStandbyCrash,
  kReplayStuck,
  kPlantRestart,
  kPlantCrash,
  kFailover,
  kPlantRestored,
  kLostSlot,
  kResend,
  kCount,
};

// The shape of one run. The defaults are the standard link, with no load and no faults.
struct Plan {  // NOLINT(clang-analyzer-optin.performance.Padding): its fields are in order of subject.
  static constexpr double kClonesPercent = 15;                // Of the seeds that can have one.
  static constexpr uint64_t kAmpleQuota = uint64_t{1} << 40;  // No run has the memory to reach it.

  static Plan FromSeed(uint64_t seed, double clones_percent = kClonesPercent);
  // Another family of seeds, with a spare sender and often a second fibre.
  static Plan WithTwins(uint64_t seed);
  // What an operator would tell the sender about `link`.
  LinkBudget Budget() const;
  std::string Describe() const;

  uint64_t seed = 1;
  LinkShape link;
  Mangling mangling;
  size_t historians = 1;               // That share the link,
  uint8_t historian = 0;               // and which of them this is.
  std::optional<Duration> told_burst;  // The sender's setting, if it is not the link's own.

  size_t receivers = 3;
  size_t receivers_without_fibre = 0;
  size_t mirrors = 2;
  bool siblings = true;
  Duration sibling_piece_time{};  // For each piece of a sibling's copy, so that faults can interrupt it.
  uint64_t sender_quota = 1 << 30;
  uint64_t receiver_quota = 1 << 30;
  uint64_t mirror_free_bytes = uint64_t{1} << 40;
  Duration channel_delay = 1ms;  // The longest that an answer takes on the corporate network.

  WalLayout layout{.system_id = 7001, .segment_bytes = 1 << 20, .page_bytes = 8192};
  uint64_t slot_limit = 0;  // As max_slot_wal_keep_size, if the sender is to know of one.
  uint64_t copy_bytes = 100'000;
  std::optional<Duration> copy_interval = 0s;
  bool machines = true;        // Otherwise beacons name none, as those of release 0.5.1.
  bool quiet_upkeep = true;    // Otherwise a sender syncs at every tick, as release 0.5.1 does.
  bool backfills_gaps = true;  // Also on a plant that has never failed over.
  bool pieces = false;  // Otherwise a copy is one archive, as earlier releases sent and spools still hold.
  bool courier = true;  // The WAL of a long outage is carried across.

  double wal_bytes_per_second = 0;
  Duration write_gap = 200ms;  // The mean time between writes.
  double noise = 0.3;          // The share of the WAL that cannot be compressed.
  // Segments go by with no commit, and a plant that is restored often does the same again.
  bool imports = false;
  bool idle_after_storm = false;

  Duration calm{};          // Before the first fault, so that mirrors have opened by then.
  Duration storm{};         // For how long faults come.
  Duration fault_gap = 2s;  // The mean time between them.
  std::vector<Fault> faults;
  // Once, the plant writes more than the sender's spool holds while the fibre is cut, and a courier brings
  // it.
  bool long_outage = false;
  // Once, every mirror is given cause to close at the same moment.
  enum class Maintenance { kNone, kUpdate, kRebuild };
  Maintenance maintenance = Maintenance::kNone;
  // A clone of the plant and its sender streams beside it, until after the last fault.
  bool clone = false;
  Duration cloned_at{};  // If early, empty mirrors have both plants' first copies to choose from.
  Duration clones_clock_error{};
  bool clone_has_memory = false;  // Its primary has not restarted.

  bool spare = false;  // A TwinStorm then comes before the other faults.
  Duration spares_clock_error{};
  bool second_fibre = false;

  bool lists_standby = false;  // The sender chooses between two ModelServers.
  bool skips_gaps = false;     // As `at_a_gap = "reseed"`.
};

template <typename T>
T OneOf(Dice& dice, std::initializer_list<T> choices) {
  return choices.begin()[dice.Below(choices.size())];
}

inline Duration UpTo(Dice& dice, Duration limit) { return FromSeconds(Seconds(limit) * dice.Fraction()); }

}  // namespace pgdiode::sim
