#include "sender/sender_notice.h"

namespace pgdiode {
namespace {

constexpr uint64_t kCoarseBytes = 16 << 20;

}  // namespace

Bytes SenderNotice::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Number(8 * place + 4 * asks_for_copy + 2 * owes_copy + ready, 2);
  out.Number(sent, 7);
  out.U64(last_copy);
  out.U32(ceil<std::chrono::seconds>(last_copy_time.time_since_epoch()).count());
  out.U32(copy_pays_from / kCoarseBytes);
  return bytes;
}

std::optional<SenderNotice> SenderNotice::Parse(ByteView bytes) {
  ByteReader in(bytes);
  const uint64_t head = in.Number(2);
  const SenderNotice notice{.place = static_cast<uint16_t>(head / 8),
                            .ready = (head & 1) != 0,
                            .owes_copy = (head & 2) != 0,
                            .asks_for_copy = (head & 4) != 0,
                            .sent = in.Number(7),
                            .last_copy = in.U64(),
                            .last_copy_time = WallTime(std::chrono::seconds(in.U32())),
                            .copy_pays_from = in.U32() * kCoarseBytes};
  return in.ok() ? std::optional(notice) : std::nullopt;
}

}  // namespace pgdiode
