#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/thread.h"

namespace pgdiode {

// Keeps logins from piling up behind one that a server does not answer. Thread-safe.
class WaitingLogins {
 public:
  // Held until the login has ended, one way or the other. It has the deadline, which its holder may move.
  using Ticket = std::shared_ptr<std::atomic<Instant>>;

  // Gives no ticket while another login at the same `door` is past its deadline. But that one's server
  // process may be frozen, so another is let through after a minute, and then after four times as long each
  // time.
  Ticket Admit(const std::vector<std::string>& door, Instant now, Instant deadline);

 private:
  std::mutex mutex_;
  std::multimap<std::vector<std::string>, Ticket::weak_type> tickets_;
};

}  // namespace pgdiode
