#include "sender/quota_gauge.h"

#include <fmt/format.h>

#include "sender/repairer.h"

namespace pgdiode {
namespace {

constexpr Duration kMemory = 24h;

}  // namespace

void QuotaGauge::Note(const Reading& reading, Instant now) {
  sent_.emplace_back(now, reading.sent_bytes);
  while (now - sent_.front().first > Repairer::kLeastSpoolLife) sent_.pop_front();
  if (reading.slot_has_room) return;

  // The slot's WAL is taken to pack as the queue's did.
  const double packed =
      std::min(1.0, static_cast<double>(reading.queued_bytes) / static_cast<double>(reading.queued_wal + 1));
  const uint64_t needed = reading.sent_bytes - sent_.front().second + reading.queued_bytes +
                          static_cast<uint64_t>(packed * static_cast<double>(reading.slot_wal));
  if (needed <= Repairer::BlendReach(quota_)) return;
  most_needed_ = std::max(now < short_until_ ? most_needed_ : 0, needed);
  short_until_ = now + kMemory;
}

std::optional<Error> QuotaGauge::Trouble(Instant now) const {
  if (now >= short_until_) return std::nullopt;
  // A power of two, so that the text changes seldom.
  uint64_t advised_mb = 1;
  while (Repairer::BlendReach(advised_mb << 20) < most_needed_) advised_mb *= 2;
  // Few words, since a beacon must carry them beside those about the backlog.
  return Error{"it is too small, so a cut can leave a gap",
               fmt::format("set spool.quota_mb to {}", advised_mb)};
}

}  // namespace pgdiode
