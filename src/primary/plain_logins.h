#pragma once

#include <map>
#include <string>

#include "base/thread.h"

namespace pgdiode {

// By default libpq begins a login by looking for a Kerberos ticket with which to encrypt it, and that takes
// as long as all the rest. This remembers where a login has lately done without, so that the next need not
// look. A `door` is a connection string and one server's address. Thread-safe.
class PlainLogins {
 public:
  static constexpr Duration kMemory = 1min;

  bool Recent(const std::string& door, Instant now) {
    return until_.With([&](const auto& until) { return until.contains(door) && now < until.at(door); });
  }
  // A login that failed may have needed the ticket.
  void Note(const std::string& door, bool did_without, Instant now) {
    if (did_without && Recent(door, now)) return;
    until_.With([&](auto& until) {
      std::erase_if(until, [&](const auto& each) { return each.second <= now || each.first == door; });
      if (did_without) until[door] = now + kMemory;
    });
  }

 private:
  Guarded<std::map<std::string, Instant>> until_;
};

}  // namespace pgdiode
