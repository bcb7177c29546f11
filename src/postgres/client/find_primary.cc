#include "postgres/client/find_primary.h"

#include "postgres/client/confirmer.h"
#include "postgres/client/plant_session.h"

namespace pgdiode {
namespace {

struct Candidate {
  ServerLife server;
  Timeline timeline = 0;
  bool fit = false;
};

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
  std::vector<ServerAddress> addresses = TRY(ListServers(conninfo));
  std::stable_partition(addresses.begin(), addresses.end(), [&](const ServerAddress& address) {
    return !last.address.empty() && std::ranges::all_of(address, [&](const auto& keyword) {
      return keyword.second.empty() || keyword.second == last.address.at(keyword.first);
    });
  });
  std::optional<Candidate> newest;
  Error errors;
  for (const ServerAddress& address : addresses) {
    const Result<Candidate> found = Examine(conninfo, address, addresses.size() == 1, shipped, stop);
    if (found && found->fit) return found->server;
    if (found && (!newest || found->timeline > newest->timeline)) newest = *found;
    if (found) continue;
    if (found.error().code == kStopped) return Fail(found.error());
    errors = {errors.message + (errors.message.empty() ? "" : "; ") + found.error().message,
              found.error().hint};
  }
  if (newest) return newest->server;
  return Fail(errors);
}

}  // namespace pgdiode
