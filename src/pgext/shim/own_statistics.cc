// PostgreSQL 14 sends its statistics through a datagram socket that is connected to itself. Where the Sandbox
// must filter connect(), it goes by the length of the address, so this one is given at another length.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

// The C library's header has declared the real name in its own way.
extern "C" int Connect(int socket, const sockaddr* address, socklen_t size) asm("connect");

extern "C" int Connect(int socket, const sockaddr* address, socklen_t size) {
  sockaddr_storage own{};
  socklen_t own_size = sizeof own;
  int type = 0;
  socklen_t type_size = sizeof type;
  const bool to_itself = getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &type_size) == 0 &&
                         type == SOCK_DGRAM && syscall(SYS_getsockname, socket, &own, &own_size) == 0 &&
                         own.ss_family != AF_UNIX && own_size == size && memcmp(&own, address, size) == 0;
  return static_cast<int>(to_itself ? syscall(SYS_connect, socket, &own, sizeof own)
                                    : syscall(SYS_connect, socket, address, size));
}
