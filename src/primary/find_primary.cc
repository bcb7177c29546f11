#include "primary/find_primary.h"

#include <netdb.h>

#include <array>

#include "base/thread.h"
#include "primary/confirmer.h"
#include "primary/plant_session.h"

namespace pgdiode {
namespace {

struct Candidate {
  ServerLife server;
  Timeline timeline = 0;
  bool fit = false;
};

// One for each address of the host's name. If it has none, the host stays as it is, and libpq says why.
std::vector<ServerAddress> LookUp(ServerAddress server) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(server["host"].c_str(), nullptr, &hints, &found) != 0) return {server};
  std::vector<ServerAddress> addresses;
  for (const addrinfo* each = found; each; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    server["hostaddr"] = text.data();
    if (std::ranges::find(addresses, server) == addresses.end()) addresses.push_back(server);
  }
  freeaddrinfo(found);
  return addresses;
}

Result<std::vector<ServerAddress>> AddressesOf(const ServerAddress& server, const std::stop_token& stop) {
  if (server.empty() || !server.at("hostaddr").empty() || server.at("host").empty() ||
      server.at("host").find_first_of("/@") == 0)
    return std::vector<ServerAddress>{server};
  auto found = TRY(Detached([server] { return LookUp(server); }));
  while (found.wait_for(100ms) != std::future_status::ready) {
    if (stop.stop_requested()) return Fail(Error{"stopped while looking up the primary", "", kStopped});
  }
  return found.get();
}

std::vector<ServerAddress> LastUsedFirst(std::vector<ServerAddress> addresses, const ServerLife& last) {
  std::stable_partition(addresses.begin(), addresses.end(), [&](const ServerAddress& address) {
    return !last.address.empty() && std::ranges::all_of(address, [&](const auto& keyword) {
      return keyword.second.empty() || keyword.second == last.address.at(keyword.first);
    });
  });
  return addresses;
}

Result<Candidate> Examine(const std::string& conninfo, const ServerAddress& address, bool alone,
                          Timeline shipped, const std::stop_token& stop) {
  Connection sql = TRY(OpenPlantSession(conninfo, ConfirmingSession({address}), Need::kEssential, stop));
  TRY(sql.LearnLife());
  if (alone) return Candidate{sql.server(), 0, true};
  const auto timeline = static_cast<Timeline>(TRY(ParseInteger(
      TRY(sql.QueryValue("SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8")))));
  return Candidate{sql.server(), timeline, timeline >= shipped && ProveInService(sql)};
}

}  // namespace

Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop, Timeline shipped,
                               const ServerLife& last) {
  const std::vector<ServerAddress> hosts = LastUsedFirst(TRY(ListServers(conninfo)), last);
  std::optional<Candidate> newest;
  Error errors;
  for (const ServerAddress& host : hosts) {
    const std::vector<ServerAddress> addresses = LastUsedFirst(TRY(AddressesOf(host, stop)), last);
    const bool alone = hosts.size() == 1 && addresses.size() == 1;
    for (const ServerAddress& address : addresses) {
      const Result<Candidate> found = Examine(conninfo, address, alone, shipped, stop);
      if (found && found->fit) return found->server;
      if (found && (!newest || found->timeline > newest->timeline)) newest = *found;
      if (found) continue;
      if (found.error().code == kStopped) return Fail(found.error());
      errors = {errors.message + (errors.message.empty() ? "" : "; ") + found.error().message,
                found.error().hint};
    }
  }
  if (newest) return newest->server;
  return Fail(errors);
}

}  // namespace pgdiode
