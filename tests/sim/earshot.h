#pragma once

#include "tests/sim/site.h"

namespace pgdiode::sim {

// What the corporate side can have known of a clone, worked out from the beacons that reached its sockets and
// from who could talk to whom. It asks no node what it believes.
class Earshot {
 public:
  // A plant that has restarted must be followed some time, so a clone that is alone for as long passes for
  // it.
  static constexpr int kBeaconsAlone = 10;
  // A sender that has restarted is followed at once, so a clone with the plant's memory passes for one if the
  // original has missed two beacons, and its own first three or any three in a row are heard.
  static constexpr Duration kOriginalMissed = 500ms;

  Earshot(World& world, Site& site);

  // Whether some receiver has heard the clone alone, and no word that there are two can have reached the
  // mirror.
  bool CouldNotKnow(const std::string& mirror) const;

 private:
  struct Memory {
    Host* host = nullptr;
    std::optional<Instant> knows_since;  // That there are two plants.
    bool on_disk = false;
    uint64_t kills = 0;
    uint64_t disk_losses = 0;
    Instant in_touch_since;
    std::map<RunId, uint64_t> sequences;  // A beacon that comes again is a replay, also after a restart.
  };
  // Of a receiver, since its start.
  struct Ear {
    PacketOpener opener;
    Instant original_at = Instant::min();
    int clones_in_a_row = 0;
    int turns = 0;  // How often the original has been heard after the clone.
    Instant first_turn;
  };

  void Hear(size_t receiver, ByteView datagram, Instant arrived);
  void Step();

  World& world_;
  const SenderHost& original_;
  std::vector<Memory> memories_;  // The receivers', and then the mirrors'.
  std::vector<std::optional<Ear>> ears_;
  bool heard_alone_ = false;
  Duration clone_began_ = Duration::max();
  Tasks tasks_;
};

}  // namespace pgdiode::sim
