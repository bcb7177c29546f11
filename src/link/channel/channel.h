// The authenticated, encrypted channel between corporate-side nodes: TLS 1.3 with a pre-shared key, and no
// certificates. Each message is a value or an error.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <memory>
#include <stop_token>

#include "base/crypto/key_ring.h"
#include "base/net/endpoint.h"
#include "base/owned.h"

namespace pgdiode {

// For one thread at a time. Every wait ends at once on a stop request. After an error, make a new one.
class Channel {
 public:
  static constexpr Duration kPatience = 5s;

  // Tries each key in turn, since the two sides get a new one at different times. A channel ends when its key
  // leaves the ring. `patience` holds for each round trip.
  static Result<std::unique_ptr<Channel>> Connect(const Endpoint& server, const KeyRing& keys,
                                                  const std::stop_token& stop, Duration patience = kPatience);
  // The keys that the server refuses though it accepts a newer one. Every key file has all earlier keys, so
  // those have been revoked. With only one key, it asks nothing.
  static Result<std::vector<KeyId>> FindRevokedKeys(const Endpoint& server, const KeyRing& keys,
                                                    const std::stop_token& stop);
  static Result<std::unique_ptr<Channel>> Accept(Fd socket, const KeyRing& keys, const std::stop_token& stop);

  ~Channel();

  // On a server, once a request has come: whether this very process sent it. No address would show that.
  bool IsFromItself() const;

  Result<> Send(ByteView message);
  // The other side's Receive() fails with this error.
  Result<> SendError(const Error& error);
  Result<Bytes> Receive();

  // How long the other side may keep us waiting, to read or to write.
  void SetPatience(Duration patience);

  // False if its key is on the way out, so that either side may end it at any time.
  bool UnderPreferredKey() const { return keys_.tags().at(0) == tag_; }

 private:
  Channel(Fd socket, KeyRing keys, const std::stop_token& stop);

  static SSL_CTX* Context();
  static Result<std::unique_ptr<Channel>> Dial(const Endpoint& server, const KeyRing& keys, KeyId tag,
                                               const std::stop_token& stop, Duration patience);
  unsigned GiveKey(unsigned char* out, unsigned room) const;
  Result<> CheckKey() const;
  Result<> Handshake(bool as_server);
  Result<> Write(uint8_t kind, ByteView content);
  Result<> Read(MutableBytes out);

  Fd socket_;
  KeyRing keys_;
  KeyId tag_ = 0;  // Of the key in use.
  bool dialled_ = false;
  Owned<SSL, SSL_free> tls_;
  std::stop_callback<std::function<void()>> on_stop_;
};

}  // namespace pgdiode
