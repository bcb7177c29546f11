// Few distributions have an archive of libsystemd. This speaks the protocol that sd_notify(3) documents.
#include <sys/socket.h>
#include <sys/un.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <string_view>

int sd_notify(int /*unset_environment*/, const char* state) {
  const char* const path = secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return 0;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(&address.sun_path[0], sizeof address.sun_path);
  if (length == sizeof address.sun_path) return -ENAMETOOLONG;
  if (path[0] == '@') address.sun_path[0] = '\0';  // An abstract socket.
  const int fd = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return -errno;
  const ssize_t sent = sendto(fd, state, strlen(state), MSG_NOSIGNAL, reinterpret_cast<sockaddr*>(&address),
                              offsetof(sockaddr_un, sun_path) + length);
  const int result = sent < 0 ? -errno : 1;
  close(fd);
  return result;
}
