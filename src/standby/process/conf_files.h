// The files by which pgdiode configures and reaches a PostgreSQL server that it runs.
#pragma once

#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// A string in postgresql.conf.
std::string QuoteForConf(std::string_view text);
// A name or an option in pg_hba.conf, which cannot hold a line end.
std::string QuoteForHba(const std::string& text);

// The setting pgdiode.reader_memory. If `configured` is 0, it is an eighth of the machine's, and at least
// 512.
uint64_t ReaderMemoryMb(uint64_t configured);

// Replaces a file in one step, with mode 0600. Nothing is synced: every start writes these files again.
Result<> PutFile(const Path& path, std::string_view text);

// libpq's `host` for a socket in `directory`, which must stay `opened`.
Path SocketHost(const Path& directory, const Fd& opened);
std::string SocketConninfo(const Path& host, uint16_t port, const std::string& user,
                           const std::string& database);

// Whether postmaster.pid says that the server accepts connections.
bool IsServerReady(const Path& pgdata);

}  // namespace pgdiode
