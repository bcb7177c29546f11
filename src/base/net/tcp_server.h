#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/net/endpoint.h"

namespace pgdiode {

// Accepts connections, and serves each on a thread of its own.
class TcpServer {
 public:
  // Sets `known` once the client has proved who it is. Until then it loses its place when all are taken.
  // It must return soon after a stop is requested.
  using Handler = std::function<void(Fd socket, std::atomic<bool>& known, const std::stop_token&)>;

  static Result<std::unique_ptr<TcpServer>> Start(const Endpoint& listen, size_t max_clients,
                                                  Handler handler);

  uint16_t port() const { return Address::Of(socket_).port(); }

 private:
  TcpServer(Fd socket, size_t max_clients, Handler handler);
  void AcceptClients(const std::stop_token& stop);

  const Fd socket_;
  const size_t max_clients_;
  const Handler handler_;
  std::jthread acceptor_;
};

}  // namespace pgdiode
