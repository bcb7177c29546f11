#pragma once

#include "base/clock.h"

namespace pgdiode {

// Follows a server's clock by the times at which it says that it has sent its messages.
class ServerClock {
 public:
  // `behind` is whether more messages are known to wait after this one.
  void Note(WallTime sent, Instant now, bool behind);
  // The server's clock less Now(). The epoch before the first message.
  WallTime origin() const { return origin_; }

 private:
  WallTime origin_;
  Instant read_at_;
  WallTime last_sent_;
};

}  // namespace pgdiode
