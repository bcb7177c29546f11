#pragma once

#include <deque>
#include <map>

#include "link/channel/messages.h"

namespace pgdiode {

// Where a receiver's WAL is still to be read. It does no I/O.
class LogNeeds {
 public:
  // The last statement of every mirror that it knows, however long ago that was.
  void NoteMirrors(std::vector<Shown> mirrors) { mirrors_ = std::move(mirrors); }
  // A mirror that is closed makes no statement, so whoever is asking counts too, for a few seconds.
  void NoteFetch(RunId run, uint64_t from, Instant now);
  bool IsFetched(RunId run, Instant now) const;

  // Those positions, and where the first hole begins that the sender can repair, in order. It leaves out
  // statements of a history that the plant has left. `abandoned` tells that of every run of WAL that is or
  // was held.
  std::vector<Lsn> Positions(const std::map<RunId, bool>& abandoned, const Intervals& held,
                             const Beacon& beacon, Instant now) const;

 private:
  struct Fetch {
    RunId run = 0;
    uint64_t from = 0;
    Instant at;
  };

  std::vector<Shown> mirrors_;
  std::deque<Fetch>
      fetches_;  // The latest, oldest first. The lowest alone may be beyond hope, and hide the rest.
};

}  // namespace pgdiode
