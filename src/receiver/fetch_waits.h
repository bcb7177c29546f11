#pragma once

#include <map>
#include <set>

#include "link/channel/messages.h"

namespace pgdiode {

// Where those who fetch from a receiver have read all that it has for them. It does no I/O.
class FetchWaits {
 public:
  // As in Imports.
  void NoteReply(const void* asker, const FetchRequest& request, Lsn given, Instant now) {
    if (!askers_.contains(asker))
      std::erase_if(askers_, [&](const auto& other) { return now - other.second.at > kLife; });
    askers_[asker] = {request.wait > 0s && given == request.from ? request.run : 0, request.from, now};
  }

  // Those below `limit`, except in `copies`.
  std::set<Lsn> Below(Lsn limit, const std::set<RunId>& copies, Instant now) const {
    std::set<Lsn> positions;
    for (const auto& [asker, wait] : askers_) {
      if (wait.run != 0 && wait.from < limit && !copies.contains(wait.run) && now - wait.at <= kLife)
        positions.insert(wait.from);
    }
    return positions;
  }

 private:
  static constexpr Duration kLife = 2s;  // A mirror that waits for WAL asks ten times a second.

  struct Wait {
    RunId run = 0;  // Or 0 if it does not wait.
    uint64_t from = 0;
    Instant at;
  };

  std::map<const void*, Wait> askers_;
};

}  // namespace pgdiode
