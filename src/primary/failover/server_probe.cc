#include "primary/failover/server_probe.h"

#include <netdb.h>

#include <array>

#include "base/spare_threads.h"
#include "base/thread.h"
#include "pgformat/record_scanner.h"
#include "primary/failover/confirmer.h"
#include "primary/plant_session.h"
#include "primary/replication.h"

namespace pgdiode {
namespace {

constexpr Duration kAskAgainAfter = 1s;
// A server that has written more than this is in use, whether or not it has committed.
constexpr uint64_t kMostIdleWalBytes = 16 << 20;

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
  auto found = TRY(OnSpareThread([server] { return LookUp(server); }));
  while (found.wait_for(100ms) != std::future_status::ready) {
    if (stop.stop_requested()) return Fail(Error{"stopped while looking up the primary", "", kStopped});
  }
  return found.get();
}

Result<Connection> OpenWalSender(const std::string& conninfo, const ServerAddress& address,
                                 const std::stop_token& stop) {
  ConnectOptions options{.keywords = address, .timeout = ConfirmingSession({}).timeout};
  options.keywords["target_session_attrs"] = "any";
  return OpenReplication(conninfo, options, stop);
}

Result<Connection> OpenSession(const std::string& conninfo, const ServerAddress& address,
                               const std::stop_token& stop) {
  ConnectOptions options = ConfirmingSession({address});
  options.keywords["target_session_attrs"] = "any";
  const Instant began = Now();
  Result<Connection> sql = OpenPlantSession(conninfo, options, Need::kEssential, stop);
  if (sql || sql.error().code != kLoginUnanswered || Now() - began >= options.timeout) return sql;
  // An earlier login still waits, but a proxy may have turned to another server since. A physical WAL sender
  // enters no database, so it waits for no database's lock, and it says which server is there now.
  Result<Connection> replication = OpenWalSender(conninfo, address, stop);
  if (!replication) return sql;
  const ServerIdentity identity = TRY(IdentifyServer(*replication));
  options.server_tag = fmt::format("{}/{}", identity.layout.system_id, identity.timeline);
  return Connection::Open(conninfo, options, stop);
}

Result<bool> IsDirect(Connection& sql) {
  ServerAddress asked = sql.server().address;
  const std::string& numeric = asked["hostaddr"];
  if (!numeric.empty() && !numeric.starts_with("127.") && numeric != "::1") return false;
  if (TRY(sql.QueryValue("SELECT has_function_privilege('inet_server_addr()', 'EXECUTE')"
                         " AND has_function_privilege('inet_server_port()', 'EXECUTE')")) != "t")
    return false;
  return TRY(sql.QueryValue("SELECT concat_ws(' ', inet_server_addr(), inet_server_port())")) ==
         (numeric.empty() ? "" : numeric + " " + asked["port"]);
}

Result<Sighting> Sight(const std::string& conninfo, const ServerAddress& address,
                       const std::stop_token& stop) {
  Connection sql = TRY(OpenSession(conninfo, address, stop));
  TRY(sql.LearnLife());
  const std::string flushed =
      TRY(sql.QueryValue("SELECT CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END"));
  if (flushed.empty()) return Sighting{sql.server()};
  const Lsn lsn = TRY(ParseLsn(flushed));
  return Sighting{sql.server(), true, lsn, IsDirect(sql).value_or(false)};
}

}  // namespace

Result<std::vector<ServerAddress>> ListAddresses(const std::string& conninfo, const std::stop_token& stop) {
  std::vector<ServerAddress> all;
  for (const ServerAddress& host : TRY(ListServers(conninfo)))
    std::ranges::copy(TRY(AddressesOf(host, stop)), std::back_inserter(all));
  return all;
}

bool LeadsTo(const ServerAddress& listed, const ServerLife& server) {
  return !server.address.empty() && std::ranges::all_of(listed, [&](const auto& keyword) {
    const auto own = server.address.find(keyword.first);
    return keyword.second.empty() || (own != server.address.end() && own->second == keyword.second);
  });
}

// libpq gives the system's words, and no number. A Unix-domain socket goes with its server.
bool ServerProbe::Refused() const {
  return !answer && std::ranges::any_of(std::array{ECONNREFUSED, ENOENT}, [&](int number) {
    return answer.error().message.find("failed: " + std::generic_category().message(number)) !=
           std::string::npos;
  });
}

std::vector<ServerProbe> ProbeServers(const std::string& conninfo,
                                      const std::vector<ServerAddress>& addresses,
                                      const std::function<bool(const Sighting&)>& suffices, Duration grace,
                                      const std::stop_token& stop) {
  if (addresses.size() == 1) return {{addresses[0], Sight(conninfo, addresses[0], stop)}};
  Guarded<std::map<size_t, Result<Sighting>>> answers;
  Signal answered;
  Threads threads;
  for (size_t i = 0; i < addresses.size(); ++i) {
    threads.Start("probe", [&, i](const std::stop_token& given_up) {
      Instant asked = Now();
      const Result<Sighting> answer = Sight(conninfo, addresses[i], given_up);
      answers.With([&](auto& all) { all.emplace(i, answer); });
      answered.Notify();
      while (!(answer && suffices(*answer)) && Sleep(asked + kAskAgainAfter - Now(), given_up)) {
        asked = Now();
        const Result<Sighting> later = Sight(conninfo, addresses[i], given_up);
        if (!later || !suffices(*later)) continue;
        answers.With([&](auto& all) { all.at(i) = later; });
        return answered.Notify();
      }
    });
  }
  std::map<size_t, Result<Sighting>> known;
  for (Instant deadline = Instant::max();;) {
    const uint64_t seen = answered.count();
    known = answers.Get();
    if (known.size() == addresses.size() || Now() >= deadline || stop.stop_requested()) break;
    if (std::ranges::any_of(known, [&](const auto& each) { return each.second && suffices(*each.second); }))
      deadline = std::min(deadline, Now() + grace);
    answered.Wait(seen, std::min(deadline, Now() + 1h), stop);
  }
  std::vector<ServerProbe> probes;
  for (size_t i = 0; i < addresses.size(); ++i) {
    known.try_emplace(i, Fail("a server is slow to answer"));
    probes.push_back({addresses[i], known.at(i)});
  }
  return probes;
}

Result<ServerHistory> ReadHistory(const std::string& conninfo, const ServerAddress& address,
                                  const std::stop_token& stop) {
  Connection replication = TRY(OpenWalSender(conninfo, address, stop));
  const ServerIdentity identity = TRY(IdentifyServer(replication));
  const std::string file = TRY(ReadHistoryFile(replication, identity.timeline));
  return ServerHistory{identity.layout.system_id, TRY(ParseTimelineHistory(identity.timeline, file))};
}

// Recovery from a crash ends with a shutdown checkpoint too.
Result<bool> StoppedAt(const std::string& conninfo, const ServerAddress& address, Lsn lsn,
                       const std::stop_token& stop) {
  Connection replication = TRY(OpenWalSender(conninfo, address, stop));
  const auto [layout, timeline, flushed] = TRY(IdentifyServer(replication));
  if (flushed < lsn || flushed - lsn > kMostIdleWalBytes) return false;
  RecordScanner scanner(layout, layout.SegmentStart(lsn - 1));
  TRY(replication.Send(
      fmt::format("START_REPLICATION PHYSICAL {} TIMELINE {}", FormatLsn(scanner.position()), timeline)));
  if (TRY(replication.NextReply()).kind != Connection::Reply::Kind::kCopyBoth) return false;
  bool stopped = false;
  bool committed = false;
  for (const Instant deadline = Now() + 30s; scanner.position() < flushed && !committed;) {
    const Connection::CopyMessage message = TRY(replication.ReadCopy(deadline));
    if (message.kind != Connection::CopyMessage::Kind::kData) return false;
    constexpr size_t kHeaderBytes = 25;  // The type, two positions and a time.
    if (message.bytes.size() < kHeaderBytes || message.bytes[0] != 'w') continue;
    TRY(scanner.Feed(message.bytes.subspan(kHeaderBytes), [&](const WalRecord& record) {
      const RecordHeader header{.info = record.info, .rmid = record.rmid};
      stopped |= record.end >= lsn && header.ShutsDown();
      committed |= record.end > lsn && header.Commits();
    }));
  }
  return stopped && !committed;
}

bool MayCommit(const std::string& conninfo, const ServerLife& server, const std::stop_token& stop) {
  Result<Connection> sql = OpenPlantSession(conninfo, ConfirmingSession(server), Need::kEssential, stop);
  if (!sql) return true;
  const Result<> proven = ProveInService(*sql);
  return proven || proven.error().code != kUnconfirmed;
}

}  // namespace pgdiode
