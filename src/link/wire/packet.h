// A packet is one sealed datagram. docs/internals/wire-format.md has the layout.
#pragma once

#include <list>
#include <optional>

#include "base/crypto/aead.h"
#include "base/crypto/key_ring.h"
#include "base/result.h"
#include "link/wire/place.h"
#include "link/wire/replay_window.h"

namespace pgdiode {

enum class PacketType : uint8_t {
  kBeacon = 1,
  kFragment = 2,  // Of one frame: a source symbol if id < range.count, else Reed-Solomon parity.
  kFountain = 3,  // A RaptorQ repair symbol for the range.
  kBlend = 4,     // The same for a blend, which the range names: see recipe.h.
  kRecipe = 5,    // What that blend is made of.
  kExpress = 6,   // A source symbol of an express report, which the range names: see express_report.h.
};

struct Packet {
  PacketType type = PacketType::kBeacon;
  SymbolRange range;  // All zero in a beacon.
  uint32_t id = 0;
  ByteView payload;  // A whole symbol, or a beacon.
};

constexpr size_t kPacketOverhead = 62;
constexpr size_t kFramingBytes = 66;  // Ethernet with its preamble and gap, IPv4 and UDP.

// By its header alone, which proves nothing. The link key's tag lets a receiver tell historians' packets
// apart on a shared fibre without trying their seals. A datagram that is too short to be a packet has none.
std::optional<KeyId> ClaimedKeyTag(ByteView datagram);
bool ClaimsToBeFountain(ByteView datagram);
// With no payload. Only for a datagram that has a key tag.
Packet ClaimedPacket(ByteView datagram);

// Each has its own key. It is drawn at random at each start, so no restart or restored disk reuses a nonce.
// Its first bytes name the series of counters, and the rest are drawn again for each burst of packets.
using SessionId = std::array<uint8_t, 12>;
constexpr size_t kSeriesBytes = 4;

// Uses the preferred key of the ring.
class PacketSealer {
 public:
  // Trailing zeros do not travel. But a short datagram ends a batch, and each wave's last source symbol is
  // one. So on a link whose bytes are cheaper than system calls, only a range of one symbol is trimmed.
  enum class Trim { kAll, kLoneSymbols };
  PacketSealer(KeyRing link_keys, const SessionId& session, Trim trim = Trim::kAll);

  // Moves to another key. A snapshot of memory that is resumed twice repeats no nonce under a key that it
  // takes after that, if `fresh` then differs.
  void Renew(uint64_t fresh);
  // Appends the datagram to `out`, and returns its size.
  size_t Seal(const Packet& packet, Bytes& out);

 private:
  KeyRing keys_;
  SessionId session_;
  Trim trim_;
  uint64_t version_ = 0;  // Of the ring, when the next two were taken from it.
  KeyId key_tag_ = 0;
  std::optional<Secret> link_key_;
  Aead aead_{Secret::Random()};
  bool keyed_ = false;    // Whether that has the session's key.
  uint64_t counter_ = 0;  // Goes on across keys, so even one that comes back meets no nonce twice.
};

enum class Rejection { kMalformed, kOtherKey, kOtherVersion, kBadSeal, kReplayed };

// Accepts any key of the ring.
class PacketOpener {
 public:
  explicit PacketOpener(KeyRing link_keys) : keys_(std::move(link_keys)) {}

  // The payload is valid until the next call. Nothing changes here unless the seal holds.
  tl::expected<Packet, Rejection> Open(ByteView datagram);

  // After kReplayed, the payload if the packet was a beacon, and otherwise nothing. Valid until the next
  // call.
  ByteView replayed_beacon() const { return ByteView(payload_).first(replayed_beacon_bytes_); }

  // For a datagram that another opener has opened. True as well if it is too old to tell.
  bool MayHaveOpened(ByteView datagram) const;

  // Packets that were sealed between those that we opened, and that we never saw whole.
  uint64_t missed() const;

 private:
  // One series of counters under one link key.
  struct Session {
    KeyId key_tag;
    SessionId id;  // The last that was heard, whose key this is.
    Aead aead;
    ReplayWindow window;
    uint64_t interruptions = 0;  // Its packets that came between another session's.

    bool Numbers(KeyId tag, const SessionId& other) const {
      return tag == key_tag && std::equal(id.begin(), id.begin() + kSeriesBytes, other.begin());
    }
    // The gaps between stray packets of an old session are not loss.
    uint64_t missed() const { return 2 * interruptions > window.admitted() ? 0 : window.skipped(); }
  };

  const Secret* FindKey(KeyId tag);

  KeyRing keys_;
  uint64_t version_ = 0;  // Of the ring, when `in_force_` was taken from it.
  std::vector<KeyRing::Key> in_force_;
  std::list<Session> sessions_;  // The most recently heard comes first.
  std::optional<Aead> trial_;    // Has a new key until a seal holds under it.
  uint64_t missed_before_ = 0;   // In sessions that are forgotten.
  size_t replayed_beacon_bytes_ = 0;
  std::array<uint8_t, kMaxSymbolSize> payload_{};
};

}  // namespace pgdiode
