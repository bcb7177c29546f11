#include "link/channel/server.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxClients = 256;  // A mirror takes up to three.
constexpr Duration kIdleLimit = 60s;

}  // namespace

Result<std::unique_ptr<ChannelServer>> ChannelServer::Start(const Endpoint& listen, const KeyRing& keys,
                                                            Handler handler) {
  std::unique_ptr<ChannelServer> channels(new ChannelServer(keys, std::move(handler)));
  const auto serve = [self = channels.get()](Fd socket, std::atomic<bool>& known,
                                             const std::stop_token& stop) {
    std::ignore = self->Serve(std::move(socket), known, stop);  // The client reports what went wrong.
  };
  channels->server_ = TRY(TcpServer::Start(listen, kMaxClients, serve));
  return channels;
}

Result<> ChannelServer::Serve(Fd socket, std::atomic<bool>& known, const std::stop_token& stop) {
  auto accepted = Channel::Accept(std::move(socket), keys_, stop);
  refused_ += !accepted;
  const auto channel = TRY(std::move(accepted));
  known = true;
  channel->SetPatience(kIdleLimit);
  for (Spool::Cursor cursor;;) {
    const auto request = ParseRequest(TRY(channel->Receive()));
    const auto answered = request ? handler_(*request, *channel, cursor, stop) : Fail(request.error());
    if (!answered) return channel->SendError(answered.error());
  }
}

}  // namespace pgdiode
