#include "postgres/client/plant_session.h"

namespace pgdiode {

Result<Connection> OpenPlantSession(const std::string& conninfo, ConnectOptions options, Need need,
                                    const std::stop_token& stop) {
  // libpq gives no SQLSTATE for a refusal, and the words may be in any language.
  Result<Connection> ordinary = Connection::Open(conninfo, options, stop);
  if (ordinary) return ordinary;
  options.keywords["replication"] = "database";
  Result<Connection> walsender = Connection::Open(conninfo, options, stop);
  if (!walsender) return ordinary;
  if (need == Need::kOptional &&
      TRY(walsender->QueryValue(
          "SELECT count(*) < current_setting('max_wal_senders')::int FROM pg_stat_replication")) != "t") {
    return ordinary;
  }
  return walsender;
}

}  // namespace pgdiode
