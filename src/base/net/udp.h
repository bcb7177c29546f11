// The two ends of the link. One socket only writes, and the other only reads.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/net/endpoint.h"

namespace pgdiode {

class UdpOutlet {
 public:
  // To a unicast, broadcast or multicast address.
  static Result<UdpOutlet> Open(const Endpoint& to);

  // Sends the datagrams in order. A failure loses some of them, and the outlet stays usable.
  Result<> Send(std::span<const ByteView> datagrams) const;
  // The same, but it never waits, and leaves in `datagrams` those for which the port has no room yet.
  Result<> Offer(std::span<const ByteView>& datagrams) const;
  // Until one of them has room.
  static void Wait(std::span<const UdpOutlet* const> outlets, Duration patience);

  // Fails if this machine has no route there, or its port has no carrier. It sends nothing.
  Result<> Probe() const;

  const std::string& name() const { return name_; }

 private:
  UdpOutlet(Fd socket, const Address& address, std::string name)
      : socket_(std::move(socket)), address_(address), name_(std::move(name)) {}
  bool SendTogether(std::span<const ByteView> datagrams) const;

  Fd socket_;
  Address address_;
  std::string name_;
};

class UdpInlet {
 public:
  // `arrived` is when the kernel got the datagram, however long it then waited for us.
  using Handler = std::function<void(ByteView datagram, Instant arrived)>;

  static constexpr size_t kWantedBuffer = 256 << 20;  // About 2 s at 800 Mbit/s.

  // Fails, with the cure, if a socket buffer of this size is too small for a fast link.
  static Result<> Suffices(size_t buffer_bytes);

  // Joins the group, if the address is a multicast one. Port 0 takes any free port. With `may_be_absent`, an
  // address that this machine lacks is listened on from when it appears.
  static Result<UdpInlet> Open(const Endpoint& listen, bool may_be_absent = false);

  // If nothing comes, it joins its group again on the port to which the group's route now leads.
  void Wait(std::chrono::milliseconds patience);
  // Hands over some of the waiting datagrams, one by one, and returns whether that was all of them.
  bool Read(const Handler& handle);

  uint16_t port() const { return Address::Of(socket_).port(); }
  size_t buffer_bytes() const;
  size_t queued_bytes() const;  // Of that buffer.
  // Drops for lack of buffer. The kernel counts datagrams that it had joined together as one, and adds those
  // with a wrong UDP checksum.
  uint64_t overflows() const;
  // The same, as of when the datagram being handed over arrived.
  uint32_t overflows_before() const { return overflows_before_; }

 private:
  explicit UdpInlet(Fd socket) : socket_(std::move(socket)) {}
  bool FollowGroup();

  Fd socket_;
  std::optional<Address> group_;
  std::set<uint32_t> joined_on_;  // Interfaces, by index.
  uint32_t overflows_before_ = 0;
  Bytes buffer_ = Bytes(65536);
};

}  // namespace pgdiode
