#pragma once

#include <optional>

#include "link/wire/place.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

// What one of two senders tells the other, as its notice on the Roster.
struct SenderNotice {
  static constexpr int kLastPlace = 8191;

  uint16_t place = 0;
  bool ready = false;  // It streams, and the primary is heard.
  bool owes_copy = false;
  bool asks_for_copy = false;
  Lsn sent = 0;
  RunId last_copy = 0;
  WallTime last_copy_time;  // Rounded up to a second.
  Lsn copy_pays_from = 0;   // See CopySchedule. Rounded down.

  Bytes Encode() const;
  static std::optional<SenderNotice> Parse(ByteView bytes);
};

}  // namespace pgdiode
