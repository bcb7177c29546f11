#pragma once

#include <deque>
#include <optional>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// Tells when the sender's quota is too small for what the plant writes, or has left in the slot.
//
// WAL that the slot cannot keep until its repair is safe only if the spool holds it for
// Repairer::kLeastSpoolLife after it was sent. So what was sent in that time, and all the WAL that follows,
// must fit in the part of the spool that blends reach. This judges the WAL that there is, and not the slot's
// limit, since only real WAL shows how well it packs.
class QuotaGauge {
 public:
  struct Reading {
    uint64_t sent_bytes = 0;    // Of frames, since the sender started.
    uint64_t queued_bytes = 0;  // Of frames that wait for the link,
    uint64_t queued_wal = 0;    // and the WAL in them.
    uint64_t slot_wal = 0;      // What waits in the slot for room in the spool.
    bool slot_has_room = true;  // For the WAL that has had no repair.
  };

  explicit QuotaGauge(uint64_t quota) : quota_(quota) {}

  void Note(const Reading& reading, Instant now);
  // It lasts for a day after the shortage, so that an operator hears of a flood in the night.
  std::optional<Error> Trouble(Instant now) const;

 private:
  const uint64_t quota_;
  std::deque<std::pair<Instant, uint64_t>> sent_;  // Recent values of `sent_bytes`.
  uint64_t most_needed_ = 0;
  Instant short_until_;
};

}  // namespace pgdiode
