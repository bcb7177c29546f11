#include "hub/fdw/liveness.h"

#include <sys/socket.h>
#include <unistd.h>

#include "hub/fdw/connection.h"

extern "C" {
#include <storage/fd.h>
}

namespace pgdiode::hub {

constexpr int kProbeAfterMs = 1000;

void Liveness::Heard() {
  EndProbe();
  heard_at_ms_ = MonotonicMs();
  probed_at_ms_ = 0;
}

bool Liveness::Check(int socket, int probe_events, int64 polled_at_ms) {
  if (probe_events != 0 && probe_connected_) {
    Heard();
  } else if (probe_events != 0) {
    probe_connected_ = (probe_events & POLLERR) == 0 && shutdown(probe_, SHUT_WR) == 0;
    if (!probe_connected_) EndProbe();
  } else if (probed_at_ms_ != 0) {
    // Counted from the probe, so that a stall of the hub itself is not blamed on the mirror.
    return polled_at_ms - probed_at_ms_ < kSilenceLimitMs - kProbeAfterMs;
  } else if (polled_at_ms - heard_at_ms_ >= kProbeAfterMs) {
    StartProbe(socket);
  }
  return true;
}

pollfd Liveness::Wanted() const { return {probe_, static_cast<int16>(probe_connected_ ? POLLIN : POLLOUT)}; }

void Liveness::StartProbe(int socket) {
  probed_at_ms_ = MonotonicMs();
  sockaddr_storage peer{};
  auto* const address = reinterpret_cast<sockaddr*>(&peer);
  socklen_t length = sizeof peer;
  if (getpeername(socket, address, &length) != 0) return;  // The mirror has not even accepted `socket`.
  ReserveSocket();
  probe_ = ::socket(peer.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (probe_ == -1) {
    ReleaseExternalFD();
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES), errmsg("could not create a socket: %m"));
  }
  if (connect(probe_, address, length) != 0 && errno != EINPROGRESS) EndProbe();
}

void Liveness::EndProbe() {
  if (probe_ == -1) return;
  close(probe_);
  ReleaseExternalFD();
  probe_ = -1;
  probe_connected_ = false;
}

}  // namespace pgdiode::hub
