#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// A host and port as an operator writes them: "10.0.0.2:6181", "[fd00::2]:6181" or "receiver-1:6181".
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  static Result<Endpoint> Parse(std::string_view text);
  std::string Text() const;
  // These two ask no name server.
  bool HasName() const;
  bool IsLoopback() const;
};

struct Address {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  // At least one. Whoever connects must try each, since a server may listen on only one of them.
  static Result<std::vector<Address>> ResolveAll(const Endpoint& endpoint);
  // The first of those.
  static Result<Address> Resolve(const Endpoint& endpoint);
  static Address Of(const Fd& socket);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  uint16_t port() const;
  bool operator==(const Address& other) const;
  // `type` is SOCK_STREAM or SOCK_DGRAM.
  Result<Fd> OpenSocket(int type) const;
};

template <typename T>
bool SetOption(const Fd& socket, int level, int name, const T& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

Result<> Bind(const Fd& socket, const Address& address, const Endpoint& endpoint);
// A TCP socket that does not block.
Result<Fd> Listen(const Endpoint& endpoint);

}  // namespace pgdiode
