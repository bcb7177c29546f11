#pragma once

#include "base/crypto/signature.h"
#include "tests/sim/model_roster.h"
#include "tests/sim/plan.h"
#include "tests/sim/rare_paths.h"
#include "tests/sim/scheduler.h"
#include "tests/sim/truth.h"

namespace pgdiode::sim {

class SharedLink;

// What all parts of one historian's run share.
struct World {
  static constexpr Duration kMaxSkew = 2s;

  // The worlds of a fleet have one `clock` and one `link`, which outlive them.
  explicit World(Plan chosen, Scheduler* clock = nullptr, SharedLink* link = nullptr)
      : plan(std::move(chosen)), scheduler(clock ? *clock : own_scheduler), shared_link(link) {
    PlantChanged();
  }

  Instant now() const { return scheduler.now(); }
  void PlantChanged() {
    truth.Note(now());
    scheduler.Wake(&plant);
  }
  // Ends the run with a broken promise.
  template <typename... Values>
  void Violation(fmt::format_string<Values...> what, Values&&... values) {
    if (!violation.empty()) return;
    violation = fmt::format("{} (at {:.3f} s, in {})", fmt::format(what, std::forward<Values>(values)...),
                            Seconds(now() - Scheduler::kStart),
                            scheduler.running() ? scheduler.running()->name : outside.name);
  }

  // The same where the running mirror has taken a clone for the plant. If it could not know, the run ends
  // excused: the Truth has no more to say of it.
  template <typename... Values>
  void Misled(fmt::format_string<Values...> what, Values&&... values) {
    excused |= violation.empty() && could_not_know();
    Violation(what, std::forward<Values>(values)...);
  }

  const Plan plan;
  Scheduler own_scheduler{plan.seed};
  Scheduler& scheduler;
  SharedLink* const shared_link;
  Process outside{"world"};  // For tasks that belong to no node.
  Dice dice{plan.seed, 12};
  FakePlant plant{plan.layout, plan.seed};
  ModelRoster roster{plant};
  Truth truth{plant};
  const Secret link_key{Bytes(Secret::kSize, 1 + plan.historian)};
  const Signer signer{"plant", Secret(Bytes(Secret::kSize, 2))};
  const Verifier verifier = signer.verifier();
  RareCounts rare;
  std::string violation;
  bool excused = false;
  uint64_t excused_halts = 0;
  bool like_a_takeover = false;  // The original's last beacons came beside the clone's, but late.
  bool clone_was_known = false;  // To some node, which has lost its disk or could not tell the mirror.
  std::function<bool()> could_not_know = [] { return false; };
};

}  // namespace pgdiode::sim
