#pragma once

#include "primary/failover/find_primary.h"
#include "tests/sim/world.h"

namespace pgdiode::sim {

// Two servers that the sender's connection string lists. One is the plant. The other is its standby until a
// failover, and then the old primary. Neither has a synchronous standby.
class ModelServers final : public ListedServers {
 public:
  explicit ModelServers(World& world)
      : world_(world), plant_at_(world.plan.seed % 2), tasks_(world.scheduler, world.outside) {}

  // The standby, on which the sender has kept its slot, is promoted at `lsn`. The old primary is left as it
  // is, and has a writer whenever it runs.
  void Promote(Lsn lsn);
  // After that.
  FakePlant& deposed() { return *deposed_; }
  FakePlant& At(const ServerAddress& address);
  // Call before the sender looks. WAL of the new primary proves that the old one was deposed.
  void NoteShipped(const Shipped& shipped) { shipped_ = shipped.timeline; }

  Instant now() const override { return world_.now(); }
  Result<std::vector<ServerAddress>> List(const std::stop_token& stop) override;
  std::vector<ServerProbe> Probe(const std::vector<ServerAddress>& addresses,
                                 const std::function<bool(const Sighting&)>& suffices, Duration grace,
                                 const std::stop_token& stop) override;
  Result<ServerHistory> History(const ServerAddress& address, const std::stop_token& stop) override;
  Result<bool> StoppedAt(const ServerAddress& /*address*/, Lsn /*lsn*/,
                         const std::stop_token& /*stop*/) override {
    return false;
  }
  bool MayCommit(const ServerLife& /*server*/, const std::stop_token& /*stop*/) override { return true; }
  bool HasSender(const ServerLife& /*server*/, const std::stop_token& /*stop*/) override { return false; }

 private:
  bool IsPlant(const ServerAddress& address) const;
  Result<Sighting> Look(const ServerAddress& address);

  World& world_;
  uint64_t plant_at_;
  Timeline shipped_ = 0;
  std::optional<FakePlant> deposed_;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
