#include "standby/access/data_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>

#include "base/bytes.h"
#include "pgformat/versions.h"
#include "standby/access/hub_access.h"
#include "standby/process/certificate_fault.h"
#include "standby/process/conf_files.h"
#include "standby/process/libraries.h"
#include "standby/process/process.h"
#include "standby/process/programs.h"

namespace pgdiode {
namespace {

constexpr const char* kOurs = "pgdiode";
// The sandbox hides the operator's files, so the server gets a copy: one file, to be replaced in one step.
constexpr const char* kIdentity = "pgdiode/identity.pem";
constexpr const char* kPlant = "pgdiode/plant.conf";
constexpr const char* kRefused = "pgdiode/refused.conf";
constexpr const char* kOwnLogins = "local all all trust\nlocal replication all trust\n";
constexpr int kOwnConnections = 8;
// PostgreSQL keeps those free however many we have already. This many are usually in use.
constexpr int kOwnConnectionsInUse = 4;

std::string OneLine(std::string_view text) {
  std::string line(text.substr(0, 1800));
  std::ranges::replace_if(
      line, [](uint8_t c) { return c < ' '; }, ' ');
  return line;
}

// A role or a database in pg_hba.conf. One whose name cannot be written there can only be refused with all
// others.
std::string HbaName(const std::string& name) {
  if (name.empty() || !FitsHbaFile(name)) return "all";
  return QuoteForHba(name);
}

std::string Settings(const StandbyConfig& config, int major, const Limits& limits,
                     const std::vector<std::string>& preload, const std::string& wal_host) {
  std::string text = "# Written by pgdiode at every start. Changes are lost.\n";
  const auto set = [&](std::string_view name, const auto& value) {
    text += fmt::format("{} = {}\n", name, QuoteForConf(fmt::to_string(value)));
  };
  set("listen_addresses", config.port != 0 ? config.host : "");
  // The server works in its data directory, so this is short however long that path is.
  set("unix_socket_directories", kOurs);
  set("primary_conninfo",
      fmt::format("host={} port={} user=pgdiode passfile=none", wal_host, WalSocket::kPort));
  set("unix_socket_permissions", "0700");
  set("superuser_reserved_connections", kOwnConnections);
  set("authentication_timeout", "10s");
  set("ssl", "on");
  for (const char* name : {"ssl_cert_file", "ssl_key_file"}) set(name, kIdentity);
  for (const auto& [name, value] : limits) set(name, value);
  std::vector<std::string> libraries = preload;
  libraries.insert(libraries.begin(), kExtensionPath);  // See pgext/plant_libraries.h.
  set("shared_preload_libraries", fmt::join(libraries, ","));
  // With io_uring or a cloned file, pages would bypass the shim, which checks each one that is read.
  if (major >= 18) set("io_method", "worker");
  if (major >= 18) set("file_copy_method", "copy");

  set("hot_standby", "on");
  // It would save our own start, but reopen with older data. So it is never on.
  set("restart_after_crash", "off");
  set("recovery_end_command", "exit 126");  // Kills a promoted server before it accepts a write.
  set("allow_in_place_tablespaces", "on");
  set("wal_retrieve_retry_interval", "100ms");
  // It finds a primary that has gone silent. We cannot go away without closing the socket, so it is never on.
  set("wal_receiver_timeout", 0);
  const bool audit = config.role == StandbyConfig::kAudit;
  const int64_t patience = audit ? -1 : ConflictPatience(config.role) / 1ms;
  set("max_standby_streaming_delay", patience);
  set("max_standby_archive_delay", patience);
  // A query heeds no cancel request while JIT compiles it, which can hold replay up for many seconds. With no
  // such provider, JIT is off whatever a session sets. An audit mirror may wait.
  if (!audit) set("jit_provider", "none");
  set("idle_in_transaction_session_timeout", audit ? "8h" : "10min");
  set("client_connection_check_interval", "5s");
  set("temp_file_limit", "4GB");
  set("pgdiode.reader_memory", ReaderMemoryMb(config.reader_memory_mb));

  set("shared_buffers", fmt::format("{}MB", config.shared_buffers_mb));
  // The background writer cleans buffers ahead of replay, which would otherwise write a page for each that it
  // reads or adds.
  set("bgwriter_delay", "10ms");
  set("bgwriter_lru_maxpages", 5000);
  // These would have PostgreSQL start the writing of its pages, which a plain server needs to keep the
  // kernel's backlog short. They queue single pages and wait for none, so here WriteBack does it. Turn them
  // on only without that. See journal/disk-off-the-live-path.md.
  for (const char* name : {"bgwriter_flush_after", "checkpoint_flush_after", "backend_flush_after"})
    set(name, 0);
  // These two make a later fsync of pg_wal cheaper. Its segments are in memory, where Storage reuses them,
  // and one that overflows to the disk would be written twice. Turn them on if pg_wal ever goes back there.
  // See the same.
  set("wal_init_zero", "off");
  set("wal_recycle", "off");
  // It makes replay 4 times as fast while pages come from a slow disk. Otherwise its hints let readers push
  // out the pages that replay needs. So fast replay turns it on while replay waits for reads. See
  // journal/looking-ahead.md.
  if (major >= 15) set("recovery_prefetch", "off");
  // A restartpoint needs a checkpoint from the plant, and writes the buffers at most. It is spread over 30 s
  // for each GB of them, or over as much WAL as they hold. Longer would only add to what a restart replays.
  const uint64_t spread_mb = std::clamp<uint64_t>(config.shared_buffers_mb, 1024, 10 * 1024);
  set("checkpoint_timeout", 30 * spread_mb / 1024);
  // PostgreSQL does not start unless both are at least two segments.
  const uint64_t segment_mb = config.layout.segment_bytes >> 20;
  set("max_wal_size", 2 * std::max(spread_mb, 2 * segment_mb));
  set("min_wal_size", std::max<uint64_t>(80, 2 * segment_mb));
  set("max_slot_wal_keep_size", 0);  // A slot would keep WAL for a client. Only the archive port serves any.
  // It tells how long each restartpoint took, in two lines a minute that no operator acts on. Turn it on to
  // study a disk, as for journal/disk-off-the-live-path.md.
  if (major >= 15) set("log_checkpoints", "off");
  // A login trigger of the plant's must not run before the mirror has looked at it. The plant's value
  // follows.
  if (major >= 17) set("event_triggers", "off");
  // ALTER SYSTEM would let a superuser's function change any of this, so it is never on.
  if (major >= 17) set("allow_alter_system", "off");

  set("timezone", "UTC");
  set("lc_messages", "C");
  set("log_line_prefix", "[%p] %q%u@%d ");
  set("log_min_error_statement", "panic");  // Readers' queries are their own business.
  set("pgdiode.log_readers", config.log_readers);
  set("pgdiode.node", config.node_name);
  set("pgdiode.moments_socket", config.moments_socket);
  // Those are only in the bulletin.
  for (const char* name : {kRefused, kPlant}) text += fmt::format("include_if_exists '{}'\n", name);
  for (const auto& [name, value] : config.settings) set(name, value);
  return text;
}

// No start uses an earlier one's files, so nothing need be synced.
std::string PastSettings(const PastInstance& past) {
  return fmt::format(
      "fsync = off\npgdiode.past_time = {}\npgdiode.past_micros = {}\npgdiode.past_ticket = {}\n",
      QuoteForConf(past.time), past.clock.time_since_epoch() / 1us, QuoteForConf(past.ticket));
}

}  // namespace

Result<DataDirectory> DataDirectory::Open(const StandbyConfig& config, std::optional<PastInstance> past) {
  DataDirectory directory;
  directory.config_ = config;
  directory.past_ = std::move(past);
  std::error_code error;
  const Path pgdata = directory.config_.pgdata = std::filesystem::absolute(config.pgdata, error);
  const std::string version = TRY(RealDisk().ReadFile(pgdata / "PG_VERSION"));
  const int major = directory.major_version_ = static_cast<int>(NumberAfter(version, ""));
  if (major < pg::kOldestMajor || major > pg::kNewestMajor) {
    return Fail(fmt::format("{} is of PostgreSQL {}, and only {} to {} can be mirrored", pgdata.string(),
                            major, pg::kOldestMajor, pg::kNewestMajor));
  }
  directory.config_.bin_dir = TRY(FindPrograms(config.bin_dir, major, config.root));

  const Path ours = pgdata / kOurs;
  mkdir(ours.c_str(), 0700);
  directory.lock_ = Fd(open(ours.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // These modes are all that keeps other local users from the private socket.
  if (!directory.lock_ || chmod(pgdata.c_str(), 0700) != 0 || chmod(ours.c_str(), 0700) != 0) {
    return FailErrno("cannot use " + ours.string(), "the user that runs the mirror must own it");
  }
  // A mirror that was killed a moment ago may still be dying.
  for (const Instant deadline = Now() + 1s; flock(directory.lock_.get(), LOCK_EX | LOCK_NB) != 0;
       Sleep(10ms, {})) {
    if (Now() > deadline) {
      return Fail("another mirror is using " + pgdata.string(), "stop it, or give each its own directory");
    }
  }
  directory.wal_socket_ = TRY(WalSocket::Listen(pgdata));
  directory.bulletin_ = TRY(Bulletin::Make());
  return directory;
}

Path DataDirectory::SocketDirectory() const { return SocketHost(path() / kOurs, lock_); }

std::string DataDirectory::Conninfo(const std::string& user, const std::string& database) const {
  return SocketConninfo(SocketDirectory(), port(), user, database);
}

bool DataDirectory::IsReady() const { return IsServerReady(path()); }

Result<Limits> DataDirectory::RequiredLimits() const {
  const std::string control = TRY(RunProgram({bin_dir() / "pg_controldata", "-D", path()}, root(), path()));
  if (control.find("CRC checksum does not match") != std::string::npos) {
    return Fail("global/pg_control is damaged in " + path().string(), "reseed this mirror");
  }
  return Limits{{"max_connections", NumberAfter(control, "max_connections setting:")},
                {"max_worker_processes", NumberAfter(control, "max_worker_processes setting:")},
                {"max_wal_senders", NumberAfter(control, "max_wal_senders setting:")},
                {"max_prepared_transactions", NumberAfter(control, "max_prepared_xacts setting:")},
                {"max_locks_per_transaction", NumberAfter(control, "max_locks_per_xact setting:")}};
}

Result<Limits> DataDirectory::Prepare(const Limits& at_least, const std::vector<std::string>& preload) const {
  Disk& disk = RealDisk();
  TRY(KillServerProcesses(path()));
  written_->Set({});
  // After a power cut, a lock file may be empty or name a stranger's process.
  for (const char* name : {"postmaster.pid", "recovery.signal", "promote"}) {
    TRY(disk.Remove(path() / name));
  }
  TRY(disk.Remove(path() / kOurs / fmt::format(".s.PGSQL.{}.lock", port())));

  Limits limits = ChooseLimits(TRY(RequiredLimits()), at_least,
                               config_.max_connections + kOwnConnections + kOwnConnectionsInUse,
                               CountRelations(path()), major_version_);

  TRY(Write(path() / "standby.signal", ""));
  for (const char* name : {"pg_ident.conf", "postgresql.auto.conf"}) TRY(WriteAndPost(name, ""));
  TRY(Write(
      path() / "pg_hba.conf",
      std::string("# The server reads the mirror's rules in memory: see the view pg_hba_file_rules.\n") +
          kOwnLogins));
  // ALTER SYSTEM needs a file of this name. A superuser's function could send that command through dblink.
  const Path scratch = path() / "postgresql.auto.conf.tmp";
  TRY(disk.Remove(scratch));
  TRY(disk.MakeDirectories(scratch));
  // A mistake in a renewal must not keep the standby down.
  if (const auto written = WriteIdentity(); !written && !disk.Exists(path() / kIdentity))
    return Fail(written.error());
  TRY(bulletin_->PostFile(kIdentity, TRY(disk.ReadFile(path() / kIdentity))));
  TRY(WriteReaders({}, {}));
  TRY(WritePlantSettings({}));  // A value that this machine lacks would stop the start, and replay with it.
  TRY(WriteShadows({}));
  TRY(WriteAndPost("postgresql.conf", Settings(config_, major_version_, limits, preload, wal_socket_.host()) +
                                          fmt::format("port = {}\n", port()) +
                                          (past_ ? PastSettings(*past_) : "")));
  return limits;
}

Result<> DataDirectory::KeepPrivate() const {
  for (const Path& entry : {path(), path() / kOurs, path() / kIdentity}) {
    struct stat facts {};
    if (stat(entry.c_str(), &facts) != 0 || (facts.st_mode & (S_IRWXG | S_IRWXO)) == 0) continue;
    if (chmod(entry.c_str(), facts.st_mode & S_IRWXU) != 0)
      return FailErrno("cannot close " + entry.string() + " to others",
                       "the user that runs the mirror must own it");
    spdlog::warn("closed {} to other users again", entry.string());
  }
  return {};
}

Result<> DataDirectory::BlockPromotion() const {
  // Promotion needs a file of this name. Through a link to itself, it can be neither made nor found.
  const Path link = path() / "promote";
  std::error_code error;
  if (std::filesystem::read_symlink(link, error) == "promote") return {};
  if (symlink("promote", link.c_str()) != 0) return FailErrno("cannot make " + link.string());
  return {};
}

Result<bool> DataDirectory::WriteIdentity() const {
  bulletin_->PostHubAccess(ChooseHubAccess(config_.channel_keys, config_.hub_roles));
  const std::string identity = TRY(LoadIdentity(config_.tls));
  const std::string held = RealDisk().ReadFile(path() / kIdentity).value_or("");
  TRY(CheckRenewal(config_.tls, identity, held));
  if (held == identity) return false;
  TRY(WriteAndPost(kIdentity, identity));
  return true;
}

Result<> DataDirectory::WriteReaders(const Admissions& admissions, const Refusals& refusals,
                                     const Withdrawals& withdrawals) const {
  std::string objects;  // For pgext/closed_objects.h.
  for (const auto& [first, last, role, column] : withdrawals)
    objects += fmt::format("{} {} {} {} {} {} ", first.database, static_cast<int>(first.kind), first.oid,
                           last, role, column);
  TRY(bulletin_->PostFile(
      kRefused,
      fmt::format("pgdiode.refused = {}\npgdiode.closed_objects = '{}'\n",
                  QuoteForConf(OneLine(fmt::to_string(fmt::join(refusals.Sentences(), "; ")))), objects)));
  std::string text = kOwnLogins;
  // The extension checks this user's key, and then applies the rules below to the role that it asks for.
  if (!config_.hub_roles.empty())
    text += fmt::format("hostssl all {} all trust{}\n", kHubUser, admissions.empty() ? kClosedComment : "");
  for (const auto& [database, role] : refusals.Places())
    text += fmt::format("host {} {} all reject\n", HbaName(database), HbaName(role));
  std::map<std::string, std::vector<std::string>> databases;  // By role.
  std::set<Oid> closed;
  for (const Admission& admission : admissions) {
    if (refusals.Of(admission.database_name, "")) closed.insert(admission.database);
    CHECK(FitsHbaFile(admission.role_name) && FitsHbaFile(admission.database_name));
    databases[HbaName(admission.role_name)].push_back(HbaName(admission.database_name));
  }
  for (const auto& [role, names] : databases)
    text += fmt::format("hostssl {} {} all scram-sha-256\n", fmt::join(names, ","), role);
  bulletin_->PostClosed(closed);
  return bulletin_->PostFile("pg_hba.conf",
                             text + fmt::format("host all all all reject{}\n", kNoRightComment));
}

Result<> DataDirectory::WritePlantSettings(const SettingValues& settings) const {
  std::string text;
  // Its check can raise an error in a reader's transaction, which ends that session's reload.
  std::string last;
  for (const auto& [name, value] : settings)
    (name == "default_text_search_config" ? last : text) +=
        fmt::format("{} = {}\n", name, QuoteForConf(value));
  text += last;
  // See pgext/settings.h.
  return bulletin_->PostFile(kPlant,
                             fmt::format("pgdiode.plant_settings = '{}'\n{}", Crc32c(AsBytes(text)), text));
}

Result<> DataDirectory::WriteShadows(const std::map<std::string, std::string>& files) const {
  return bulletin_->PostShadows(files);
}

Result<> DataDirectory::WriteNote(const std::string& name, const std::string& text) const {
  return PutFile(path() / kOurs / name, text);
}

std::string DataDirectory::ReadNote(const std::string& name) const {
  return RealDisk().ReadFile(path() / kOurs / name).value_or("");
}

Result<> DataDirectory::Write(const Path& path, const std::string& text) const {
  return written_->With([&](Written& written) -> Result<> {
    TRY(PutFile(path, text));
    written[path] = text;
    return {};
  });
}

Result<> DataDirectory::WriteAndPost(const std::string& name, const std::string& text) const {
  TRY(Write(path() / name, text));
  return bulletin_->PostFile(name, text);
}

Result<> DataDirectory::Restore() const {
  return written_->With([&](Written& written) -> Result<> {
    for (const auto& [file, text] : written) {
      if (RealDisk().ReadFile(file) == text) continue;
      mkdir(file.parent_path().c_str(), 0700);
      TRY(PutFile(file, text));
      spdlog::warn("wrote {} again, since it was changed or removed", file.string());
    }
    return {};
  });
}

}  // namespace pgdiode
