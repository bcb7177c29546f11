#include "tests/testing/postgres_server.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <grp.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "primary/connection.h"

namespace pgdiode {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): the environment changes only here, before there are threads.
[[gnu::constructor]] void LeaveRoot() {
  constexpr uid_t kNobody = 65534;
  if (geteuid() != 0) return;
  CHECK(setgroups(0, nullptr) == 0 && setgid(kNobody) == 0 && setuid(kNobody) == 0);
  prctl(PR_SET_DUMPABLE, 1);  // The sanitizers and gdb need it, and setuid() cleared it.
  setenv("HOME", "/nonexistent", 1);
}

const char* ChosenBin() { return std::getenv("PGDIODE_PG_BIN"); }
const char* TemplateDirectory() { return std::getenv("PGDIODE_INITDB_TEMPLATES"); }
// NOLINTEND(concurrency-mt-unsafe)

template <typename T>
T Must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().Text());
  return internal::Take(result);
}

// Binds a free port without listening. Only a server that asks for this very port can share it.
Fd ReservePort() {
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  CHECK(bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  CHECK(setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0);
  return fd;
}

uint16_t PortOf(const Fd& fd) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  CHECK(getsockname(fd.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0);
  return ntohs(address.sin_port);
}

// Starts one of PostgreSQL's programs, appending its output to `log`.
pid_t Spawn(const std::string& name, std::vector<std::string> arguments, const Path& log) {
  arguments.insert(arguments.begin(), PostgresBin() / name);
  std::vector<char*> argv(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), argv.begin(), [](auto& text) { return text.data(); });
  const Fd output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGQUIT);
    dup2(output.get(), STDOUT_FILENO);
    dup2(output.get(), STDERR_FILENO);
    if (chdir("/") == 0) execv(argv[0], argv.data());
    _exit(127);
  }
  return pid;
}

std::string Quoted(const std::string& text) { return "'" + boost::replace_all_copy(text, "'", "''") + "'"; }

void Initdb(const Path& pgdata, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"-D", pgdata, "--username=postgres", "--auth=trust", "--no-sync",
                                       "--encoding=UTF8", "--locale=C"});
  Must(RunPostgresTool("initdb", arguments));
}

// Each cluster of a process has a template of its own, and so a system identifier of its own.
void CreateCluster(const Path& pgdata, const std::vector<std::string>& arguments) {
  const char* const templates = TemplateDirectory();
  if (templates == nullptr) return Initdb(pgdata, arguments);
  static std::atomic<int> clusters = 0;
  const std::string key = fmt::format("{} {} {}", ++clusters, PostgresBin().string(), arguments);
  const Path source = Path(templates) / std::to_string(std::hash<std::string>()(key));
  if (!exists(source)) {
    const Path draft = fmt::format("{}.{}", source.string(), getpid());
    Initdb(draft, arguments);
    if (rename(draft.c_str(), source.c_str()) != 0) remove_all(draft);  // Another test was first.
  }
  copy(source, pgdata, std::filesystem::copy_options::recursive);
}

}  // namespace

Path PostgresBin() {
  if (const char* chosen = ChosenBin()) return chosen;
  const Path root = "/usr/lib/postgresql";
  int64_t newest = 0;
  for (const std::string& name : Must(RealDisk().List(root))) {
    if (RealDisk().Exists(root / name / "bin/postgres"))
      newest = std::max(newest, ParseInteger(name).value_or(0));
  }
  return root / std::to_string(newest) / "bin";
}

Result<std::string> RunPostgresTool(const std::string& name, const std::vector<std::string>& arguments) {
  const ScratchDirectory scratch;
  const pid_t pid = Spawn(name, arguments, scratch.path() / "output");
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  std::string output = TRY(RealDisk().ReadFile(scratch.path() / "output"));
  if (status != 0) return Fail(fmt::format("{} failed: {}", (PostgresBin() / name).string(), output));
  return output;
}

uint16_t FreePort() {
  static std::vector<Fd> reservations;
  return PortOf(reservations.emplace_back(ReservePort()));
}

bool Eventually(const std::function<bool()>& condition, Duration timeout) {
  const Instant deadline = Now() + timeout;
  while (!condition()) {
    if (Now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

ScratchDirectory::ScratchDirectory() {
  std::string name = std::filesystem::temp_directory_path() / "pgdiode-test-XXXXXX";
  if (!mkdtemp(name.data())) Must<void>(FailErrno("cannot create " + name));
  path_ = name;
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

PostgresServer::PostgresServer(const PostgresOptions& options)
    : reservation_(ReservePort()), port_(PortOf(reservation_)) {
  if (options.fill) {
    Must(options.fill(data_directory()));
  } else {
    CreateCluster(data_directory(), options.initdb_arguments);
  }

  std::map<std::string, std::string> settings = options.settings;
  settings.insert({{"listen_addresses", "127.0.0.1"},
                   {"port", std::to_string(port_)},
                   {"unix_socket_directories", ""},
                   {"shared_buffers", "32MB"},
                   {"max_slot_wal_keep_size", "1GB"}});
  std::ofstream config(data_directory() / "postgresql.conf");
  for (const auto& [name, value] : settings) config << name << " = " << Quoted(value) << "\n";
  config.close();
  std::ofstream(data_directory() / "pg_hba.conf")
      << "host all,replication all 127.0.0.1/32 trust\nlocal all,replication all trust\n";

  try {
    Start();
    if (!options.fill) {
      Sql("CREATE ROLE pgdiode LOGIN REPLICATION IN ROLE pg_read_all_settings, pg_stat_scan_tables;"
          "GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode;"
          "GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode");
    }
  } catch (...) {
    Crash();
    throw;
  }
}

PostgresServer::~PostgresServer() { Crash(); }

std::string PostgresServer::Conninfo(const std::string& user, const std::string& database) const {
  return fmt::format("host=127.0.0.1 port={} user={} dbname={}", port_, user, database);
}

std::string PostgresServer::Sql(const std::string& sql, const std::string& database) const {
  Result<Connection> connection =
      Connection::Open(Conninfo(), {.keywords = {{"dbname", database}}, .timeout = 120s});
  const Result<Rows> rows = connection ? connection->Query(sql) : Fail(connection.error());
  if (!rows) throw std::runtime_error(fmt::format("{}: {}\n{}", sql, rows.error().Text(), Log()));
  return rows->empty() || rows->front().empty() ? "" : rows->front().front();
}

void PostgresServer::Set(const std::string& name, const std::string& value) const {
  Sql(fmt::format("ALTER SYSTEM SET {} = {}", name, Quoted(value)));
  const std::string loaded = Sql("SELECT pg_conf_load_time()");
  Sql("SELECT pg_reload_conf()");
  if (!Eventually([&] { return Sql("SELECT pg_conf_load_time()") != loaded; })) {
    throw std::runtime_error("the server did not reload:\n" + Log());
  }
}

void PostgresServer::Start() {
  CHECK(pid_ == 0);
  pid_ = Spawn("postgres", {"-D", data_directory()}, scratch_.path() / "server.log");
  const bool settled = Eventually([&] {
    if (waitpid(pid_, nullptr, WNOHANG) == pid_) pid_ = 0;
    return pid_ == 0 || Connection::Open(Conninfo()).has_value();
  });
  if (!settled || pid_ == 0) throw std::runtime_error("the server did not start:\n" + Log());
}

void PostgresServer::Stop() { End(SIGINT); }
void PostgresServer::Crash() { End(SIGQUIT); }

void PostgresServer::End(int signal) {
  if (pid_ == 0) return;
  kill(pid_, signal);
  kill(pid_, SIGCONT);  // In case the test froze it.
  const bool ended = Eventually([&] { return waitpid(pid_, nullptr, WNOHANG) != 0; });
  if (!ended && signal != SIGQUIT) throw std::runtime_error("the server did not stop:\n" + Log());
  pid_ = 0;
}

std::string PostgresServer::Log() const {
  return RealDisk().ReadFile(scratch_.path() / "server.log").value_or("");
}

PostgresOptions StandbyOf(const PostgresServer& primary) {
  return {.settings = {{"primary_conninfo", primary.Conninfo()}},
          .fill = [conninfo = primary.Conninfo()](const Path& pgdata) -> Result<> {
            TRY(RunPostgresTool("pg_basebackup",
                                {"-d", conninfo, "-D", pgdata, "--checkpoint=fast", "--no-sync"}));
            return RealDisk().ReplaceFile(pgdata / "standby.signal", "");
          }};
}

}  // namespace pgdiode
