#include "hub/node/hub_server.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "hub/fdw/refusals_directory.h"
#include "hub/fdw/routes.h"
#include "hub/node/carried.h"
#include "hub/node/declarations.h"
#include "standby/process/conf_files.h"
#include "standby/process/libraries.h"
#include "standby/process/programs.h"
#include "standby/process/sandbox.h"

namespace pgdiode {
namespace {

constexpr Duration kStartPatience = 2min;

constexpr const char* kFileErrors = R"(
    SELECT format('PostgreSQL refuses %s = %L: %s', name, setting, error) FROM pg_file_settings WHERE error IS NOT NULL
    UNION ALL
    SELECT 'PostgreSQL refuses a way to log in: ' || error FROM pg_hba_file_rules WHERE error IS NOT NULL)";

}  // namespace

Result<HubPrograms> HubPrograms::Find(const Path& configured) {
  TRY(CheckBinDir(configured));
  std::vector<int> majors;
  for (const auto& [major, library] : WrapperLibraries()) majors.insert(majors.begin(), major);
  for (const int major : majors) {
    if (const Result<Path> found = FindPrograms(configured, major)) return HubPrograms{*found, major};
  }
  return Fail(fmt::format("{} has none of the versions of PostgreSQL on which this pgdiode can run a hub: {}",
                          configured.empty() ? "this machine" : configured.string(), fmt::join(majors, ", ")),
              "install one of them, or set postgres.bin_dir to where it is");
}

Result<std::unique_ptr<HubServer>> HubServer::Create(const HubConfig& config, const HubFiles& files,
                                                     const PlantDefaults& defaults,
                                                     const std::stop_token& stop) {
  auto server = std::make_unique<HubServer>();
  server->programs_ = TRY(HubPrograms::Find(config.bin_dir));
  server->installation_.Follow(server->programs_.bin_dir / "postgres");
  server->pgdata_ = config.data_dir / "pgdata";
  server->listen_ = config.listen;
  server->database_ = config.database;
  server->stop_ = stop;
  TRY(server->Initialize(config, files, defaults));
  return server;
}

HubServer::~HubServer() {
  if (postmaster_) postmaster_->Stop(SIGINT);
}

Result<> HubServer::RunInitdb(const std::string& locale, const std::vector<std::string>& arguments) {
  TRY(RealDisk().Remove(pgdata_));
  std::vector<std::string> command = {programs_.bin_dir / "initdb",
                                      "--pgdata",
                                      pgdata_,
                                      "--username",
                                      kHubSuperuser,
                                      "--locale",
                                      locale,
                                      "--encoding=UTF8",
                                      "--auth=reject",
                                      "--no-sync"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  TRY(RunProgram(command));
  return {};
}

Result<> HubServer::Initialize(const HubConfig& config, const HubFiles& files,
                               const PlantDefaults& defaults) {
  TRY(KillServerProcesses(pgdata_));
  // A start that has failed may have left them aside.
  const Path refusals = pgdata_ / kHubRefusalsDirectory;
  const Path refusals_aside = config.data_dir / kHubRefusalsDirectory;
  if (RealDisk().Exists(refusals) && !RealDisk().Exists(refusals_aside))
    TRY(RealDisk().Rename(refusals, refusals_aside));
  if (!config.locale.empty()) {
    TRY(RunInitdb(config.locale, {}));
  } else if (const Result<> made = RunInitdb("C", defaults.initdb_arguments); !made) {
    TRY(RunInitdb("C", PlantDefaults().initdb_arguments));
    spdlog::warn("the hub cannot have the plants' locale, so queries that depend on it fail: {}",
                 made.error().message);
  }
  TRY(RealDisk().MakeDirectories(refusals_aside));
  TRY(RealDisk().Rename(refusals_aside, refusals));
  opened_pgdata_ = Fd(open(pgdata_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The library stays in memory, so the data directory may be on a disk that is mounted noexec.
  if (!opened_pgdata_ || symlinkat(kExtensionPath, opened_pgdata_.get(), "pgdiode_hub.so") != 0)
    return FailErrno("cannot write in " + pgdata_.string());
  TRY(UsePlantSettings(defaults.settings));
  TRY(Use(files, ""));
  TRY(Start());

  Connection first = TRY(Connect("template1"));
  TRY(first.Query(fmt::format(
      R"(ALTER DATABASE template0 ALLOW_CONNECTIONS true; ALTER DATABASE template0 RENAME TO "{}")",
      hub::kRoutesDatabase)));
  if (database_ != "postgres")
    TRY(first.Query(TRY(
        first.QueryValue("SELECT format('ALTER DATABASE postgres RENAME TO %I', $1::text)", {database_}))));
  Connection session = TRY(Connect());
  for (const std::string_view script : HubScripts()) TRY(session.Query(std::string(script)));
  return {};
}

Result<> HubServer::Start() {
  TRY(WriteRuntimeSettings(""));
  reload_due_ = false;
  Sandbox sandbox(programs_.bin_dir, pgdata_, Sandbox::Network::kAllowed);
  sandbox.AddVariable("LDAPCONF", pgdata_ / HubFiles::kLdapSettings);
  sandbox.AddVariable("KRB5RCACHEDIR", pgdata_);
  postmaster_ =
      TRY(Postmaster::StartPlain(programs_.bin_dir, pgdata_, sandbox, WrapperLibraries().at(programs_.major),
                                 pgdata_.parent_path() / "log-backlog"));
  for (const Instant deadline = Now() + kStartPatience; !IsServerReady(pgdata_);) {
    if (postmaster_->Ended() || Now() > deadline) {
      postmaster_->Stop(SIGQUIT);  // Also waits for the last of its log.
      return Fail("PostgreSQL does not start: " + postmaster_->last_complaint(), "the log says more");
    }
    if (!Sleep(10ms, stop_)) return Fail({"stopped", {}, kStopped});
  }
  return {};
}

Result<> HubServer::Open() {
  postmaster_->Stop(SIGINT);
  TRY(RealDisk().Remove(pgdata_ /
                        "postmaster.pid"));  // If it had to be killed, that file still says "ready".
  open_ = true;
  return Start();
}

Result<Connection> HubServer::Connect(const std::string& database) const {
  // The operator's and the plants' settings are for people.
  ConnectOptions options{
      .keywords = {{"host", SocketHost(pgdata_, opened_pgdata_)},
                   {"port", std::to_string(listen_.port)},
                   {"user", kHubSuperuser},
                   {"dbname", database},
                   {"client_encoding", "UTF8"}},
      .settings = {{"search_path", "pg_catalog"},
                   {"standard_conforming_strings", "on"},
                   {"array_nulls", "on"},
                   {"transform_null_equals", "off"},
                   {"quote_all_identifiers", "off"},
                   {"default_transaction_isolation", "read committed"},
                   {"default_transaction_read_only", "off"},
                   {"statement_timeout", "2min"},
                   {"lock_timeout", "500ms"},    // New queries of a table wait behind a change that waits.
                   {"pgdiode.max_pull", "1TB"},  // The readers' limit is not for the plants' catalogs.
                   {"idle_session_timeout", "0"},
                   {"idle_in_transaction_session_timeout", "0"},
                   {"log_statement", "none"},
                   {"log_error_verbosity", "terse"}},  // An error's context could hold a verifier.
      .timeout = 130s};
  if (programs_.major >= 17) options.settings["transaction_timeout"] = "0";
  return Connection::Open("", options, stop_);
}

std::optional<std::string> HubServer::Ended() {
  if (const auto ended = postmaster_->Ended()) return "PostgreSQL " + *ended;
  installation_.Look(Now());
  if (installation_.settled()) return "PostgreSQL has been updated";
  return std::nullopt;
}

Result<> HubServer::Stage(const HubFiles& files) {
  TRY(Write(files.inert));
  const Rows errors = TRY(TRY(Connect()).Query(kFileErrors));
  if (!errors.empty()) return Fail(errors[0][0]);
  return {};
}

Result<> HubServer::Use(const HubFiles& files, const std::string& unhealthy_mirrors) {
  TRY(WriteRuntimeSettings(unhealthy_mirrors));
  TRY(Write(files.inert));
  TRY(Write(files.live));
  std::erase_if(written_, [&](const auto& file) {
    return file.first != HubFiles::kRuntimeSettings && file.first != HubFiles::kPlantSettings &&
           !files.inert.contains(file.first) && !files.live.contains(file.first) &&
           RealDisk().Remove(pgdata_ / file.first);
  });
  if (std::exchange(reload_due_, false) && postmaster_) postmaster_->Send(SIGHUP);
  return {};
}

Result<> HubServer::UsePlantSettings(const std::string& settings) {
  TRY(Write({{HubFiles::kPlantSettings, settings}}));
  if (postmaster_) postmaster_->Send(SIGHUP);
  return {};
}

Result<> HubServer::Write(const std::map<std::string, std::string>& files) {
  for (const auto& [name, text] : files) {
    if (const auto old = written_.find(name); old != written_.end() && old->second == text) continue;
    TRY(PutFile(pgdata_ / name, text));
    written_[name] = text;
    reload_due_ = true;
  }
  return {};
}

Result<> HubServer::WriteRuntimeSettings(const std::string& unhealthy_mirrors) {
  return Write({{HubFiles::kRuntimeSettings,
                 fmt::format("listen_addresses = {}\npgdiode.unhealthy_mirrors = {}\n",
                             QuoteForConf(open_ ? listen_.host : ""), QuoteForConf(unhealthy_mirrors))}});
}

}  // namespace pgdiode
