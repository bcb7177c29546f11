#include "base/net/udp.h"

#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cstring>

namespace pgdiode {
namespace {

constexpr int kBatchesPerRead = 64;
constexpr size_t kMaxBatchPackets = 64;  // The kernel's limits on one segmented send.
constexpr size_t kMaxBatchBytes = 65507;

uint32_t MemoryInfo(const Fd& socket, int field) {
  std::array<uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  CHECK(getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, info.data(), &size) == 0);
  return info.at(field);
}

// The kernel stamps datagrams by the wall clock.
Instant ToInstant(const timespec& stamp) {
  const WallTime arrived(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
  for (;;) {
    const Instant now = Now();
    const Duration age = WallNow() - arrived;
    // A pause between those two readings would make the packet seem older.
    if (age < 10ms || Now() - now < 1ms) return now - std::max<Duration>(age, 0s);
  }
}

// How many leading datagrams can go in one segmented send: all of one size, but for a shorter last one.
size_t BatchLength(std::span<const ByteView> datagrams) {
  const size_t size = datagrams[0].size();
  if (size == 0) return 1;
  const size_t limit = std::min({datagrams.size(), kMaxBatchPackets, kMaxBatchBytes / size});
  size_t length = 1;
  while (length < limit && datagrams[length].size() == size) ++length;
  if (length < limit && !datagrams[length].empty() && datagrams[length].size() < size) ++length;
  return length;
}

bool IsMulticast(const Address& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_MULTICAST(&reinterpret_cast<const sockaddr_in6*>(address.get())->sin6_addr);
  }
  return IN_MULTICAST(ntohl(reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr));
}

// The index of the interface by which packets leave for `address`. Zero if the kernel does not say.
int InterfaceFor(const Address& address) {
  const bool six = address.storage.ss_family == AF_INET6;
  const auto* in4 = reinterpret_cast<const sockaddr_in*>(address.get());
  const auto* in6 = reinterpret_cast<const sockaddr_in6*>(address.get());
  if (six && in6->sin6_scope_id != 0) return static_cast<int>(in6->sin6_scope_id);
  struct {
    nlmsghdr header;
    rtmsg route;
    rtattr first;
    std::array<uint8_t, 1024> rest;
  } message{};
  const size_t size = six ? sizeof in6->sin6_addr : sizeof in4->sin_addr;
  std::memcpy(message.rest.data(), six ? static_cast<const void*>(&in6->sin6_addr) : &in4->sin_addr, size);
  message.first = {.rta_len = static_cast<uint16_t>(RTA_LENGTH(size)), .rta_type = RTA_DST};
  message.route = {.rtm_family = static_cast<uint8_t>(address.storage.ss_family),
                   .rtm_dst_len = static_cast<uint8_t>(8 * size)};
  message.header = {.nlmsg_len = static_cast<uint32_t>(NLMSG_LENGTH(sizeof(rtmsg) + RTA_LENGTH(size))),
                    .nlmsg_type = RTM_GETROUTE,
                    .nlmsg_flags = NLM_F_REQUEST};
  const Fd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (send(kernel.get(), &message, message.header.nlmsg_len, 0) < 0) return 0;
  ssize_t left =
      recv(kernel.get(), &message, sizeof message, MSG_DONTWAIT) - ssize_t{NLMSG_LENGTH(sizeof(rtmsg))};
  if (message.header.nlmsg_type != RTM_NEWROUTE) return 0;
  for (rtattr* field = &message.first; RTA_OK(field, left); field = RTA_NEXT(field, left)) {
    if (field->rta_type == RTA_OIF) return *static_cast<const int*>(RTA_DATA(field));
  }
  return 0;
}

}  // namespace

// The socket stays unconnected, so not even an ICMP error from the far side reaches it.
Result<UdpOutlet> UdpOutlet::Open(const Endpoint& to) {
  const Address address = TRY(Address::Resolve(to));
  Fd fd = TRY(address.OpenSocket(SOCK_DGRAM));
  SetOption(fd, SOL_SOCKET, SO_BROADCAST, 1);
  SetOption(fd, SOL_SOCKET, SO_RCVBUF, 0);
  return UdpOutlet(std::move(fd), address, to.Text());
}

Result<> UdpOutlet::Send(std::span<const ByteView> datagrams) const {
  Result<> outcome = Offer(datagrams);
  while (!datagrams.empty()) {
    Wait(std::array{this}, 1s);
    if (auto sent = Offer(datagrams); outcome) outcome = std::move(sent);
  }
  return outcome;
}

Result<> UdpOutlet::Offer(std::span<const ByteView>& datagrams) const {
  Result<> outcome;
  while (!datagrams.empty()) {
    const auto batch = datagrams.first(BatchLength(datagrams));
    if (batch.size() > 1 && SendTogether(batch)) {
      datagrams = datagrams.subspan(batch.size());
      continue;
    }
    // Not every route can segment.
    for (const ByteView& datagram : batch) {
      if (!SendTogether({&datagram, 1})) {
        if (errno == EAGAIN) return outcome;
        if (outcome) outcome = FailErrno("cannot send to " + name_, "check the link and its route");
      }
      datagrams = datagrams.subspan(1);
    }
  }
  return outcome;
}

// Packets for a port with no carrier are dropped with no error.
Result<> UdpOutlet::Probe() const {
  const Fd fd = TRY(address_.OpenSocket(SOCK_DGRAM));
  SetOption(fd, SOL_SOCKET, SO_BROADCAST, 1);
  if (connect(fd.get(), address_.get(), address_.size) != 0)
    return FailErrno("cannot send to " + name_, "check the link and its route");
  ifreq port{};
  port.ifr_ifindex = InterfaceFor(address_);
  if (ioctl(fd.get(), SIOCGIFNAME, &port) != 0 || ioctl(fd.get(), SIOCGIFFLAGS, &port) != 0 ||
      (port.ifr_flags & IFF_RUNNING) != 0)
    return {};
  return Fail(fmt::format("cannot send to {}: {} has no carrier", name_, port.ifr_name), "check its cable");
}

void UdpOutlet::Wait(std::span<const UdpOutlet* const> outlets, Duration patience) {
  std::vector<pollfd> watched;
  for (const UdpOutlet* outlet : outlets) watched.push_back({.fd = outlet->socket_.get(), .events = POLLOUT});
  const timespec timeout{patience / 1s, patience % 1s / 1ns};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
}

bool UdpOutlet::SendTogether(std::span<const ByteView> datagrams) const {
  std::array<iovec, kMaxBatchPackets> parts{};
  for (size_t i = 0; i < datagrams.size(); ++i) {
    parts[i] = {const_cast<uint8_t*>(datagrams[i].data()), datagrams[i].size()};
  }
  msghdr message{.msg_name = const_cast<sockaddr*>(address_.get()),
                 .msg_namelen = address_.size,
                 .msg_iov = parts.data(),
                 .msg_iovlen = datagrams.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control{};
  if (datagrams.size() > 1) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* item = CMSG_FIRSTHDR(&message);
    item->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    item->cmsg_level = SOL_UDP;
    item->cmsg_type = UDP_SEGMENT;
    const auto size = static_cast<uint16_t>(datagrams[0].size());
    std::memcpy(CMSG_DATA(item), &size, sizeof size);
  }
  return sendmsg(socket_.get(), &message, MSG_DONTWAIT) >= 0;
}

Result<> UdpInlet::Suffices(size_t buffer_bytes) {
  constexpr size_t kLeast = 8 << 20;  // About 50 ms at 800 Mbit/s, with the kernel's overhead.
  if (buffer_bytes >= kLeast) return {};
  return Fail(fmt::format("the kernel allows a socket buffer of {} bytes, and a fast link needs {}",
                          buffer_bytes, kLeast),
              fmt::format("sysctl net.core.rmem_max={}", kWantedBuffer / 2));
}

Result<UdpInlet> UdpInlet::Open(const Endpoint& listen, bool may_be_absent) {
  const Address address = TRY(Address::Resolve(listen));
  Fd fd = TRY(address.OpenSocket(SOCK_DGRAM));
  constexpr int kAsked = kWantedBuffer / 2;  // The kernel doubles it.
  if (!SetOption(fd, SOL_SOCKET, SO_RCVBUFFORCE, kAsked)) SetOption(fd, SOL_SOCKET, SO_RCVBUF, kAsked);
  SetOption(fd, SOL_UDP, UDP_GRO, 1);  // Without it datagrams come singly, which is only slower.
  if (!SetOption(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1)) return FailErrno("cannot turn on packet timestamps");
  SetOption(fd, SOL_SOCKET, SO_RXQ_OVFL, 1);
  if (IsMulticast(address)) SetOption(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (may_be_absent) SetOption(fd, IPPROTO_IP, IP_FREEBIND, 1);  // It holds for IPv6 too.
  TRY(Bind(fd, address, listen));
  UdpInlet inlet(std::move(fd));
  if (IsMulticast(address)) inlet.group_ = address;
  if (inlet.group_ && !inlet.FollowGroup() && !may_be_absent) {
    return FailErrno("cannot join multicast group " + listen.host,
                     "add a route for the group to the fibre's interface");
  }
  return inlet;
}

// A membership belongs to one interface, and does not follow the route to another. Earlier ones are kept
// while their interfaces exist, since a port that goes down and up loses its route.
bool UdpInlet::FollowGroup() {
  const auto routed = static_cast<uint32_t>(InterfaceFor(*group_));
  if (joined_on_.contains(routed)) return true;
  const auto change = [&](int option, uint32_t port) {
    const int level = group_->storage.ss_family == AF_INET6 ? IPPROTO_IPV6 : IPPROTO_IP;
    return SetOption(socket_, level, option, group_req{port, group_->storage});
  };
  std::erase_if(joined_on_, [&](uint32_t port) {
    std::array<char, IF_NAMESIZE> name{};
    return if_indextoname(port, name.data()) == nullptr && errno == ENXIO && change(MCAST_LEAVE_GROUP, port);
  });
  if (!change(MCAST_JOIN_GROUP, routed)) return false;
  joined_on_.insert(routed);
  return true;
}

void UdpInlet::Wait(std::chrono::milliseconds patience) {
  pollfd watched{.fd = socket_.get(), .events = POLLIN};
  if (poll(&watched, 1, static_cast<int>(patience.count())) == 0 && group_) FollowGroup();
}

bool UdpInlet::Read(const Handler& handle) {
  for (int batch = 0; batch < kBatchesPerRead; ++batch) {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int))> control{};
    iovec space{buffer_.data(), buffer_.size()};
    msghdr message{
        .msg_iov = &space, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t received = recvmsg(socket_.get(), &message, MSG_DONTWAIT);
    if (received < 0) return true;

    int datagram_bytes = static_cast<int>(received);
    timespec stamp{};
    for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
      if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
        std::memcpy(&datagram_bytes, CMSG_DATA(item), sizeof datagram_bytes);
      } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS) {
        std::memcpy(&stamp, CMSG_DATA(item), sizeof stamp);
      } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SO_RXQ_OVFL) {
        std::memcpy(&overflows_before_, CMSG_DATA(item), sizeof overflows_before_);
      }
    }
    const Instant arrived = ToInstant(stamp);
    ByteReader rest(ByteView(buffer_).first(received));
    do {
      handle(rest.Raw(std::min<size_t>(datagram_bytes, rest.rest().size())), arrived);
    } while (!rest.rest().empty());
  }
  return false;
}

size_t UdpInlet::buffer_bytes() const { return MemoryInfo(socket_, SK_MEMINFO_RCVBUF); }
size_t UdpInlet::queued_bytes() const { return MemoryInfo(socket_, SK_MEMINFO_RMEM_ALLOC); }
uint64_t UdpInlet::overflows() const { return MemoryInfo(socket_, SK_MEMINFO_DROPS); }

}  // namespace pgdiode
