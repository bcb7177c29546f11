#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "tests/sim/world.h"

namespace pgdiode::sim {

// Judges the sender by the datagrams that leave it.
class WireChecker {
 public:
  explicit WireChecker(World& world) : world_(world), opener_(world.link_key) {}

  // Returns the packet inside, which is valid until the next call.
  std::optional<Packet> See(ByteView datagram, LinkModel::Fate fate);
  // The end of the furthest WAL that has left.
  Lsn sent() const { return sent_; }

  // Whether the log, as the plant now is, need not go on from there.
  bool MaySkip() const;

 private:
  void CheckRate(size_t wire_bytes);
  void CheckNonce(ByteView datagram);
  void CheckName(const Packet& packet);
  void CheckContinuity(const Packet& packet);

  World& world_;
  PacketOpener opener_;
  std::deque<std::pair<Instant, size_t>> window_;
  size_t window_bytes_ = 0;
  std::map<SessionId, uint64_t> next_counter_;
  std::map<std::pair<PacketType, SymbolRange>, std::unordered_map<uint32_t, uint32_t>> checksums_;
  Lsn sent_ = 0;
};

}  // namespace pgdiode::sim
