#pragma once

#include <optional>

#include "link/wire/beacon.h"

namespace pgdiode {

// What one of two senders tells the other, as its notice on the Roster.
struct SenderNotice {
  static constexpr int kLastPlace = 8191;
  static constexpr unsigned kCounts = 32;
  static constexpr unsigned kKeyTags = 8192;

  uint16_t place = 0;
  bool ready = false;  // It streams, and the primary is heard.
  bool owes_copy = false;
  bool asks_for_copy = false;  // The sender that works has no use for that. See owes_flood().
  Lsn sent = 0;
  RunId last_copy = 0;
  WallTime last_copy_time;  // Rounded up to a second.
  // Of the first in line: see CopySchedule. A spare has no use for that, so it gives `sent` plus the length
  // of the unbroken WAL that it holds before `sent`. Rounded down, and no less than `sent`.
  Lsn copy_pays_from = 0;
  bool unfit = false;     // It is ready, but the work is better left to another.
  bool skipped = false;   // WAL before `sent` may not have been sent. See Ledger::skipped_to.
  uint8_t count = 0;      // Of its notices, modulo kCounts.
  uint16_t key = 0;       // The id of its signing key, modulo kKeyTags.
  MachineId machine = 0;  // A spare gives it in place of `last_copy`.

  // Of the sender that works: it has WAL to send again in rounds, which the spare must therefore keep too.
  bool owes_flood() const { return asks_for_copy; }
  // Of a spare: it can repair all WAL from here to `sent`.
  Lsn holds_from() const { return sent - std::min(sent, copy_pays_from - sent); }

  Bytes Encode() const;
  static std::optional<SenderNotice> Parse(ByteView bytes);
};

}  // namespace pgdiode
