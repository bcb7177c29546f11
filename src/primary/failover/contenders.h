// Which of several servers that take writes may be the plant. It does no I/O.
#pragma once

#include "primary/failover/server_probe.h"

namespace pgdiode {

// The end of the WAL that a sender has shipped. Blank if it has shipped none.
struct Shipped {
  uint64_t system_id = 0;
  Timeline timeline = 0;
  Lsn lsn = 0;

  // Whether that is of an earlier timeline, or of a cluster that was made earlier.
  bool IsNewerThan(const ServerHistory& history) const;
  // Whether that leads through this WAL, to judge by its timelines.
  bool LiesOn(const ServerHistory& history) const;
};

// A server that has been seen to take writes.
struct Rival {
  ServerLife server;
  std::optional<ServerHistory> history;  // Unless it could not be read.
};

// What a sender remembers of servers that have taken writes side by side, until all but one are ruled out.
struct Contest {
  uint32_t id = 0;   // As in Beacon::Doubt. Two senders that pass over the same servers have the same.
  std::string text;  // It names the servers.
  std::vector<Rival> rivals;
};

struct Contender : Rival {
  Lsn flushed = UINT64_MAX;  // If it does not answer, any of its WAL may have been shipped.
  bool answers = false;      // As a server that takes writes.
  bool remembered = false;  // It is a rival of the contest, so WAL of another may have been shipped in doubt.
  // As StoppedAt(). It costs the server something, so it is asked only if it matters.
  std::function<bool(Lsn)> stopped_at = [](Lsn) { return false; };

  bool Has(const Shipped& shipped) const;
  bool IsOlderThan(const Contender& other) const;
};

// Leaves out each that is proven to have been deposed by another. A newer timeline alone is no proof, since a
// standby may be promoted for a drill.
std::vector<Contender> DropDeposed(std::vector<Contender> contenders, const Shipped& shipped);
// Names the servers that are passed over for `chosen`. It is zero only if there are none.
uint32_t ContestId(const std::vector<Contender>& contenders, const ServerLife& chosen);

}  // namespace pgdiode
