// Tells a mirror that is frozen or cut off from one that is busy with a long query.
//
// The kernel of a frozen mirror still acknowledges packets, so TCP's keepalives cannot. After a second of
// silence, this opens another connection and sends nothing but its end. A server that runs closes that
// connection, and logs nothing.
#pragma once

#include <poll.h>

#include "hub/fdw/server.h"

namespace pgdiode::hub {

class Liveness {
 public:
  // Leaves a sibling 300 ms to answer within 3 s.
  static constexpr int kSilenceLimitMs = 2700;

  // Notes a sign of life, or the start of the wait for one.
  void Heard();
  // Call after each poll() in which `socket`, the connection to the mirror, had no event. `probe_events` are
  // those of Wanted(). False if the mirror had been silent for too long when that poll() began.
  bool Check(int socket, int probe_events, int64 polled_at_ms);
  pollfd Wanted() const;
  void EndProbe();

 private:
  void StartProbe(int socket);

  int64 heard_at_ms_ = 0;
  int64 probed_at_ms_ = 0;  // 0 if there has been no probe since the mirror was heard.
  int probe_ = -1;
  bool probe_connected_ = false;
};

}  // namespace pgdiode::hub
