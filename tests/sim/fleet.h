// Uneven historians on one fibre, with the link and the spools that the manual gives them. Every fault stays
// within what those were sized for. So no mirror may halt, and each must heal as soon as the manual says.
#pragma once

#include "tests/sim/shared_link.h"
#include "tests/sim/simulation.h"

namespace pgdiode::sim {

struct FleetPlan {
  static FleetPlan FromSeed(uint64_t seed);
  std::string Describe() const;

  enum class Fault { kCut, kReceiverRestart, kSenderRestart, kTakeover, kFlood };
  struct Blow {
    Fault fault = Fault::kCut;
    Duration after{};   // From the start of its episode.
    Duration length{};  // For a flood, of the busiest historian's usual log.
  };
  // Blows that together last no longer than the sized outage. The next episode begins once all has healed.
  using Episode = std::vector<Blow>;

  uint64_t seed = 1;
  std::vector<double> rates;   // Of each historian's packed WAL, in bytes a second.
  Duration commit_gap = 50ms;  // The least. A quiet historian commits less often, but once a second.
  double commit_bytes = 20e3;
  double link_over_log = 6;
  Duration burst = 300ms;  // That the sender is told of. The fibre's are the standard link's.
  Duration sized_outage = 20s;
  double copy_seconds = 1;  // A database is this much of its log.
  Duration cut_in_first_copy{};
  bool spare = false;  // Only a lone historian can have one.
  bool timed = true;   // Otherwise only a gap or a wrong answer fails it.
  Duration calm = 0s;  // After the first copies.
  std::vector<Episode> episodes;
};

class Fleet {
 public:
  explicit Fleet(FleetPlan plan);

  // Returns the promise that was broken, if any.
  std::string Run();

  const Scheduler& scheduler() const { return scheduler_; }

  // As Run() measured them.
  Duration first_copies{};
  std::vector<Duration> healing;            // The slowest historian's, for each episode.
  std::vector<std::vector<Duration>> lags;  // Each historian's commits in the second half of the calm.
  Transmitter::Counters calm_sent;          // By all, in that time.

 private:
  struct Historian {
    Historian(const Plan& plan, double bytes_per_second, Scheduler& clock, SharedLink* link)
        : simulation(plan, &clock, link), rate(bytes_per_second) {}

    bool Shows(Lsn lsn) const;
    SenderHost& working();

    Simulation simulation;
    const double rate;
    double flood_bytes = 0;                       // That it has yet to write.
    std::deque<std::pair<Instant, Lsn>> commits;  // Whose lag is being measured.
  };

  Plan PlanOf(size_t index) const;
  Instant Write(Historian& historian);
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  void RunFor(Duration time);
  void Check();
  void Strike(const FleetPlan::Blow& blow);
  Duration Heal(Duration allowed, const std::string& from_what);
  void Calm();
  Transmitter::Counters Sent();

  const FleetPlan plan_;
  Scheduler scheduler_{plan_.seed};
  Dice dice_{plan_.seed, 21};
  std::optional<SharedLink> link_;
  std::deque<Historian> historians_;
  bool measuring_ = false;
  bool flooded_ = false;
  std::string violation_;
  std::string too_slow_;  // The run goes on after that.
  Process outside_{"fleet"};
  Tasks tasks_{scheduler_, outside_};
};

}  // namespace pgdiode::sim
