#pragma once

#include <deque>
#include <map>

#include "link/channel/messages.h"
#include "link/wire/packet.h"

namespace pgdiode {

// Puts express reports together, and keeps those of the last minute for mirrors and peers. It needs no disk,
// since the sender repeats an entry until the log has caught up with it.
class ExpressStore {
 public:
  static constexpr Duration kLife = 1min;
  static constexpr size_t kMostBytes = 32 << 20;  // Beyond this, the oldest go first.

  // Cursors count on from the time of the start, so that one from an earlier start is not taken for ours.
  ExpressStore(Verifier verifier, Instant now)
      : verifier_(std::move(verifier)), first_cursor_(now.time_since_epoch() / 1ns), cursor_(first_cursor_) {}

  // These return false for a report that the plant has not signed.
  bool Add(const Packet& symbol, Instant now);
  bool Add(Bytes signed_report, Instant now);

  ExpressReply Answer(const ExpressRequest& request) const;

 private:
  struct Report {
    SymbolRange range;  // Only its segment is set if it came from a peer.
    Instant began;
    std::map<uint32_t, Bytes> symbols;  // Until it is whole.
    Bytes whole;
    uint64_t cursor = 0;  // 0 until it is whole.
  };

  Report& Find(const SegmentId& name, Instant now);
  void Trim(Instant now);

  const Verifier verifier_;
  const uint64_t first_cursor_;
  uint64_t cursor_;
  std::deque<Report> reports_;  // The oldest first.
  size_t bytes_ = 0;
};

}  // namespace pgdiode
