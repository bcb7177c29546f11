#include "sender/sender_notice.h"

#include <cmath>

namespace pgdiode {
namespace {

// The notice can grow no longer, so its last four bytes are shared out. Their top bit is always set.
constexpr uint32_t kShared = 1U << 31, kUnfit = 1U << 30, kSkipped = 1U << 29;
constexpr int kCountShift = 24, kKeyShift = 11;
// How far `copy_pays_from` lies beyond `sent` is given as the square root of its megabytes: up to 4 TB.
constexpr uint32_t kLargestRoot = (1U << kKeyShift) - 1;
constexpr int kMegabyteShift = 20;
constexpr uint64_t kMachineMark = 0x4D414348;  // In the upper half of the last copy's run.

}  // namespace

Bytes SenderNotice::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Number(8 * place + 4 * asks_for_copy + 2 * owes_copy + ready, 2);
  out.Number(sent, 7);
  out.U64(machine != 0 ? kMachineMark << 32 | machine : last_copy);
  out.U32(ceil<std::chrono::seconds>(last_copy_time.time_since_epoch()).count());
  const uint64_t megabytes = (std::max(copy_pays_from, sent) - sent) >> kMegabyteShift;
  const uint32_t root = std::min(static_cast<uint32_t>(std::sqrt(megabytes)), kLargestRoot);
  out.U32(kShared | (unfit ? kUnfit : 0) | (skipped ? kSkipped : 0) | count % kCounts << kCountShift |
          key % kKeyTags << kKeyShift | root);
  return bytes;
}

std::optional<SenderNotice> SenderNotice::Parse(ByteView bytes) {
  ByteReader in(bytes);
  const uint64_t head = in.Number(2);
  SenderNotice notice{.place = static_cast<uint16_t>(head / 8),
                      .ready = (head & 1) != 0,
                      .owes_copy = (head & 2) != 0,
                      .asks_for_copy = (head & 4) != 0,
                      .sent = in.Number(7),
                      .last_copy = in.U64(),
                      .last_copy_time = WallTime(std::chrono::seconds(in.U32()))};
  const uint32_t tail = in.U32();
  if (!in.ok() || (tail & kShared) == 0) return std::nullopt;
  if (notice.last_copy >> 32 == kMachineMark)
    notice.machine = static_cast<MachineId>(std::exchange(notice.last_copy, 0));
  const uint64_t root = tail & kLargestRoot;
  notice.copy_pays_from = notice.sent + (root * root << kMegabyteShift);
  notice.unfit = (tail & kUnfit) != 0;
  notice.skipped = (tail & kSkipped) != 0;
  notice.count = (tail >> kCountShift) % kCounts;
  notice.key = (tail >> kKeyShift) % kKeyTags;
  return notice;
}

}  // namespace pgdiode
