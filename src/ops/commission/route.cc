#include "ops/commission/route.h"

#include <netdb.h>
#include <netinet/in.h>

#include <nlohmann/json.hpp>

#include "standby/process/process.h"

namespace pgdiode {
namespace {

using Json = nlohmann::json;

constexpr const char* kIp = "/sbin/ip";

// The first entry that `ip` lists, or an empty one.
Result<Json> AskIp(std::vector<std::string> words) {
  if (!RealDisk().Exists(kIp)) return Fail(fmt::format("{} is missing", kIp), "install iproute2");
  words.insert(words.begin(), {kIp, "-json"});
  const Json list = Json::parse(TRY(RunProgram(words)), nullptr, false);
  return list.is_array() && !list.empty() && list[0].is_object() ? list[0] : Json::object();
}

bool Lists(const Json& entry, const char* key, const char* word) {
  const Json words = entry.value(key, Json::array());
  return std::find(words.begin(), words.end(), word) != words.end();
}

}  // namespace

Result<uint32_t> LargestPayload(const Endpoint& to) {
  const Address address = TRY(Address::Resolve(to));
  const Fd fd = TRY(address.OpenSocket(SOCK_DGRAM));
  SetOption(fd, SOL_SOCKET, SO_BROADCAST, 1);
  const bool six = address.storage.ss_family == AF_INET6;
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (connect(fd.get(), address.get(), address.size) != 0 ||
      getsockopt(fd.get(), six ? IPPROTO_IPV6 : IPPROTO_IP, six ? IPV6_MTU : IP_MTU, &mtu, &size) != 0) {
    return FailErrno(
        "no route to " + to.host,
        fmt::format("bring the fibre's port up with an address, or run `ip route add {} dev PORT`", to.host));
  }
  return mtu - (six ? 48 : 28);
}

Result<Route> FindRoute(const Endpoint& to) {
  const Address address = TRY(Address::Resolve(to));
  std::array<char, NI_MAXHOST> digits{};
  CHECK(getnameinfo(address.get(), address.size, digits.data(), digits.size(), nullptr, 0, NI_NUMERICHOST) ==
        0);
  const std::string scoped = digits.data();  // Such as "fe80::2%eth1".
  const std::string host = scoped.substr(0, scoped.find('%'));
  std::vector<std::string> query = {"route", "get", host};
  if (host != scoped) query.insert(query.end(), {"oif", scoped.substr(host.size() + 1)});
  const Json found = TRY(AskIp(query));
  query.emplace_back("fibmatch");
  const std::string type = found.value("type", "");
  Route route{.kind = type == "local"       ? Route::Kind::kLocal
                      : type == "broadcast" ? Route::Kind::kBroadcast
                      : type == "multicast" ? Route::Kind::kMulticast
                                            : Route::Kind::kUnicast,
              .device = found.value("dev", ""),
              .next_hop = found.value("gateway", host),
              .by_default = AskIp(query).value_or(Json::object()).value("dst", "") == "default"};
  const Json link = TRY(AskIp({"link", "show", "dev", route.device}));
  route.carrier = Lists(link, "flags", "LOWER_UP");
  if (route.kind != Route::Kind::kUnicast || link.value("link_type", "") != "ether") return route;
  const Json entry = TRY(AskIp({"neighbour", "show", "to", route.next_hop, "dev", route.device}));
  route.neighbour = Lists(entry, "state", "PERMANENT") ? Route::Neighbour::kStatic
                    : entry.contains("lladdr")         ? Route::Neighbour::kLearnt
                                                       : Route::Neighbour::kMissing;
  return route;
}

}  // namespace pgdiode
