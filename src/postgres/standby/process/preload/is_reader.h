#pragma once

#include <sys/socket.h>

namespace pgdiode {

// The mirror's own sessions come by a Unix-domain socket.
inline bool IsReader(int socket) {
  int domain = AF_UNIX;
  socklen_t size = sizeof domain;
  return getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain != AF_UNIX;
}

}  // namespace pgdiode
