#pragma once

#include "base/net/tcp_server.h"
#include "link/channel/channel.h"
#include "link/channel/messages.h"

namespace pgdiode {

// Accepts channels, and answers each on a thread of its own.
class ChannelServer {
 public:
  // Sends the replies to one request. An error is sent to the client, and ends the connection.
  // `cursor` lasts as long as the connection does.
  using Handler =
      std::function<Result<>(const Request&, Channel&, Spool::Cursor& cursor, const std::stop_token&)>;

  static Result<std::unique_ptr<ChannelServer>> Start(const Endpoint& listen, const KeyRing& keys,
                                                      Handler handler);

  uint16_t port() const { return server_->port(); }
  // Connections that did not prove that they have the key.
  uint64_t refused() const { return refused_; }

 private:
  ChannelServer(KeyRing keys, Handler handler) : keys_(std::move(keys)), handler_(std::move(handler)) {}
  Result<> Serve(Fd socket, std::atomic<bool>& known, const std::stop_token& stop);

  KeyRing keys_;
  Handler handler_;
  std::atomic<uint64_t> refused_ = 0;
  std::unique_ptr<TcpServer> server_;
};

}  // namespace pgdiode
