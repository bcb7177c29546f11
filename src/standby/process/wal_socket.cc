#include "standby/process/wal_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "standby/process/process.h"

namespace pgdiode {

Result<WalSocket> WalSocket::Listen(const Path& pgdata) {
  WalSocket made;
  made.pgdata_ = pgdata;
  std::random_device random;
  made.host_ = fmt::format("@pgdiode-wal-{:08x}{:08x}", random(), random());
  const std::string name = fmt::format("{}/.s.PGSQL.{}", made.host_, kPort);
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path, sizeof address.sun_path);
  address.sun_path[0] = 0;
  made.listener_ = Fd(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (bind(made.listener_.get(), reinterpret_cast<sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + name.size()) != 0 ||
      listen(made.listener_.get(), 8) != 0) {
    return FailErrno("cannot make the standby's WAL socket");
  }
  return made;
}

Result<Fd> WalSocket::Accept() const {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket) return FailErrno("cannot accept on the standby's WAL socket");
  ucred peer{};
  socklen_t size = sizeof peer;
  const bool ours = getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
                    peer.uid == geteuid() && IsServerProcess(peer.pid, pgdata_);
  return ours ? std::move(socket) : Fd();
}

}  // namespace pgdiode
