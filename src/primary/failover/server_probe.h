// Asks the servers that a connection string names what they are.
#pragma once

#include "primary/connection.h"
#include "primary/timeline_history.h"

namespace pgdiode {

// Each address of each host.
Result<std::vector<ServerAddress>> ListAddresses(const std::string& conninfo, const std::stop_token& stop);
// Whether `listed`, which may leave keywords blank, is the address at which `server` was reached.
bool LeadsTo(const ServerAddress& listed, const ServerLife& server);

struct Sighting {
  ServerLife server;
  bool writable = false;
  // These only if it is writable.
  Lsn flushed = 0;
  // It is on this machine, at its own address. Any other address may turn to another server at any time.
  bool direct = false;
};

struct ServerProbe {
  ServerAddress address;
  Result<Sighting> answer;

  // Whether the machine says that no server listens there.
  bool Refused() const;
};
// Asks all at once. After an answer that `suffices`, the rest get `grace` more. Until all have answered,
// those that have are asked again each second, and a later answer counts if it suffices.
std::vector<ServerProbe> ProbeServers(const std::string& conninfo,
                                      const std::vector<ServerAddress>& addresses,
                                      const std::function<bool(const Sighting&)>& suffices, Duration grace,
                                      const std::stop_token& stop);

struct ServerHistory {
  uint64_t system_id = 0;
  std::vector<TimelineSpan> spans;  // As ParseTimelineHistory() gives them.

  // Whether both end on the same timeline of the same cluster.
  bool SameBranch(const ServerHistory& other) const {
    return system_id == other.system_id && spans.back() == other.spans.back();
  }
};
Result<ServerHistory> ReadHistory(const std::string& conninfo, const ServerAddress& address,
                                  const std::stop_token& stop);

// Whether the server's WAL shows that it stopped or crashed at or after `lsn`, and has no commit from there
// on.
Result<bool> StoppedAt(const std::string& conninfo, const ServerAddress& address, Lsn lsn,
                       const std::stop_token& stop);

// False only if its commits are shown to wait for a synchronous standby that does not answer.
bool MayCommit(const std::string& conninfo, const ServerLife& server, const std::stop_token& stop);

}  // namespace pgdiode
