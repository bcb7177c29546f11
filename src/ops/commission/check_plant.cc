// The sender's checks.
#include "base/units.h"
#include "link/clocks/this_boot.h"
#include "ops/commission/check.h"
#include "primary/failover/confirmer.h"
#include "primary/failover/find_primary.h"
#include "primary/inventory/plant_survey.h"
#include "primary/plant_checks.h"
#include "primary/rights/rights_survey.h"
#include "primary/slots/repair_slot.h"
#include "primary/slots/slot_survey.h"
#include "primary/stream/primary.h"

namespace pgdiode {
namespace {

Result<> CheckSlot(Connection& sql, const std::string& name, bool running, Checklist& found) {
  const std::optional<SlotState> slot = TRY(ReadSlot(sql, name));
  TRY(CheckRoomForSlot(sql, name));
  const Row row = TRY(OnlyRow(TRY(sql.Query("SELECT max(to_jsonb(s)->>'invalidation_reason'), max(active_pid)"
                                            " FROM pg_replication_slots s WHERE slot_name = $1",
                                            {name})),
                              2));
  if (!running && !row[1].empty()) {
    return Fail(
        fmt::format("slot \"{}\" is in use by process {}, and this sender is not running", name, row[1]),
        "give each sender a primary.slot of its own");
  }
  if (slot && !slot->restart_lsn) {
    found.Add(Finding::kWarning, "slot",
              {fmt::format("slot \"{}\" has lost its WAL, so the sender will send a new base copy", name),
               fmt::format("reseed any mirror that halts, and {}",
                           row[0] == "idle_timeout" ? "set idle_replication_slot_timeout = 0"
                                                    : "raise max_slot_wal_keep_size")});
  } else {
    found.Ok("slot", slot ? fmt::format("\"{}\" holds {} of WAL", name,
                                        FormatBytes(static_cast<double>(slot->held_bytes)))
                          : fmt::format("\"{}\" will be made at the first start", name));
  }
  return {};
}

Result<> CheckConfirming(Connection& sql, Checklist& found) {
  const std::string standbys = TRY(sql.QueryValue("SHOW synchronous_standby_names"));
  if (!TRY(MayConfirm(sql))) {
    found.Add(standbys.empty() ? Finding::kWarning : Finding::kFailure, "commits",
              {standbys.empty()
                   ? "the role cannot have WAL flushed, so asynchronous commits may leave mirrors stale"
                   : "the role cannot learn what the synchronous standby has confirmed",
               kConfirmingRightsHint});
  } else if (!standbys.empty()) {
    found.Ok("commits", fmt::format("WAL is shipped only once it is confirmed by '{}'", standbys));
  }
  return {};
}

// What the sender can work without, but should not.
Result<> Advise(Connection& sql, const PrimaryConfig& config, Checkup& checkup) {
  Checklist& found = checkup.found;
  const std::string group = StandbyConfig().reader_group;
  const Row row = TRY(OnlyRow(
      TRY(sql.Query(
          "SELECT current_setting('wal_compression'), EXISTS (SELECT FROM pg_roles WHERE rolname = $1),"
          " (SELECT current_setting('max_wal_senders')::int - count(*) FROM pg_stat_replication"
          "  WHERE application_name <> $2) >= 3,"
          " EXISTS (SELECT FROM pg_roles WHERE rolsuper AND rolcanlogin)",
          {group, kApplicationName})),
      4));
  if (row[0] != "off") {
    found.Add(Finding::kWarning, "primary",
              {"wal_compression is on, which doubles a checkpoint's cost on the link",
               "set wal_compression = off and reload"});
  }
  if (row[1] != "t") {
    found.Add(Finding::kWarning, "readers",
              {fmt::format("there is no role {}, and only its members can log in to a mirror", group),
               "create it and grant it to the readers, unless the mirrors set postgres.reader_group"});
  }
  if (row[2] != "t") {
    found.Add(
        Finding::kFailure, "primary",
        {"max_wal_senders leaves fewer than three connections: for the log, a base copy and the settings",
         "raise max_wal_senders and restart the server"});
  }
  if (const Result<> room = CheckRoomForRepairSlots(sql, config); !room)
    found.Add(Finding::kFailure, "slot", room.error());
  if (row[3] != "t") {
    found.Add(Finding::kFailure, "superuser",
              {"no superuser may log in, and a mirror needs one to check its standby",
               "give one LOGIN. It needs no password, and pg_hba.conf can go on rejecting it"});
  }
  const Inventory& inventory = checkup.inventory = TRY(PlantSurvey(config.conninfo).Take(sql));
  if (const auto trouble = SettingsTrouble(inventory)) {
    found.Add(Finding::kFailure, "settings", *trouble);
  } else {
    found.Ok("settings", fmt::format("the role sees them all, and {} will cross",
                                     inventory.settings.size() + inventory.restricted_settings.size()));
  }
  RightsSurvey rights(config.conninfo, config.server, {});
  TRY(rights.Read({}));
  if (rights.lacking_grants()) {
    found.Add(Finding::kFailure, "rights", *rights.lacking_grants());
  } else {
    found.Ok("rights", "the role sees every change to the readers' rights");
  }
  for (const std::string& unseen : inventory.unseen) {
    if (!unseen.starts_with("database ")) continue;
    found.Add(
        Finding::kWarning, "primary",
        {fmt::format("the role cannot look into {}, so mirrors cannot check its collations and extensions",
                     unseen),
         "admit the role in pg_hba.conf, and grant it CONNECT"});
  }
  if (inventory.unnamed_unseen > 0) {
    found.Add(Finding::kWarning, "primary",
              {fmt::format("the role has not looked into {} more databases", inventory.unnamed_unseen),
               "admit the role in pg_hba.conf, and grant it CONNECT"});
  }
  return {};
}

Result<> CheckFailovers(const PrimaryConfig& config, Checklist& found) {
  const SlotSurvey survey = TRY(SurveySlots(config, {}));
  for (const Error& fault : survey.primary_faults) found.Add(Finding::kFailure, "slot", fault);
  for (const auto& [name, silence, faults] : survey.others) {
    for (const Error& fault : faults) found.Add(Finding::kFailure, "standby", fault);
    if (silence) {
      found.Add(Finding::kWarning, "standby",
                {name + ": " + silence->message, "run this again once it answers"});
    } else if (faults.empty()) {
      found.Ok("standby", name + " has safe settings, admits the role to replication, and can keep its slot");
    }
  }
  if (survey.unreached) found.Add(Finding::kFailure, "standby", *survey.unreached);
  return {};
}

void CheckPrimary(PrimaryConfig config, const Shipped& shipped, Checkup& checkup) {
  Checklist& found = checkup.found;
  auto sql = [&]() -> Result<Connection> {
    config.server = TRY(FindPrimary(config.conninfo, {}, shipped));
    return Connection::Open(config.conninfo, PlantSession(config.server));
  }();
  if (!found.Expect(sql, "primary", "check primary.conninfo, the password and pg_hba.conf")) return;
  if (found.Expect(Primary::Connect(config, {}), "primary",
                   "pg_hba.conf must admit the role to replication")) {
    found.Ok("primary",
             fmt::format("PostgreSQL {}.{} admits the role to replication, and its settings are safe",
                         sql->server_version() / 10000, sql->server_version() % 10000));
  }
  if (!CheckVersion(sql->server_version())) return;
  found.Expect(CheckSlot(*sql, config.slot, checkup.running, found), "slot");
  found.Expect(CheckConfirming(*sql, found), "commits");
  found.Expect(Advise(*sql, config, checkup), "primary");
  found.Expect(CheckFailovers(config, found), "standby");
}

Result<Checklist> CheckDestination(const Endpoint& to, const LinkBudget& budget) {
  const uint32_t payload = TRY(LargestPayload(to));
  return JudgeRoute(to, TRY(FindRoute(to)), payload, budget);
}

}  // namespace

void CheckSender(const SenderConfig& config, Checkup& checkup) {
  NeedSpace(config, config.settings.quota, checkup);
  CheckPrimary(config.primary, Ledger::Load(RealDisk(), config.data_dir).value_or(Ledger{}).shipped(),
               checkup);
  // One that runs has judged that itself, as its own user.
  if (!checkup.running) checkup.found.Expect(CheckMachine(ThisBoot().machine, config.to), "machine");
  for (const Endpoint& to : config.to) {
    const auto judged = CheckDestination(to, config.settings.budget);
    if (checkup.found.Expect(judged, "route", "correct link.to")) checkup.found.Add(*judged);
  }
  checkup.found.Add(
      Finding::kUnknown, "far side",
      {"nothing here can tell whether packets arrive, whether a receiver has these keys, or how "
       "much the link loses",
       "run `pgdiode linktest` across the diode, and `pgdiode check` on the corporate side"});
}

}  // namespace pgdiode
