#include "primary/stream/server_clock.h"

#include <utility>

namespace pgdiode {
namespace {

constexpr Duration kClockLife = 10s;

}  // namespace

// A message that has waited for us shows too early a time, so the quickest of late counts. But no wait makes
// its time earlier than that of the message before it.
void ServerClock::Note(WallTime sent, Instant now, bool behind) {
  const bool set_back = sent < std::exchange(last_sent_, sent);
  const WallTime origin = sent - now.time_since_epoch();
  if (!set_back && origin < origin_ && (now - read_at_ < kClockLife || behind)) return;
  origin_ = origin;
  read_at_ = now;
}

}  // namespace pgdiode
