// Carries the fibre's datagrams to another machine in TCP streams. A virtual network loses small packets at
// a fibre's rate, and a benchmark must have only the loss that it asks for.
//
// Each stream is a series of datagrams, each after its length in two bytes.
#pragma once

#include <array>
#include <memory>

#include "base/net/tcp_server.h"
#include "base/net/udp.h"

namespace pgdiode::diode {

class TunnelEntrance {
 public:
  static Result<TunnelEntrance> Open(const Endpoint& exit);

  // Connects if it must, and waits while all streams are full. A failure loses the datagrams. They stay in
  // order unless the first stream falls behind.
  Result<> Send(std::span<const ByteView> datagrams);

 private:
  explicit TunnelEntrance(const Address& exit) : exit_(exit) {}
  Fd& LeastBehind();

  Address exit_;
  std::array<Fd, 8> sockets_;
  Bytes stream_;
};

// Takes TCP connections at `address`, and sends their datagrams to the UDP port of the same address.
Result<std::unique_ptr<TcpServer>> StartTunnelExit(const Endpoint& address);

}  // namespace pgdiode::diode
