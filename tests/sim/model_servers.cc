#include "tests/sim/model_servers.h"

namespace pgdiode::sim {
namespace {

ServerAddress Address(uint64_t number) {
  return {{"host", fmt::format("server-{}", number + 1)}, {"port", "5432"}};
}

}  // namespace

void ModelServers::Promote(Lsn lsn) {
  deposed_.emplace(world_.plant);
  world_.plant.HandConnectionsTo(*deposed_);
  plant_at_ ^= 1;
  world_.plant.PartLives();
  world_.plant.Failover(lsn);
  FakePlant::Image with_slot = world_.plant.Snapshot();
  with_slot.slots = deposed_->Snapshot().slots;
  world_.plant.Restore(with_slot);
  world_.truth.upset = true;
  world_.PlantChanged();
  tasks_.Every(100ms, [this] {
    if (!deposed_->writable()) return;
    deposed_->Fill(100);
    world_.plant.NoteHistoryOf(*deposed_);
    world_.scheduler.Wake(&world_.plant);
  });
}

bool ModelServers::IsPlant(const ServerAddress& address) const { return address == Address(plant_at_); }

FakePlant& ModelServers::At(const ServerAddress& address) {
  return deposed_ && !IsPlant(address) ? *deposed_ : world_.plant;
}

Result<std::vector<ServerAddress>> ModelServers::List(const std::stop_token& /*stop*/) {
  return std::vector{Address(0), Address(1)};
}

Result<Sighting> ModelServers::Look(const ServerAddress& address) {
  const auto server = At(address).Connect().value_or(nullptr);
  if (!server) return Fail("connection failed: Connection refused");
  if (!deposed_ && !IsPlant(address)) return Sighting{{address, UINT64_MAX}};
  world_.truth.two_primaries |= deposed_ && !IsPlant(address) && shipped_ < world_.plant.wal().timeline();
  return Sighting{{address, server->life()}, true, server->flushed()};
}

std::vector<ServerProbe> ModelServers::Probe(const std::vector<ServerAddress>& addresses,
                                             const std::function<bool(const Sighting&)>& /*suffices*/,
                                             Duration /*grace*/, const std::stop_token& /*stop*/) {
  std::vector<ServerProbe> probes;
  probes.reserve(addresses.size());
  for (const ServerAddress& address : addresses) probes.push_back({address, Look(address)});
  return probes;
}

Result<ServerHistory> ModelServers::History(const ServerAddress& address, const std::stop_token& /*stop*/) {
  TRY(Look(address));
  return ServerHistory{world_.plan.layout.system_id, At(address).wal().timelines()};
}

}  // namespace pgdiode::sim
