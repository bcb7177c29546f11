#include "tests/sim/earshot.h"

namespace pgdiode::sim {
namespace {

// Less may be late packets.
constexpr int kTurnsTogether = 5;
constexpr Duration kTimeTogether = 1s;
constexpr Duration kTimeToTell = 1s;
constexpr Duration kTimeToSave = 1500ms;

}  // namespace

Earshot::Earshot(World& world, Site& site)
    : world_(world),
      original_(site.sender),
      ears_(site.receivers.size()),
      tasks_(world.scheduler, world.outside) {
  for (size_t i = 0; i < ears_.size(); ++i) {
    memories_.push_back({site.receivers[i].get()});
    site.receivers[i]->on_datagram = [this, i](ByteView datagram, Instant arrived) {
      Hear(i, datagram, arrived);
    };
  }
  for (const auto& mirror : site.mirrors) memories_.push_back({mirror.get()});
  tasks_.Every(10ms, [this] { Step(); });
}

void Earshot::Hear(size_t receiver, ByteView datagram, Instant arrived) {
  // What the forger plays again says nothing of who is sending now. It uses a session of zeros.
  constexpr size_t kSessionAt = 6;
  if (!ClaimedKeyTag(datagram) ||
      std::ranges::equal(datagram.subspan(kSessionAt, sizeof(SessionId)), SessionId{}))
    return;
  Ear& ear = ears_[receiver] ? *ears_[receiver] : ears_[receiver].emplace(Ear{PacketOpener(world_.link_key)});
  const auto packet = ear.opener.Open(datagram);
  if (!packet || packet->type != PacketType::kBeacon) return;
  const auto beacon = Beacon::Parse(packet->payload, world_.verifier);
  std::map<RunId, uint64_t>& sequences = memories_[receiver].sequences;
  if (!beacon || beacon->sequence <= sequences[beacon->run]) return;
  sequences[beacon->run] = beacon->sequence;
  if (!beacon->plant) return;
  const Duration made = beacon->time - beacon->clock_origin;  // All machines count one uptime.
  if (world_.truth.clones_runs.contains(beacon->run)) {
    clone_began_ = std::min(clone_began_, made);
    heard_alone_ |= ++ear.clones_in_a_row >= kBeaconsAlone;
    heard_alone_ |= world_.plan.clone_has_memory && ear.original_at <= arrived - kOriginalMissed &&
                    (beacon->sequence <= 3 || ear.clones_in_a_row >= 3);
    return;
  }
  ear.original_at = arrived;
  if (std::exchange(ear.clones_in_a_row, 0) == 0) return;
  // A slow path brings the same after a takeover: the last beacons of a run that has stopped.
  if (made < clone_began_ &&
      (!original_.up() || original_.paused() || original_.sender()->ledger().run != beacon->run)) {
    world_.like_a_takeover = true;
    return;
  }
  if (++ear.turns == 1) ear.first_turn = world_.now();
  std::optional<Instant>& knows_since = memories_[receiver].knows_since;
  if (!knows_since && ear.turns >= kTurnsTogether && world_.now() - ear.first_turn >= kTimeTogether)
    knows_since = world_.now();
  world_.clone_was_known |= knows_since.has_value();
}

void Earshot::Step() {
  const Instant now = world_.now();
  for (size_t i = 0; i < memories_.size(); ++i) {
    Memory& memory = memories_[i];
    const Host& host = *memory.host;
    // A host may restart between two steps.
    const bool stayed_up = std::exchange(memory.kills, host.kills) == host.kills && host.up();
    if (!stayed_up || host.paused() || now < host.isolated_until) memory.in_touch_since = now;
    if (stayed_up) {
      memory.on_disk |=
          memory.knows_since && now - std::max(*memory.knows_since, memory.in_touch_since) > kTimeToSave;
      continue;
    }
    if (i < ears_.size()) ears_[i].reset();
    const bool lost = std::exchange(memory.disk_losses, host.disk_losses) != host.disk_losses;
    memory.on_disk &= !lost && !host.disk_misreads && !host.disk_ailed;
    if (!memory.on_disk) memory.knows_since.reset();
  }
  // Receivers talk to every node, and mirrors only to receivers.
  for (size_t from = 0; from < memories_.size(); ++from) {
    const Memory& teller = memories_[from];
    if (!teller.knows_since) continue;
    for (size_t to = 0; to < (from < ears_.size() ? memories_.size() : ears_.size()); ++to) {
      Memory& told = memories_[to];
      if (!told.knows_since &&
          now - std::max({*teller.knows_since, teller.in_touch_since, told.in_touch_since}) > kTimeToTell)
        told.knows_since = now;
    }
  }
}

bool Earshot::CouldNotKnow(const std::string& mirror) const {
  return heard_alone_ && std::ranges::none_of(memories_, [&](const Memory& memory) {
           return memory.host->name() == mirror && memory.knows_since;
         });
}

}  // namespace pgdiode::sim
