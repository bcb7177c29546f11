// For tests: a real plant, and a Standby that follows it.
#pragma once

#include <gmock/gmock.h>

#include <sstream>

#include "base/thread.h"
#include "postgres/connection.h"
#include "standby/standby.h"
#include "testing/postgres_server.h"

namespace pgdiode {

// Reads WAL straight from a server's pg_wal, up to where Advance() last found its end.
class DirectoryFeed : public WalFeed {
 public:
  explicit DirectoryFeed(WalLayout layout) : layout_(layout) {}

  void Advance(const Path& pg_wal, End end) {
    state_.With([&](State& state) {
      state.pg_wal = pg_wal;
      state.end = end;
    });
    advanced_.Notify();
  }
  // Applied to each chunk on its way.
  void Tamper(std::function<void(Chunk&)> tamper) {
    state_.With([&](State& state) { state.tamper = std::move(tamper); });
  }

  End end() override { return state_.Get().end; }
  std::string History(Timeline timeline) override {
    return RealDisk().ReadFile(state_.Get().pg_wal / fmt::format("{:08X}.history", timeline)).value_or("");
  }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override {
    const uint64_t seen = advanced_.count();
    if (from >= end().lsn) advanced_.Wait(seen, deadline, stop);
    const State state = state_.Get();
    if (from >= state.end.lsn) return std::nullopt;

    constexpr Lsn kChunkBytes = 256 << 10;
    Chunk chunk{.timeline = state.end.timeline, .start = from};
    Lsn to = std::min(state.end.lsn, from - from % kChunkBytes + kChunkBytes);
    std::istringstream history(History(state.end.timeline));
    for (std::string parent, at, why; history >> parent >> at && std::getline(history, why);) {
      const Lsn switch_point = TRY(ParseLsn(at));
      if (from >= switch_point) continue;
      chunk.timeline = std::stoul(parent);
      to = std::min(to, switch_point);
      break;
    }
    chunk.bytes.resize(to - from);
    const auto file =
        TRY(RealDisk().Open(state.pg_wal / layout_.FileName(chunk.timeline, from), Disk::Mode::kRead));
    TRY(file->Read(from % layout_.segment_bytes, chunk.bytes));
    if (state.tamper) state.tamper(chunk);
    return chunk;
  }

 private:
  struct State {
    Path pg_wal;
    End end;
    std::function<void(Chunk&)> tamper;
  };
  WalLayout layout_;
  Guarded<State> state_;
  Signal advanced_;
};

// The plant has 1 MB segments, a table t, and the readers alice and bob.
class StandbyTest : public testing::Test {
 protected:
  StandbyTest() {
    plant_.Sql(
        "CREATE ROLE pgdiode_readers; CREATE ROLE alice LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers;"
        "CREATE ROLE bob LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers;"
        "GRANT CONNECT ON DATABASE postgres TO pgdiode_readers;"
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; CREATE TABLE t (n int)");
    // Too long for a socket address, and awkward in every file that names it.
    config_.pgdata = scratch_.path() / (std::string(110, 'x') + " it's, \\ long");
    config_.bin_dir = PostgresBin();
    config_.port = FreePort();
    config_.shared_buffers_mb = 16;
    config_.max_connections = 20;
    config_.layout = {
        .system_id = std::stoull(plant_.Sql("SELECT system_identifier FROM pg_control_system()")),
        .segment_bytes = 1 << 20};
    inventory_ = {.version = std::stoi(plant_.Sql("SHOW server_version_num")),
                  .superuser = "postgres",
                  .all_settings = true};
    feed_.emplace(config_.layout);
    RunPostgresTool("pg_basebackup",
                    {"-d", plant_.Conninfo(), "-D", config_.pgdata, "-Xnone", "-cfast", "-N"})
        .value();
    Ship();
  }

  // Makes all that `server` has written available to the standby, and returns its end.
  Lsn Ship(const PostgresServer& server) {
    std::istringstream words(
        server.Sql("SELECT pg_logical_emit_message(true, '', ''); COMMIT;"
                   "SELECT ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int || ' ' || lsn "
                   "FROM pg_current_wal_flush_lsn() lsn"));
    WalFeed::End end;
    std::string lsn;
    words >> end.timeline >> lsn;
    end.lsn = ParseLsn(lsn).value();
    feed_->Advance(server.data_directory() / "pg_wal", end);
    return end.lsn;
  }
  Lsn Ship() { return Ship(plant_); }

  void Start() { standby_ = Standby::Start(config_, inventory_, *feed_).value(); }
  template <typename Condition>
  testing::AssertionResult Reaches(Condition condition) {
    if (Eventually([&] { return condition(standby_->Status()); })) return testing::AssertionSuccess();
    const StandbyStatus status = standby_->Status();
    return testing::AssertionFailure() << "start " << status.starts << " is at " << FormatLsn(status.replayed)
                                       << "; " << status.stuck.value_or(Error{"not stuck"}).Text();
  }
  testing::AssertionResult Replays(Lsn lsn) {
    return Reaches([&](const StandbyStatus& status) { return status.consistent && status.replayed >= lsn; });
  }
  // Starts the standby if need be, and opens it at all that has been shipped.
  testing::AssertionResult Opens(uint64_t start = 1) {
    if (!standby_) Start();
    return Reaches([&](const StandbyStatus& status) {
      standby_->Admit(status.starts, feed_->end().lsn);
      return status.starts >= start && status.open;
    });
  }
  testing::AssertionResult Mirrors(const std::string& sql) {
    plant_.Sql(sql);
    return Replays(Ship());
  }
  // Waits for the standby to be stuck, and returns why.
  std::string Stuck() {
    std::optional<Error> stuck;
    EXPECT_TRUE(Reaches([&](const StandbyStatus& status) { return (stuck = status.stuck).has_value(); }));
    return stuck.value_or(Error{}).Text();
  }

  Result<Connection> Login(const std::string& user) const {
    return Connection::Open(
        fmt::format("host=127.0.0.1 port={} dbname=postgres password=secret", config_.port),
        {.keywords = {{"user", user}}, .timeout = 60s});
  }
  // The answer in a new session, or the error.
  std::string Ask(const std::string& sql, const std::string& user = "alice") const {
    Result<Connection> session = Login(user);
    return session ? Answer(*session, sql) : session.error().message;
  }
  static std::string Answer(Connection& session, const std::string& sql) {
    const Result<Rows> rows = session.Query(sql);
    if (!rows) return rows.error().message;
    return rows->empty() ? "" : rows->front().at(0);
  }
  std::string AskAsSuperuser(const std::string& sql) const {
    Connection session = Connection::Open(standby_->private_conninfo()).value();
    return Answer(session, sql);
  }
  pid_t ProcessOf(const std::string& type) const {
    if (type == "postmaster")
      return std::stoi(RealDisk().ReadFile(config_.pgdata / "postmaster.pid").value());
    return std::stoi(AskAsSuperuser("SELECT pid FROM pg_stat_activity WHERE backend_type = '" + type + "'"));
  }

  PostgresServer plant_{{.settings = {{"wal_keep_size", "1GB"},
                                      {"max_prepared_transactions", "2"},
                                      {"synchronous_commit", "on"},
                                      {"autovacuum", "off"}},
                         .initdb_arguments = {"--wal-segsize=1"}}};
  ScratchDirectory scratch_;
  StandbyConfig config_;
  Inventory inventory_;
  std::optional<DirectoryFeed> feed_;
  std::unique_ptr<Standby> standby_;
};

}  // namespace pgdiode
