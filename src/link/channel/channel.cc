#include "link/channel/channel.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>

#include <charconv>
#include <csignal>
#include <set>

#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr const char* kRefused = "refused";  // An Error::code.
constexpr size_t kMaxMessage = 16 << 20;
enum Kind : uint8_t { kValue = 0, kError = 1 };

// Makes a blocking call of TLS. SSL_get_error() needs an error queue that was empty before it. And on a
// socket with a timeout, even SIGSTOP and SIGCONT interrupt it.
template <typename Call>
int Uninterrupted(Call call) {
  while (true) {
    ERR_clear_error();
    errno = 0;
    const int result = call();
    if (result > 0 || errno != EINTR) return result;
  }
}

tl::unexpected<Error> Broken(SSL* tls, int result) {
  const int kind = SSL_get_error(tls, result);
  ERR_clear_error();
  const bool timed_out = kind == SSL_ERROR_WANT_READ || kind == SSL_ERROR_WANT_WRITE;
  return Fail(timed_out ? "it has stopped answering" : "the connection was closed");
}

using ClientRandom = std::array<uint8_t, SSL3_RANDOM_SIZE>;

// Both ends of a connection have the same.
ClientRandom ClientRandomOf(const SSL* tls) {
  ClientRandom random{};
  SSL_get_client_random(tls, random.data(), random.size());
  return random;
}

Guarded<std::set<ClientRandom>> dialled;  // By this process, and still open.

}  // namespace

unsigned Channel::GiveKey(unsigned char* out, unsigned room) const {
  const auto key = keys_.Find(tag_);
  if (!key || room < Secret::kSize) return 0;
  std::copy(key->bytes().begin(), key->bytes().end(), out);
  return Secret::kSize;
}

// The client's identity is the tag of its key.
SSL_CTX* Channel::Context() {
  static const Owned<SSL_CTX, SSL_CTX_free> context = [] {
    CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);  // OpenSSL writes with write(2).
    Owned<SSL_CTX, SSL_CTX_free> made(SSL_CTX_new(TLS_method()));
    SSL_CTX* tls = made.get();
    CHECK(tls && SSL_CTX_set_min_proto_version(tls, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(tls, "TLS_AES_128_GCM_SHA256") == 1 &&
          SSL_CTX_set_num_tickets(tls, 0) == 1);
    SSL_CTX_set_read_ahead(tls, 1);
    SSL_CTX_set_psk_server_callback(tls, [](SSL* s, const char* identity, unsigned char* key, unsigned room) {
      Channel& channel = *static_cast<Channel*>(SSL_get_app_data(s));
      const std::string_view tag = identity;
      std::from_chars(tag.begin(), tag.end(), channel.tag_, 16);
      return channel.GiveKey(key, room);
    });
    SSL_CTX_set_psk_client_callback(tls, [](SSL* s, const char*, char* identity, unsigned identity_room,
                                            unsigned char* key, unsigned room) {
      const Channel& channel = *static_cast<Channel*>(SSL_get_app_data(s));
      identity[FormatKeyId(channel.tag_).copy(identity, identity_room - 1)] = '\0';
      return channel.GiveKey(key, room);
    });
    return made;
  }();
  return context.get();
}

Channel::Channel(Fd socket, KeyRing keys, const std::stop_token& stop)
    : socket_(std::move(socket)),
      keys_(std::move(keys)),
      tls_(SSL_new(Context())),
      on_stop_(stop, [this] { shutdown(socket_.get(), SHUT_RDWR); }) {
  CHECK(tls_ && SSL_set_fd(tls_.get(), socket_.get()) == 1 && SSL_set_app_data(tls_.get(), this) == 1);
  SetOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  SetPatience(kPatience);
}

Channel::~Channel() {
  if (dialled_) dialled.With([this](auto& all) { all.erase(ClientRandomOf(tls_.get())); });
}

bool Channel::IsFromItself() const {
  return dialled.With([this](const auto& all) { return all.contains(ClientRandomOf(tls_.get())); });
}

void Channel::SetPatience(Duration patience) {
  const timeval limit{patience / 1s, patience % 1s / 1us};
  CHECK(SetOption(socket_, SOL_SOCKET, SO_RCVTIMEO, limit) &&
        SetOption(socket_, SOL_SOCKET, SO_SNDTIMEO, limit));
}

Result<std::unique_ptr<Channel>> Channel::Connect(const Endpoint& server, const KeyRing& keys,
                                                  const std::stop_token& stop, Duration patience) {
  const std::vector<KeyId> tags = keys.tags();
  for (size_t i = 0;; ++i) {
    auto channel = Dial(server, keys, tags.at(i), stop, patience);
    if (channel || channel.error().code != kRefused || i + 1 == tags.size()) return channel;
  }
}

Result<std::vector<KeyId>> Channel::FindRevokedKeys(const Endpoint& server, const KeyRing& keys,
                                                    const std::stop_token& stop) {
  const std::vector<KeyId> tags = keys.tags();
  std::vector<KeyId> revoked;
  if (tags.size() < 2) return revoked;
  bool accepts_newer = false;
  for (const KeyId tag : tags) {
    const auto channel = Dial(server, keys, tag, stop, kPatience);
    if (!channel && channel.error().code != kRefused) return Fail(channel.error());
    if (!channel && accepts_newer) revoked.push_back(tag);
    accepts_newer |= channel.has_value();
  }
  return revoked;
}

Result<std::unique_ptr<Channel>> Channel::Dial(const Endpoint& server, const KeyRing& keys, KeyId tag,
                                               const std::stop_token& stop, Duration patience) {
  const auto connect_to = [&](const Address& address) -> Result<std::unique_ptr<Channel>> {
    std::unique_ptr<Channel> made(new Channel(TRY(address.OpenSocket(SOCK_STREAM)), keys, stop));
    // The kernel would retry ever more slowly, so a host that comes back is found sooner by starting again.
    made->SetPatience(std::min<Duration>(patience, 1500ms));
    if (TEMP_FAILURE_RETRY(connect(made->socket_.get(), address.get(), address.size)) == 0) return made;
    if (errno == EINPROGRESS || errno == EALREADY) errno = ETIMEDOUT;
    return FailErrno("cannot connect");
  };
  const std::vector<Address> addresses = TRY(Address::ResolveAll(server));
  auto connected = connect_to(addresses.front());
  for (size_t i = 1; i < addresses.size() && !connected && !stop.stop_requested(); ++i)
    connected = connect_to(addresses[i]);
  if (!connected) return connected;
  std::unique_ptr<Channel> channel = std::move(*connected);
  channel->tag_ = tag;
  channel->SetPatience(patience);
  TRY(channel->Handshake(false));
  channel->dialled_ = true;
  dialled.With([&](auto& all) { all.insert(ClientRandomOf(channel->tls_.get())); });
  return channel;
}

Result<std::unique_ptr<Channel>> Channel::Accept(Fd socket, const KeyRing& keys,
                                                 const std::stop_token& stop) {
  std::unique_ptr<Channel> channel(new Channel(std::move(socket), keys, stop));
  TRY(channel->Handshake(true));
  return channel;
}

Result<> Channel::Handshake(bool as_server) {
  SSL* tls = tls_.get();
  const int result = Uninterrupted([&] { return as_server ? SSL_accept(tls) : SSL_connect(tls); });
  // A server with a certificate can finish a handshake without the key. Only a "reused" session proves it.
  if (result == 1 && SSL_session_reused(tls) == 1) return {};
  const bool refused =
      result == 1 || (SSL_get_error(tls, result) == SSL_ERROR_SSL &&
                      ERR_GET_REASON(ERR_peek_error()) != SSL_R_UNEXPECTED_EOF_WHILE_READING);
  if (!refused) return Broken(tls, result);
  ERR_clear_error();
  return Fail(Error{"it does not have this node's channel key",
                    "give both nodes key files from one `pgdiode enrol`, and check the port", kRefused});
}

Result<> Channel::CheckKey() const {
  if (keys_.Find(tag_)) return {};
  return Fail(fmt::format("channel key {} has been revoked", FormatKeyId(tag_)));
}

Result<> Channel::Write(uint8_t kind, ByteView content) {
  TRY(CheckKey());
  if (content.size() > kMaxMessage) return Fail("a message is too large to send");
  Bytes message;
  message.reserve(content.size() + 5);
  ByteWriter(message).U8(kind);
  ByteWriter(message).Sized(content);
  // OpenSSL writes each record by itself, and each would wake the other side.
  const bool several_records = message.size() > SSL3_RT_MAX_PLAIN_LENGTH;
  if (several_records) SetOption(socket_, IPPROTO_TCP, TCP_CORK, 1);
  const int result =
      Uninterrupted([&] { return SSL_write(tls_.get(), message.data(), static_cast<int>(message.size())); });
  if (result <= 0) return Broken(tls_.get(), result);
  if (several_records) SetOption(socket_, IPPROTO_TCP, TCP_CORK, 0);
  return {};
}

Result<> Channel::Send(ByteView message) { return Write(kValue, message); }

Result<> Channel::SendError(const Error& error) {
  Bytes content;
  ByteWriter(content).Text(error.message);
  ByteWriter(content).Text(error.hint);
  return Write(kError, content);
}

Result<> Channel::Read(MutableBytes out) {
  while (!out.empty()) {
    const int result =
        Uninterrupted([&] { return SSL_read(tls_.get(), out.data(), static_cast<int>(out.size())); });
    if (result <= 0) return Broken(tls_.get(), result);
    out = out.subspan(result);
  }
  return {};
}

Result<Bytes> Channel::Receive() {
  std::array<uint8_t, 5> header{};
  TRY(Read(header));
  const uint32_t size = ByteReader(ByteView(header).subspan(1)).U32();
  if (size > kMaxMessage) return Fail("it sent a message that is too large");
  Bytes content(size);
  TRY(Read(content));
  TRY(CheckKey());
  if (header[0] == kValue) return content;
  ByteReader in(content);
  return Fail(Error{in.Text(), in.Text()});
}

}  // namespace pgdiode
