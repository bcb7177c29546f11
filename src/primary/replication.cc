#include "primary/replication.h"

#include <charconv>

namespace pgdiode {

Result<Connection> OpenReplication(const std::string& conninfo, ConnectOptions options,
                                   const std::stop_token& stop) {
  options.keywords["replication"] = "true";
  // A caller that is slow between commands must not lose the connection to the plant's own idle limit.
  options.settings["idle_session_timeout"] = "0";
  Result<Connection> connection = Connection::Open(conninfo, options, stop);
  if (!connection && connection.error().code.empty() && connection.error().hint.empty()) {
    connection.error().hint =
        "pg_hba.conf needs a line for this role and the database \"replication\", and max_wal_senders must "
        "leave room for three more connections";
  }
  return connection;
}

Result<> EndStream(Connection& replication, Duration patience) {
  using Kind = Connection::CopyMessage::Kind;
  TRY(replication.EndCopy());
  while (true) {
    const Kind kind = TRY(replication.ReadCopy(Now() + patience)).kind;
    if (kind == Kind::kEnd) break;
    if (kind == Kind::kNone) return replication.Abandon({"the primary has gone silent"});
  }
  // The server may have failed on WAL beyond what was read. If the connection is lost, the next command says
  // so.
  std::ignore = replication.Finish();
  return {};
}

Result<ServerIdentity> IdentifyServer(Connection& replication) {
  ServerIdentity identity;
  WalLayout& layout = identity.layout;
  const Row system = TRY(OnlyRow(TRY(replication.Query("IDENTIFY_SYSTEM")), 3));
  // It is unsigned, and from 2038 on will have its top bit set.
  const std::string_view id = system[0];
  if (std::from_chars(id.begin(), id.end(), layout.system_id).ec != std::errc()) {
    return Fail(fmt::format("PostgreSQL gave \"{}\" as its system identifier", id));
  }
  identity.timeline = TRY(ParseInteger(system[1]));
  identity.flushed = TRY(ParseLsn(system[2]));
  layout.page_bytes = TRY(ParseInteger(TRY(replication.QueryValue("SHOW wal_block_size"))));

  // From "1MB" to "1GB".
  const std::string size = TRY(replication.QueryValue("SHOW wal_segment_size"));
  if (size == "1GB") {
    layout.segment_bytes = 1 << 30;
  } else {
    layout.segment_bytes = static_cast<uint32_t>(TRY(ParseInteger(size.substr(0, size.find("MB"))))) << 20;
  }
  if (layout.segment_bytes == 0) return Fail(fmt::format("PostgreSQL gave \"{}\" as its segment size", size));
  return identity;
}

Result<std::string> ReadHistoryFile(Connection& replication, Timeline timeline) {
  if (timeline == 1) return "";
  return TRY(OnlyRow(TRY(replication.Query(fmt::format("TIMELINE_HISTORY {}", timeline))), 2))[1];
}

}  // namespace pgdiode
