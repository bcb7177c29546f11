#pragma once

#include <sys/socket.h>

namespace pgdiode {

// The mirror's own sessions come by a Unix-domain socket. A session's first read is from its client.
inline bool IsReader(int socket) {
  static int domain = AF_UNSPEC;
  socklen_t size = sizeof domain;
  if (domain == AF_UNSPEC) getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain != AF_UNIX;
}

}  // namespace pgdiode
