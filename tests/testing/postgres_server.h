// Real PostgreSQL servers for tests.
//
// PostgreSQL refuses root, so a program that uses anything in this file becomes `nobody` before main() if it
// was started as root.
//
// If PGDIODE_INITDB_TEMPLATES names a directory, the output of initdb is kept there for later tests to copy.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/disk.h"
#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// The directory named by PGDIODE_PG_BIN, or else the newest /usr/lib/postgresql/*/bin.
Path PostgresBin();
// Runs a program from PostgresBin() and returns its output. Fails, with that output, unless it exits with 0.
Result<std::string> RunPostgresTool(const std::string& name, const std::vector<std::string>& arguments);

// A loopback TCP port on which nothing listens. The kernel gives it to no other socket while this process
// lives.
uint16_t FreePort();
// Polls `condition` until it holds. Returns false if it does not in time.
[[nodiscard]] bool Eventually(const std::function<bool()>& condition, Duration timeout = 60s);

// A fresh directory that is removed, with its contents, on destruction.
class ScratchDirectory {
 public:
  ScratchDirectory();
  ScratchDirectory(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const Path& path() const { return path_; }

 private:
  Path path_;
};

struct PostgresOptions {
  // Server settings, on top of defaults that make a small plant which is safe to mirror.
  std::map<std::string, std::string> settings;
  std::vector<std::string> initdb_arguments;  // Such as "--wal-segsize=1".
  // If set, it fills the data directory in place of initdb: from a base backup, say.
  std::function<Result<>(const Path& pgdata)> fill;
};

// A throw-away server on a free loopback port, running once constructed. It trusts every client, and has the
// superuser "postgres" and the role "pgdiode", with what the set-up guide grants. It does not outlive the
// thread that started it. Whatever goes wrong here throws, with the server's log, and so fails the test.
class PostgresServer {
 public:
  explicit PostgresServer(const PostgresOptions& options = {});
  PostgresServer(const PostgresServer&) = delete;
  ~PostgresServer();

  std::string Conninfo(const std::string& user = "postgres", const std::string& database = "postgres") const;
  // Runs `sql` as the superuser in a new session. Returns the first value of its last rows, if any.
  std::string Sql(const std::string& sql, const std::string& database = "postgres") const;
  // Changes a setting and waits for the reload. One that needs a restart takes effect at the next Start().
  void Set(const std::string& name, const std::string& value) const;

  void Start();  // Returns once the server answers queries.
  void Stop();   // A fast shutdown.
  void Crash();  // An immediate shutdown: no checkpoint, and WAL still in memory is lost.

  Path data_directory() const { return scratch_.path() / "data"; }
  // For the test's own files, such as tablespaces.
  const Path& scratch_directory() const { return scratch_.path(); }
  uint16_t port() const { return port_; }
  pid_t pid() const { return pid_; }
  std::string Log() const;

 private:
  void End(int signal);

  ScratchDirectory scratch_;
  Fd reservation_;  // Keeps others off the port while the server is down.
  uint16_t port_;
  pid_t pid_ = 0;
};

// Options for a hot standby that is copied from `primary` and streams from it.
PostgresOptions StandbyOf(const PostgresServer& primary);

}  // namespace pgdiode
