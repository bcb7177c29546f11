// SQL that does the plant no harm, and goes on when its ordinary connections are all taken.
#pragma once

#include <set>

#include "primary/connection.h"

namespace pgdiode {

// Whether the stream of WAL could do without the session.
enum class Need { kEssential, kOptional };

// Opens an ordinary session, or failing that runs SQL in a walsender, which counts against max_wal_senders
// and not max_connections. An optional one never keeps the last walsender. The error is the ordinary one's.
Result<Connection> OpenPlantSession(const std::string& conninfo, ConnectOptions options, Need need,
                                    const std::stop_token& stop);

// A new database is left alone for this long. Many are dropped at once.
inline constexpr Duration kLeaveNewDatabase = 4s;
// The databases at which a login would wait, as it does while one is copied, moved or dropped.
Result<std::set<int64_t>> LockedDatabases(Connection& sql);

// Whether DROP DATABASE, ALTER DATABASE or DROP TABLESPACE may be waiting for every server process to look at
// its signals.
Result<bool> CommandMayWait(Connection& sql);
// Options for a brief session in another database of the server that `peer` is connected to.
ConnectOptions VisitBeside(const Connection& peer, const std::string& database);

// As Connection::Query(), for rows that may not fit in a socket's buffer. A server process that waits to
// write heeds no timeout, and holds up commands and shutdowns. So these are fetched in pieces, with no
// snapshot held.
Result<Rows> QueryInPieces(Connection& sql, const std::string& query, size_t columns);

}  // namespace pgdiode
