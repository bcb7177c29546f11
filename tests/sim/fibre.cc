#include "tests/sim/fibre.h"

#include "tests/sim/shared_link.h"

namespace pgdiode::sim {
namespace {

uint64_t SeedOf(const Plan& plan, size_t number) { return plan.seed + (number << 48); }

LinkShape ShapeOf(const Plan& plan, size_t number) {
  LinkShape shape = plan.link;
  shape.seed += number << 48;
  return shape;
}

}  // namespace

Fibre::Fibre(World& world, const Receivers& receivers, size_t number)
    : world_(world),
      receivers_(receivers),
      number_(number),
      dice_(SeedOf(world.plan, number), 13),
      own_link_(ShapeOf(world.plan, number), world.now()),
      link_(world.shared_link ? world.shared_link->model() : own_link_),
      mangler_(world.plan.mangling, SeedOf(world.plan, number)),
      checker_(world),
      forger_(world.link_key, SessionId{}) {}

void Fibre::Send(const Datagrams& datagrams) {  // NOLINT(misc-no-recursion): a twin has no twin
  if (twin) twin->Send(datagrams);
  const Instant now = world_.now();
  link_.SetCut(now < cut_until);
  std::vector<Datagram> arriving;
  for (const ByteView datagram : datagrams.Views()) {
    const LinkModel::Passage passage = link_.Send(datagram.size(), now);
    const std::optional<Packet> packet = checker_.See(datagram, passage.fate);
    if (!packet) return;
    if (now < forged_until && dice_.Percent(10)) Forge(*packet, arriving);
    if (passage.fate != LinkModel::Fate::kDelivered || (drop && drop(*packet))) continue;
    if (packet->type == PacketType::kBeacon)
      delivered_beacons_.emplace_back(packet->payload.begin(), packet->payload.end());
    last_leaves_ = std::max(last_leaves_, passage.leaves + (now < delayed_until ? delay : 0s));
    mangler_.Pass({last_leaves_, Bytes(datagram.begin(), datagram.end())}, arriving);
  }
  for (Datagram& datagram : arriving) {
    const auto bytes = std::make_shared<const Bytes>(std::move(datagram.bytes));
    for (const auto& receiver : receivers_) {
      if (receiver->has_fibre() && (now >= lossy_until || !dice_.Percent(extra_loss_percent)))
        receiver->Deliver(datagram.due, bytes, number_);
    }
  }
}

// A frame in the place of the real one that is sound in all but its signature.
void Fibre::ForgeFrame(const Packet& first, std::vector<Datagram>& out) {
  std::optional<FrameHeader> header = Frame::Peek(first.payload);
  if (!header) return;
  header->place.count = 1;
  const FrameBody body({}, Bytes(header->end - header->start));
  const Bytes symbol = Frame::Sign(*header, body, forged_signer_).Padded();
  out.push_back({world_.now()});
  forger_.Seal({PacketType::kFragment, header->place, 0, symbol}, out.back().bytes);
}

void Fibre::Forge(Packet packet, std::vector<Datagram>& out) {
  if (packet.type == PacketType::kFragment && packet.id == 0) ForgeFrame(packet, out);
  Bytes payload(packet.payload.begin(), packet.payload.end());
  SymbolRange& range = packet.range;
  if (packet.type == PacketType::kBeacon && !delivered_beacons_.empty() && dice_.Percent(70)) {
    payload = delivered_beacons_[dice_.Below(delivered_beacons_.size())];
  } else if (packet.type == PacketType::kBeacon || dice_.Percent(50)) {
    payload[dice_.Below(payload.size())] ^= 1;
  } else {
    switch (dice_.Below(5)) {
      case 0:
        ++packet.id;
        break;
      case 1:
        range.first += dice_.Below(20);
        break;
      case 2:
        range.segment.number += dice_.Below(3);
        break;
      case 3:
        range.segment.run += dice_.Below(3);
        break;
      default:
        payload.resize(range.symbol_size = kMinSymbolSize);
    }
  }
  packet.payload = payload;
  out.push_back({world_.now()});
  forger_.Seal(packet, out.back().bytes);
}

}  // namespace pgdiode::sim
