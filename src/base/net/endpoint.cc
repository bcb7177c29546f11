#include "base/net/endpoint.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>

#include <charconv>
#include <cstring>

#include "base/owned.h"

namespace pgdiode {

Result<Endpoint> Endpoint::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint16_t port = 0;
  if (colon != std::string_view::npos) {
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error != std::errc() || end != text.end()) port = 0;
  }
  if (port == 0 || host.empty() ||
      host.find_first_of(bracketed ? " []/" : " []/:") != std::string_view::npos) {
    return Fail(fmt::format("\"{}\" is not a host and a port from 1 to 65535", text),
                "write it like 10.0.0.2:6181 or [fd00::2]:6181");
  }
  return Endpoint{std::string(host), port};
}

std::string Endpoint::Text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool Endpoint::HasName() const {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) != 1 && inet_pton(AF_INET6, host.c_str(), &parsed) != 1;
}

bool Endpoint::IsLoopback() const {
  if (in6_addr parsed{}; inet_pton(AF_INET6, host.c_str(), &parsed) == 1)
    return IN6_IS_ADDR_LOOPBACK(&parsed);
  return HasName() ? strcasecmp(host.c_str(), "localhost") == 0 : host.starts_with("127.");
}

Result<std::vector<Address>> Address::ResolveAll(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error =
          getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found)) {
    return Fail(fmt::format("cannot find the address of \"{}\": {}", endpoint.host, gai_strerror(error)),
                "check the name, or give the address itself");
  }
  const Owned<addrinfo, freeaddrinfo> owned(found);
  std::vector<Address> addresses;
  for (; found != nullptr; found = found->ai_next) {
    addresses.push_back({.size = found->ai_addrlen});
    std::memcpy(&addresses.back().storage, found->ai_addr, found->ai_addrlen);
  }
  return addresses;
}

Result<Address> Address::Resolve(const Endpoint& endpoint) { return TRY(ResolveAll(endpoint)).front(); }

bool Address::operator==(const Address& other) const {
  return size == other.size && std::memcmp(get(), other.get(), size) == 0;
}

Address Address::Of(const Fd& socket) {
  Address address;
  CHECK(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size) == 0);
  return address;
}

// Both families keep the port in the same place.
uint16_t Address::port() const { return ntohs(reinterpret_cast<const sockaddr_in*>(&storage)->sin_port); }

Result<Fd> Address::OpenSocket(int type) const {
  Fd fd(socket(storage.ss_family, type | SOCK_CLOEXEC, 0));
  if (!fd) return FailErrno("cannot make a socket");
  return fd;
}

Result<> Bind(const Fd& socket, const Address& address, const Endpoint& endpoint) {
  if (bind(socket.get(), address.get(), address.size) == 0) return {};
  return FailErrno("cannot listen on " + endpoint.Text(),
                   "use an address of this machine, and a port that nothing else uses");
}

Result<Fd> Listen(const Endpoint& endpoint) {
  const Address address = TRY(Address::Resolve(endpoint));
  Fd socket = TRY(address.OpenSocket(SOCK_STREAM | SOCK_NONBLOCK));
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  TRY(Bind(socket, address, endpoint));
  if (listen(socket.get(), SOMAXCONN) != 0) return FailErrno("cannot listen on " + endpoint.Text());
  return socket;
}

}  // namespace pgdiode
