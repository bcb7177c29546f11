#include "primary/slots/standby_slots.h"

#include <gmock/gmock.h>

#include "primary/failover/find_primary.h"
#include "primary/stream/primary.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

class StandbySlotsTest : public ::testing::Test {
 protected:
  StandbySlotsTest() {
    EXPECT_TRUE(Eventually([&] { return Streams(); }));
    List({&server, &standby});
    Place();
  }

  bool Streams() const { return standby.Sql("SELECT status FROM pg_stat_wal_receiver") == "streaming"; }

  void List(const std::vector<const PostgresServer*>& servers) {
    std::string hosts;
    std::string ports;
    for (const PostgresServer* each : servers) {
      hosts += hosts.empty() ? "127.0.0.1" : ",127.0.0.1";
      ports += fmt::format("{}{}", ports.empty() ? "" : ",", each->port());
    }
    config.conninfo = fmt::format("host={} port={} user=pgdiode", hosts, ports);
    config.server = FindPrimary(config.conninfo, {}).value();
    slots.emplace(config, owner);
  }

  void NextSegments(int count) const {
    for (int i = 0; i < count; ++i)
      server.Sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()");
    server.Sql("CREATE TEMP TABLE t ()");
    server.Sql("CHECKPOINT");
  }

  // Puts the primary's slot where a sender that has shipped everything has it.
  void Place() const {
    NextSegments(2);
    Primary primary = Primary::Connect(config, {}).value();
    primary.EnsureSlot().value();
    NextSegments(2);
    const Lsn segment = primary.layout().SegmentStart(primary.flushed()) + primary.layout().segment_bytes;
    server.Sql(fmt::format("SELECT pg_replication_slot_advance('diode', '{}')",
                           FormatLsn(owner.Marked(primary.layout(), segment))));
  }

  void CatchUp() const {
    const std::string end = server.Sql("SELECT pg_current_wal_flush_lsn()");
    ASSERT_TRUE(
        Eventually([&] { return standby.Sql("SELECT pg_last_wal_replay_lsn() >= '" + end + "'") == "t"; }));
  }

  // Returns the trouble once a fault has had time to last.
  std::string Tend() {
    slots->Tend(now, {});
    slots->Tend(now += StandbySlots::kPatience, {});
    return slots->trouble();
  }

  static std::string Position(const PostgresServer& of) {
    return of.Sql("SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'diode'");
  }
  std::string StandbysSlots() const {
    return standby.Sql("SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots");
  }

  PostgresServer server{{.settings = {{"wal_keep_size", "0"}, {"min_wal_size", "2MB"}},
                         .initdb_arguments = {"--wal-segsize=1"}}};
  PostgresServer standby{[&] {
    server.Sql("SELECT pg_create_physical_replication_slot('standby', true)");
    PostgresOptions options = StandbyOf(server);
    options.settings["primary_slot_name"] = "standby";
    return options;
  }()};
  PrimaryConfig config{.slot = "diode", .partner_slot = "spare", .data_dir = server.scratch_directory()};
  const SlotOwner owner = SlotOwner::Load(RealDisk(), config.data_dir, {77});
  std::optional<StandbySlots> slots;
  Instant now = Now();
};

TEST_F(StandbySlotsTest, APromotedStandbyHasWhatThePrimarysSlotKept) {
  CatchUp();
  EXPECT_EQ(Tend(), "");
  const std::string kept = Position(server);
  EXPECT_EQ(Position(standby), kept);

  NextSegments(6);
  CatchUp();
  server.Crash();
  EXPECT_EQ(Tend(), "");
  standby.Sql("SELECT pg_promote()");
  standby.Sql("CHECKPOINT");
  standby.Sql("CHECKPOINT");
  List({&server, &standby});
  EXPECT_EQ(Tend(), "");  // The old primary is away, and that is no fault.
  Primary promoted = Primary::Connect(config, {}).value();
  promoted.SetSlotOwner(owner);
  const Lsn segment = promoted.layout().SegmentStart(ParseLsn(kept).value());
  EXPECT_EQ(promoted.EnsureSlot().value().restart_lsn, segment);
  EXPECT_TRUE(promoted.HasWal(1, segment).value());
}

TEST_F(StandbySlotsTest, APromotedStandbyHasTheWalThatIsOwed) {
  CatchUp();
  Tend();
  const Lsn owed = ParseLsn(Position(server)).value();
  server.Sql("SELECT pg_copy_physical_replication_slot('diode', 'diode_for_repair')");
  Place();
  CatchUp();
  EXPECT_EQ(Tend(), "");
  EXPECT_EQ(Position(standby), Position(server));

  server.Crash();
  standby.Sql("SELECT pg_promote()");
  standby.Sql("CHECKPOINT");
  standby.Sql("CHECKPOINT");
  List({&server, &standby});
  Primary promoted = Primary::Connect(config, {}).value();
  EXPECT_EQ(promoted.EnsureSlot().value().repair_lsn, owed);
  EXPECT_TRUE(promoted.HasWal(1, promoted.layout().SegmentStart(owed)).value());
}

TEST_F(StandbySlotsTest, TheSlotForRepairGoesWithThePrimarysAndAStandbyWithNoRoomForItIsNamed) {
  const std::string make = "SELECT pg_copy_physical_replication_slot('diode', 'diode_for_repair')";
  server.Sql(make);
  CatchUp();
  EXPECT_EQ(Tend(), "");
  EXPECT_EQ(StandbysSlots(), "diode diode_for_repair");
  server.Sql("SELECT pg_drop_replication_slot('diode_for_repair')");
  EXPECT_EQ(Tend(), "");
  EXPECT_EQ(StandbysSlots(), "diode");

  standby.Sql(
      "SELECT count(pg_create_physical_replication_slot('other_' || i))"
      " FROM generate_series(4, current_setting('max_replication_slots')::int) i");
  server.Sql(make);
  EXPECT_THAT(Tend(), HasSubstr("there is no room for slot \"diode_for_repair\""));
}

TEST_F(StandbySlotsTest, TheSlotOfAStandbyThatLagsStaysBehindItsReplayAndKeepsItsMark) {
  CatchUp();
  standby.Sql("SELECT pg_wal_replay_pause()");
  ASSERT_TRUE(Eventually([&] { return standby.Sql("SELECT pg_get_wal_replay_pause_state()") == "paused"; }));
  Place();
  EXPECT_EQ(Tend(), "");
  const Lsn position = ParseLsn(Position(standby)).value();
  EXPECT_LE(position, ParseLsn(standby.Sql("SELECT pg_last_wal_replay_lsn()")).value());
  EXPECT_EQ(position % (1 << 20), ParseLsn(Position(server)).value() % (1 << 20));

  standby.Sql("SELECT pg_wal_replay_resume()");
  CatchUp();
  Tend();
  EXPECT_EQ(Position(standby), Position(server));
}

TEST_F(StandbySlotsTest, AStandbyKeepsSlotsOnlyUnderALimitOfItsOwn) {
  server.Sql("SELECT pg_create_physical_replication_slot('spare')");
  standby.Sql("SELECT pg_create_physical_replication_slot('spare', true)");
  Tend();
  EXPECT_EQ(StandbysSlots(), "diode spare");

  standby.Set("max_slot_wal_keep_size", "-1");
  slots->Tend(now, {});
  EXPECT_EQ(StandbysSlots(), "");
  EXPECT_EQ(slots->trouble(), "");
  EXPECT_THAT(Tend(), HasSubstr(fmt::format("port {}: max_slot_wal_keep_size is '-1'", standby.port())));
  EXPECT_EQ(StandbysSlots(), "");

  // A slot that has passed the limit is made again.
  standby.Set("max_slot_wal_keep_size", "1MB");
  EXPECT_EQ(Tend(), "");
  NextSegments(5);
  CatchUp();
  standby.Sql("CHECKPOINT");
  ASSERT_EQ(standby.Sql("SELECT wal_status FROM pg_replication_slots"), "lost");
  EXPECT_EQ(Tend(), "");
  EXPECT_NE(standby.Sql("SELECT wal_status FROM pg_replication_slots"), "lost");
}

TEST_F(StandbySlotsTest, SlotsThatNothingWouldMoveAreDropped) {
  standby.Sql("SELECT pg_create_physical_replication_slot('spare', true)");
  Tend();
  EXPECT_EQ(StandbysSlots(), "diode");  // The primary has no slot for the spare.

  config.conninfo =
      fmt::format("host=127.0.0.1,localhost port={},{} user=pgdiode", server.port(), standby.port());
  slots.emplace(config, owner);
  EXPECT_EQ(Tend(), "");
  EXPECT_EQ(StandbysSlots(), "diode");  // It is the same server, by another name.

  List({&server});
  EXPECT_THAT(Tend(), HasSubstr("reaches only 0 of the plant's 1 standbys (walreceiver)"));
  EXPECT_EQ(StandbysSlots(), "");
  server.Set("wal_keep_size", "256MB");
  EXPECT_EQ(Tend(), "");
}

TEST_F(StandbySlotsTest, AListedStandbyDoesNotHideTheOneThatFeedsIt) {
  CatchUp();
  standby.Sql("SELECT pg_create_physical_replication_slot('far', true)");
  PostgresOptions options = StandbyOf(standby);
  options.settings["primary_slot_name"] = "far";
  const PostgresServer far(options);
  ASSERT_TRUE(Eventually([&] { return far.Sql("SELECT status FROM pg_stat_wal_receiver") == "streaming"; }));
  List({&server, &far});
  EXPECT_THAT(Tend(), HasSubstr("reaches only 1 of the plant's 2 standbys"));
  List({&server, &standby, &far});
  EXPECT_EQ(Tend(), "");
}

TEST_F(StandbySlotsTest, AStandbyThatWouldNotServeTheSenderIsNamed) {
  const auto admit = [&](const std::string& rules) {
    CHECK(RealDisk().ReplaceFile(standby.data_directory() / "pg_hba.conf", rules));
    standby.Set("work_mem", std::to_string(1000 + rules.size()) + "kB");  // For its reload.
  };
  admit("host all all all trust\n");
  EXPECT_THAT(Tend(), HasSubstr("pg_hba.conf needs a line for this role and the database \"replication\""));

  // It may have died a moment ago.
  admit("host all postgres all trust\n");
  EXPECT_EQ(Tend(), "");
  now += 1min;
  EXPECT_THAT(Tend(), HasSubstr("reaches only 0 of the plant's 1 standbys"));

  admit("host all,replication all all trust\n");
  CatchUp();
  EXPECT_EQ(Tend(), "");
  const std::string position = Position(standby);
  slots.emplace(config, SlotOwner::Load(RealDisk(), config.data_dir, {78}));
  server.Sql("SELECT pg_drop_replication_slot('diode'), pg_create_physical_replication_slot('diode', true)");
  EXPECT_THAT(Tend(), HasSubstr("belongs to a sender with another key"));
  EXPECT_EQ(Position(standby), position);
}

TEST_F(StandbySlotsTest, PatroniMustBeSeenToIgnoreEverySlot) {
  const Connection patroni =
      Connection::Open(server.Conninfo(), {.keywords = {{"application_name", "Patroni"}}}).value();
  const auto configure = [&](const std::string& json) {
    CHECK(RealDisk().ReplaceFile(server.data_directory() / "patroni.dynamic.json", json));
  };
  EXPECT_THAT(Tend(), HasSubstr("ignore_slots: [{name: diode}, {name: diode_for_repair}, {name: spare}, "
                                "{name: spare_for_repair}]. Then run `GRANT EXECUTE"));
  server.Sql("GRANT EXECUTE ON FUNCTION pg_read_file(text) TO pgdiode");
  EXPECT_THAT(Tend(), HasSubstr("Patroni drops the slot \"diode\""));
  configure(R"({"ignore_slots": [{"name": "diode"}]})");
  EXPECT_THAT(Tend(), HasSubstr("Patroni drops the slot \"diode_for_repair\""));
  configure(R"({"ttl": 30, "ignore_slots": [{"name": "diode"}, {"name": "diode_for_repair"},
                                            {"name": "spare", "type": "logical"}]})");
  EXPECT_THAT(Tend(), HasSubstr("Patroni drops the slot \"spare\""));
  configure(R"({"ignore_slots": [{"type": "physical"}]})");
  EXPECT_EQ(Tend(), "");
}

}  // namespace
}  // namespace pgdiode
