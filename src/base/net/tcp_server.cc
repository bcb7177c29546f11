#include "base/net/tcp_server.h"

#include <poll.h>

#include <algorithm>
#include <list>

#include "base/thread.h"

namespace pgdiode {
namespace {

struct Client {
  std::atomic<bool> known = false;
  std::atomic<bool> done = false;
  std::jthread thread;
};

}  // namespace

Result<std::unique_ptr<TcpServer>> TcpServer::Start(const Endpoint& listen, size_t max_clients,
                                                    Handler handler) {
  Fd socket = TRY(Listen(listen));
  return std::unique_ptr<TcpServer>(new TcpServer(std::move(socket), max_clients, std::move(handler)));
}

TcpServer::TcpServer(Fd socket, size_t max_clients, Handler handler)
    : socket_(std::move(socket)),
      max_clients_(max_clients),
      handler_(std::move(handler)),
      acceptor_(StartThread("accept", [this](const std::stop_token& stop) { AcceptClients(stop); })) {}

void TcpServer::AcceptClients(const std::stop_token& stop) {
  std::list<Client> clients;
  const std::stop_callback on_stop(stop, [this] { shutdown(socket_.get(), SHUT_RD); });  // It ends poll().
  while (!stop.stop_requested()) {
    pollfd watched{.fd = socket_.get(), .events = POLLIN};
    const bool waiting = poll(&watched, 1, 10'000) > 0;  // Then it frees the threads that have ended.
    clients.remove_if([](const Client& client) { return client.done.load(); });
    if (!waiting) continue;
    auto socket = std::make_shared<Fd>(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!*socket) Sleep(10ms, stop);  // Out of descriptors, perhaps.
    if (!*socket) continue;
    if (clients.size() >= max_clients_) {
      const auto stranger =
          std::find_if(clients.begin(), clients.end(), [](const Client& client) { return !client.known; });
      if (stranger == clients.end()) continue;
      clients.erase(stranger);
    }
    Client& client = clients.emplace_back();
    client.thread = StartThread("serve", [this, &client, socket](const std::stop_token& client_stop) {
      handler_(std::move(*socket), client.known, client_stop);
      client.done = true;
    });
  }
}

}  // namespace pgdiode
