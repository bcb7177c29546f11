#include "link/wire/packet.h"

#include <boost/endian/conversion.hpp>

#include "codec/coding/raptorq.h"
#include "codec/coding/reed_solomon.h"

namespace pgdiode {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kCounterWidth = 6;  // Lasts nine years at a million packets a second.
constexpr size_t kHeaderSize = kPacketOverhead - Aead::kTagSize;
constexpr size_t kPlaceOffset = 2 + sizeof(KeyId) + sizeof(SessionId) + kCounterWidth;
// To forget a session is harmless: a replayed symbol has the content that it always had, and beacons have
// their own sequence numbers.
constexpr size_t kMaxSessions = 16;
// One symbol in 256 ends in a zero by chance, and the kernel batches only datagrams of equal size.
constexpr size_t kLeastTrim = 32;

Secret SessionKey(const Secret& link_key, const SessionId& session) {
  return link_key.Derive("pgdiode packets", session);
}

ByteView WithoutTrailingZeros(ByteView symbol) {
  const auto zeros = static_cast<size_t>(
      std::find_if(symbol.rbegin(), symbol.rend(), [](uint8_t byte) { return byte != 0; }) - symbol.rbegin());
  return zeros < kLeastTrim ? symbol : symbol.first(symbol.size() - zeros);
}

bool WellFormed(const Packet& packet, size_t payload_size) {
  const bool holds_symbol = packet.range.Valid() && payload_size <= packet.range.symbol_size;
  switch (packet.type) {
    case PacketType::kBeacon:
      return payload_size <= kMaxSymbolSize;
    case PacketType::kFragment:
      return holds_symbol && packet.range.count <= kMaxReedSolomonSymbols &&
             packet.id < kMaxReedSolomonSymbols;
    case PacketType::kRecipe:
      return holds_symbol;
    case PacketType::kExpress:
      return holds_symbol && packet.id < packet.range.count;
    case PacketType::kFountain:
    case PacketType::kBlend:
      return holds_symbol && packet.id >= packet.range.count && packet.id <= kMaxRaptorQId;
  }
  return false;
}

}  // namespace

std::optional<KeyId> ClaimedKeyTag(ByteView datagram) {
  if (datagram.size() < kPacketOverhead) return std::nullopt;
  return ByteReader(datagram.subspan(2)).U32();
}

bool ClaimsToBeFountain(ByteView datagram) {
  return datagram.size() > 1 && (datagram[1] == static_cast<uint8_t>(PacketType::kFountain) ||
                                 datagram[1] == static_cast<uint8_t>(PacketType::kBlend));
}

Packet ClaimedPacket(ByteView datagram) {
  ByteReader in(datagram.subspan(kPlaceOffset));
  return {static_cast<PacketType>(datagram[1]), SymbolRange::Read(in), in.U32()};
}

PacketSealer::PacketSealer(KeyRing link_keys, const SessionId& session, Trim trim)
    : keys_(std::move(link_keys)), session_(session), trim_(trim) {}

void PacketSealer::Renew(uint64_t fresh) {
  SessionId next = session_;
  boost::endian::store_big_u64(&next[kSeriesBytes], fresh);
  if (std::exchange(session_, next) != next) keyed_ = false;
}

size_t PacketSealer::Seal(const Packet& packet, Bytes& out) {
  CHECK(counter_ >> (8 * kCounterWidth) == 0);
  if (const uint64_t version = keys_.version(); std::exchange(version_, version) != version) {
    const KeyRing::Key key = keys_.keys().at(0);
    key_tag_ = key.tag;
    link_key_ = key.secret;
    keyed_ = false;
  }
  if (!std::exchange(keyed_, true)) aead_.Rekey(SessionKey(*link_key_, session_));
  const bool trims = packet.type != PacketType::kBeacon && (trim_ == Trim::kAll || packet.range.count == 1);
  const ByteView payload = trims ? WithoutTrailingZeros(packet.payload) : packet.payload;
  const size_t start = out.size();
  ByteWriter header(out);
  header.U8(kVersion);
  header.U8(static_cast<uint8_t>(packet.type));
  header.U32(key_tag_);
  header.Raw(session_);
  header.Number(counter_, kCounterWidth);
  packet.range.Write(header);
  header.U32(packet.id);
  out.resize(out.size() + payload.size() + Aead::kTagSize);
  const MutableBytes datagram = MutableBytes(out).subspan(start);
  aead_.Seal(counter_++, datagram.first(kHeaderSize), payload, datagram.subspan(kHeaderSize));
  return datagram.size();
}

const Secret* PacketOpener::FindKey(KeyId tag) {
  if (const uint64_t version = keys_.version(); std::exchange(version_, version) != version)
    in_force_ = keys_.keys();
  const auto found = std::ranges::find(in_force_, tag, &KeyRing::Key::tag);
  return found == in_force_.end() ? nullptr : &found->secret;
}

tl::expected<Packet, Rejection> PacketOpener::Open(ByteView datagram) {
  ByteReader in(datagram);
  if (datagram.size() < kPacketOverhead) return tl::unexpected(Rejection::kMalformed);
  Packet packet = ClaimedPacket(datagram);
  const uint8_t version = in.U8();
  in.U8();  // The type.
  const KeyId key_tag = in.U32();
  const Secret* key = FindKey(key_tag);
  if (!key) return tl::unexpected(Rejection::kOtherKey);
  if (version != kVersion) return tl::unexpected(Rejection::kOtherVersion);
  SessionId id{};
  in.Into(id);
  const uint64_t counter = in.Number(kCounterWidth);
  const size_t size = datagram.size() - kPacketOverhead;
  if (!WellFormed(packet, size)) return tl::unexpected(Rejection::kMalformed);

  auto session = std::ranges::find_if(sessions_, [&](const Session& s) { return s.Numbers(key_tag, id); });
  const bool renewed = session == sessions_.end() || session->id != id;
  if (renewed && trial_) trial_->Rekey(SessionKey(*key, id));
  if (renewed && !trial_) trial_.emplace(SessionKey(*key, id));
  if (!(renewed ? *trial_ : session->aead)
           .Open(counter, datagram.first(kHeaderSize), datagram.subspan(kHeaderSize),
                 MutableBytes(payload_).first(size))) {
    return tl::unexpected(Rejection::kBadSeal);
  }
  if (session == sessions_.end()) {
    session = sessions_.insert(sessions_.end(), {key_tag, id, *std::exchange(trial_, std::nullopt)});
  } else if (renewed) {
    session->id = id;
    std::swap(session->aead, *trial_);
  }
  const bool latest = session == sessions_.begin();
  if (!session->window.Admit(counter, latest)) {
    replayed_beacon_bytes_ = packet.type == PacketType::kBeacon ? size : 0;
    return tl::unexpected(Rejection::kReplayed);
  }
  session->interruptions += !latest;
  sessions_.splice(sessions_.begin(), sessions_, session);
  if (sessions_.size() > kMaxSessions) {
    missed_before_ += sessions_.back().missed();
    sessions_.pop_back();
  }

  const size_t whole = packet.type == PacketType::kBeacon ? size : packet.range.symbol_size;
  std::fill(payload_.begin() + size, payload_.begin() + whole, 0);
  packet.payload = ByteView(payload_).first(whole);
  return packet;
}

bool PacketOpener::MayHaveOpened(ByteView datagram) const {
  ByteReader in(datagram);
  in.Raw(2);  // The version and the type.
  const KeyId key_tag = in.U32();
  SessionId id{};
  in.Into(id);
  const uint64_t counter = in.Number(kCounterWidth);
  return std::ranges::any_of(sessions_, [&](const Session& session) {
    return session.Numbers(key_tag, id) && session.window.MayHaveAdmitted(counter);
  });
}

uint64_t PacketOpener::missed() const {
  uint64_t missed = missed_before_;
  for (const Session& session : sessions_) missed += session.missed();
  return missed;
}

}  // namespace pgdiode
