#include "primary/waiting_logins.h"

namespace pgdiode {

WaitingLogins::Ticket WaitingLogins::Admit(const std::vector<std::string>& door, Instant now,
                                           Instant deadline) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tickets_, [](const auto& entry) { return entry.second.expired(); });
  Duration rest = 15s;
  bool overdue = false;
  Instant latest;
  for (auto [at, end] = tickets_.equal_range(door); at != end; ++at) {
    const Ticket other = at->second.lock();
    if (!other) continue;
    overdue |= other->load() <= now;
    latest = std::max(latest, other->load());
    rest = std::min<Duration>(4 * rest, 24h);
  }
  if (overdue && now < latest + rest) return nullptr;
  Ticket ticket = std::make_shared<std::atomic<Instant>>(deadline);
  tickets_.emplace(door, ticket);
  return ticket;
}

}  // namespace pgdiode
