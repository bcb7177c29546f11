#include "tools/diode/tunnel.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

namespace pgdiode::diode {
namespace {

constexpr size_t kMaxEntrances = 1000;
constexpr int kNegligibleBytes = 128 << 10;
constexpr timeval kSendPatience{.tv_sec = 10};

void Forward(const Fd& socket, const UdpOutlet& outlet) {
  Bytes buffer(1 << 18);
  std::vector<ByteView> datagrams;
  for (size_t held = 0;;) {
    const ssize_t received = recv(socket.get(), buffer.data() + held, buffer.size() - held, 0);
    if (received <= 0) return;
    ByteView rest = ByteView(buffer).first(held + received);
    datagrams.clear();
    for (ByteReader in(rest);; rest = in.rest()) {
      const ByteView datagram = in.Raw(in.U16());
      if (!in.ok()) break;
      datagrams.push_back(datagram);
    }
    std::ignore = outlet.Send(datagrams);  // The receiver counts what it misses.
    held = rest.size();
    std::memmove(buffer.data(), rest.data(), held);
  }
}

}  // namespace

Result<TunnelEntrance> TunnelEntrance::Open(const Endpoint& exit) {
  return TunnelEntrance(TRY(Address::Resolve(exit)));
}

// One stream halves its rate at each loss, and so falls far below a link's rate on a network that loses
// any.
Fd& TunnelEntrance::LeastBehind() {
  return *std::ranges::min_element(sockets_, {}, [](const Fd& socket) {
    int unsent = 0;
    if (socket) ioctl(socket.get(), SIOCOUTQNSD, &unsent);
    return unsent / kNegligibleBytes;
  });
}

Result<> TunnelEntrance::Send(std::span<const ByteView> datagrams) {
  Fd& chosen = LeastBehind();
  Fd socket = std::move(chosen);
  if (!socket) {
    socket = TRY(exit_.OpenSocket(SOCK_STREAM));
    SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    SetOption(socket, SOL_SOCKET, SO_SNDTIMEO, kSendPatience);
    // BBR sizes its window by the least round trip, and so falls far below the rate where that varies.
    SetOption(socket, IPPROTO_TCP, TCP_CONGESTION, "reno");
    if (connect(socket.get(), exit_.get(), exit_.size) != 0)
      return FailErrno("cannot reach the tunnel's exit");
  }
  stream_.clear();
  ByteWriter out(stream_);
  for (const ByteView datagram : datagrams) {
    out.U16(datagram.size());
    out.Raw(datagram);
  }
  if (send(socket.get(), stream_.data(), stream_.size(), MSG_NOSIGNAL) != std::ssize(stream_))
    return Fail("the tunnel has broken");
  chosen = std::move(socket);
  return {};
}

Result<std::unique_ptr<TcpServer>> StartTunnelExit(const Endpoint& address) {
  const auto outlet = std::make_shared<UdpOutlet>(TRY(UdpOutlet::Open(address)));
  return TcpServer::Start(address, kMaxEntrances,
                          [outlet](Fd socket, std::atomic<bool>& known, const std::stop_token& stop) {
                            known = true;
                            const std::stop_callback on_stop(stop, [&] { shutdown(socket.get(), SHUT_RD); });
                            Forward(socket, *outlet);
                          });
}

}  // namespace pgdiode::diode
