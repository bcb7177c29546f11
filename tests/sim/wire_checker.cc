#include "tests/sim/wire_checker.h"

#include "link/wire/frame.h"

namespace pgdiode::sim {

std::optional<Packet> WireChecker::See(ByteView datagram, LinkModel::Fate fate) {
  if (fate == LinkModel::Fate::kQueueFull) world_.Violation("the link's queue overflowed");
  if (fate == LinkModel::Fate::kOversize) world_.Violation("oversize packet: {} bytes", datagram.size());
  CheckRate(datagram.size() + LinkModel::kFramingBytes);
  CheckNonce(datagram);
  const auto packet = opener_.Open(datagram);
  if (!packet) {
    world_.Violation("the sender made a packet that does not open");
    return std::nullopt;
  }
  if (packet->type != PacketType::kBeacon) CheckName(*packet);
  if (packet->type == PacketType::kFragment && packet->id == 0) CheckContinuity(*packet);
  return *packet;
}

// The pacer promises the rate to within one packet: the last.
void WireChecker::CheckRate(size_t wire_bytes) {
  constexpr Duration kWindow = 10ms;
  for (; !window_.empty() && window_.front().first + kWindow <= world_.now(); window_.pop_front()) {
    window_bytes_ -= window_.front().second;
  }
  // Each of two senders has a last packet.
  const size_t others = world_.plan.spare ? world_.plan.link.max_payload + LinkModel::kFramingBytes : 0;
  if (WireTime(window_bytes_ - std::min(window_bytes_, others), world_.plan.link.rate_mbit) > kWindow)
    world_.Violation("over the link rate: {} bytes in 10 ms", window_bytes_ + wire_bytes);
  window_.emplace_back(world_.now(), wire_bytes);
  window_bytes_ += wire_bytes;
}

void WireChecker::CheckNonce(ByteView datagram) {
  ByteReader in(datagram);
  in.Raw(6);  // The version, the type and the key's tag.
  SessionId session{};
  in.Into(session);
  const uint64_t counter = in.Number(6);
  if (counter < std::exchange(next_counter_[session], counter + 1))
    world_.Violation("a nonce was used twice: counter {}", counter);
}

void WireChecker::CheckName(const Packet& packet) {
  // A source symbol is named by its place in the segment, whichever range it travels in.
  const bool source = packet.id < packet.range.count;
  auto& checksums = checksums_[{packet.type, source ? SymbolRange{packet.range.segment} : packet.range}];
  const uint32_t id = source ? packet.range.first + packet.id : packet.id;
  const uint32_t checksum = Crc32c(packet.payload);
  if (checksums.try_emplace(id, checksum).first->second != checksum)
    world_.Violation("a symbol has two contents: {} of run {}", id, FormatRun(packet.range.segment.run));
}

bool WireChecker::MaySkip() const {
  const Truth& truth = world_.truth;
  return sent_ == 0 || truth.MayBreakAt({truth.present().history, std::min(sent_, truth.resumes_from)});
}

void WireChecker::CheckContinuity(const Packet& packet) {
  const auto header = Frame::Peek(packet.payload);
  if (!header) return world_.Violation("a frame does not begin with its header");
  if (header->kind != FrameKind::kLog) return;
  // That excuses only the run's first frame.
  const Lsn excused_to = std::exchange(world_.truth.may_skip_to[packet.range.segment.run], 0);
  if (header->start > std::max(sent_, excused_to) && !MaySkip())
    world_.Violation("the sender skipped WAL: from {} to {}", FormatLsn(sent_), FormatLsn(header->start));
  sent_ = std::max(sent_, header->end);
}

}  // namespace pgdiode::sim
