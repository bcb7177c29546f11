// Carries the fibre's datagrams to another machine in a TCP stream. A virtual network loses small packets at
// a fibre's rate, and a benchmark must have only the loss that it asks for.
//
// The stream is a series of datagrams, each after its length in two bytes.
#pragma once

#include <memory>

#include "base/net/tcp_server.h"
#include "base/net/udp.h"

namespace pgdiode::diode {

class TunnelEntrance {
 public:
  static Result<TunnelEntrance> Open(const Endpoint& exit);

  // Connects if it must, and waits while the stream is full. A failure loses the datagrams.
  Result<> Send(std::span<const ByteView> datagrams);

 private:
  explicit TunnelEntrance(const Address& exit) : exit_(exit) {}

  Address exit_;
  Fd socket_;
  Bytes stream_;
};

// Takes TCP connections at `address`, and sends their datagrams to the UDP port of the same address.
Result<std::unique_ptr<TcpServer>> StartTunnelExit(const Endpoint& address);

}  // namespace pgdiode::diode
