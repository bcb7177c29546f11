#include <fmt/ranges.h>

#include "base/text/json.h"
#include "base/units.h"
#include "cli/commands.h"
#include "ops/audit/disclosure.h"
#include "ops/node/config.h"
#include "primary/inventory/plant_settings.h"

namespace pgdiode {
namespace {

constexpr const char* kWhyGrants =
    "to list custom settings from the configuration files and the command line, and to tell which are "
    "restricted";

// What is so of every plant.
const Json& Facts() {
  // NOLINTBEGIN(bugprone-suspicious-missing-comma): these are long sentences
  static const Json facts = {
      {"in_the_log",
       {"Every change to every database, in the physical WAL, and all of each database in every base copy. "
        "Privileges and row security keep nothing back from whoever has a spool or a mirror's disk",
        "Rows that were deleted, updated or rolled back, and dropped columns, for as long as a page holds "
        "them",
        "Every role's password hash, including the sender's own",
        "User mappings, foreign servers and subscriptions, with their passwords in the clear",
        "Function bodies, comments, large objects, planner statistics, and settings made with ALTER ROLE or "
        "ALTER DATABASE",
        "In the inventory, the server-wide settings that belong to a session and that every role may read, "
        "custom "
        "ones too, and the restricted ones of extensions that mirrors preload",
        "The rules of the time zones that settings name and of the machine's own, the zones' abbreviations, "
        "and digests of other zones and of dictionaries' files",
        "Commit times, logical decoding messages, restore points, and timelines' history files"}},
      {"not_in_the_log",
       {"The rows of unlogged and temporary tables, though their definitions and statistics cross",
        "Configuration files, pg_hba.conf, TLS keys, server logs, replication slots and any stray file",
        "The server's own settings, such as archive_command and primary_conninfo",
        "The text of queries, and the sender's configuration, password file and signing key"}},
      {"in_beacons",
       {"The plant's clock, the cluster's system identifier, WAL positions, and whether the primary is "
        "attached",
        "When the primary was started, and the boot and uptime of the sender's machine",
        "The sizes and limits of the slot, the spool and the backlog, a base copy's progress, and the link's "
        "rate "
        "and loss budget",
        "When the log last forked, and the sender's current errors. These can name hosts, ports, roles, "
        "databases "
        "and paths, and quote the server's messages"}},
      {"visible_on_the_fibre",
       {"Packets' sizes and timing, which show how busy the plant is",
        "Each packet's type, key tag, session, counter and symbol names. All else is encrypted"}},
      {"written_to_the_plant",
       {"An empty commit every second, by which mirrors show their age: about 4 MB of WAL and 86,400 "
        "transaction numbers a day. So the plant is never idle. It skips no checkpoint, and archives a whole "
        "WAL "
        "segment at every archive_timeout",
        "Commits of one empty logical decoding message with the prefix pgdiode, in the sender's database, of "
        "104 bytes or a little more. With a synchronous standby there are 1 to 250 a second. Otherwise there "
        "is one when WAL has stayed unflushed for 0.3 s",
        "A physical replication slot, and a checkpoint before each base copy. No table, row or setting"}}};
  // NOLINTEND(bugprone-suspicious-missing-comma)
  return facts;
}

// Files that cross are summed by directory. Those that stay are named, unless their whole directory does.
Json FileGroups(const std::vector<PlantFile>& files, bool crossing, bool every_file) {
  const auto top = [](const PlantFile& file) { return file.path.substr(0, file.path.find('/') + 1); };
  std::set<std::string> mixed;
  for (const PlantFile& file : files) {
    if (file.crosses) mixed.insert(top(file));
  }
  std::map<std::string, std::pair<uint64_t, uint64_t>> groups;
  for (const PlantFile& file : files) {
    if (file.crosses != crossing) continue;
    std::string group = crossing                    ? file.path.substr(0, file.path.rfind('/') + 1)
                        : mixed.contains(top(file)) ? ""
                                                    : top(file);
    if (every_file || group.empty()) group = file.path;
    ++groups[group].first;
    groups[group].second += file.bytes;
  }
  Json list = Json::array();
  for (const auto& [path, sum] : groups)
    list.push_back({{"path", path}, {"files", sum.first}, {"bytes", sum.second}});
  return list;
}

// An application's or an extension's setting may be a secret.
Inventory WithoutCustomValues(Inventory inventory) {
  for (SettingValues* settings : {&inventory.settings, &inventory.restricted_settings}) {
    for (auto& [name, value] : *settings) {
      if (name.find('.') != std::string::npos) value = "(crosses, but is not shown here)";
    }
  }
  return inventory;
}

Result<Json> Report(const SenderConfig& config, const Path& pgdata, bool every_file) {
  const Disclosure plant = TRY(SurveyDisclosure(
      config.primary.conninfo, Ledger::Load(RealDisk(), config.data_dir).value_or(Ledger{}).shipped()));
  Json json = {{"historian", config.keys.verifier.historian()}};
  for (const char* list : {"to", "databases", "roles"}) json[list] = Json::array();
  for (const Endpoint& to : config.to) json["to"].push_back(to.Text());
  for (const auto& [name, bytes, mappings] : plant.databases) {
    json["databases"].push_back({{"name", name},
                                 {"bytes", bytes ? Json(*bytes) : Json()},
                                 {"user_mappings", mappings ? Json(*mappings) : Json()}});
  }
  for (const auto& [name, password] : plant.roles)
    json["roles"].push_back({{"name", name}, {"password", password}});
  json["subscriptions"] = plant.subscriptions;
  json["files"] = nullptr;
  if (!pgdata.empty()) {
    const std::vector<PlantFile> files = TRY(ListPlantFiles(pgdata));
    json["files"] = {{"cross", FileGroups(files, true, every_file)},
                     {"stay", FileGroups(files, false, every_file)}};
  }
  json["inventory"] = Json::parse(EncodeInventory(WithoutCustomValues(plant.inventory)));
  json["grants"] = {{"needed", SettingsGrants("ROLE")}, {"why", kWhyGrants}};
  json.update(Facts());
  return json;
}

// Names are the plant's users' text, and must not pose as lines of the report.
std::string Quoted(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

void PrintList(const char* heading, const Json& list, const std::function<std::string(const Json&)>& line) {
  fmt::print("\n{}\n", heading);
  for (const Json& item : list) fmt::print("  {}\n", line(item));
  if (list.empty()) fmt::print("  None\n");
}

void Print(const Json& report) {
  const auto sentence = [](const Json& text) { return "- " + text.get<std::string>() + "."; };
  fmt::print("What the sender of historian {} sends to {}\n", Quoted(report["historian"]),
             fmt::join(report["to"].get<std::vector<std::string>>(), ", "));
  PrintList("The log and base copies carry:", report["in_the_log"], sentence);
  PrintList("They do not carry:", report["not_in_the_log"], sentence);
  PrintList("Databases, all of which cross:", report["databases"], [](const Json& database) {
    const Json& mappings = database["user_mappings"];
    return fmt::format("{}: {}; {}", Quoted(database["name"]),
                       database["bytes"].is_null() ? "size unknown" : FormatBytes(database["bytes"]),
                       mappings.is_null() ? "this role cannot look inside"
                       : mappings.empty() ? "no user mappings"
                                          : "user mappings " + Quoted(mappings));
  });
  PrintList("Roles, and the hash of each one's password that crosses:", report["roles"],
            [](const Json& role) {
              const std::string password = TextAt(role, "password");
              return Quoted(role["name"]) + ": " +
                     (password == "unknown" ? "any that it has, which only a superuser can see" : password);
            });
  PrintList("Subscriptions, whose connection strings cross:", report["subscriptions"], Quoted);
  const auto group = [](const Json& files) {
    return fmt::format("{}: {}{}", Quoted(files["path"]),
                       TextAt(files, "path").ends_with('/') ? Quoted(files["files"]) + " in all, " : "",
                       FormatBytes(files["bytes"]));
  };
  if (report["files"].is_null()) {
    fmt::print("\nAdd --pgdata to list which files of the data directory cross, and which stay.\n");
  } else {
    PrintList("Files that cross in a base copy, besides a backup_label that the server makes:",
              report["files"]["cross"], group);
    PrintList("Files that stay. What pg_wal holds crosses as the log:", report["files"]["stay"], group);
  }
  fmt::print("\nThe inventory, which crosses every minute:\n");
  for (const auto& [name, value] : report["inventory"].items()) fmt::print("  {}: {}\n", name, Quoted(value));
  fmt::print("\nThe sender's role needs, {}:\n  {}\n", kWhyGrants, TextAt(report["grants"], "needed"));
  PrintList("Beacons, five a second, carry:", report["in_beacons"], sentence);
  PrintList("Someone who taps the fibre sees:", report["visible_on_the_fibre"], sentence);
  PrintList("The sender writes to the plant:", report["written_to_the_plant"], sentence);
}

}  // namespace

Action DeclareDisclose(CLI::App& app) {
  const auto* config = AddConfigOption(app, "sender's");
  auto* pgdata =
      app.add_option("--pgdata", "The primary's data directory, to list its files")->type_name("DIR");
  const auto* every_file =
      app.add_flag("--every-file")->description("Name each file, and not its directory")->needs(pgdata);
  const auto* json = app.add_flag("--json")->description("Print JSON");
  return [=]() -> Result<> {
    const Json report =
        TRY(Report(TRY(LoadSenderConfig(Value(config))), Value(pgdata), every_file->count() > 0));
    if (*json) {
      fmt::print("{}", Dump(report, 2));
    } else {
      Print(report);
    }
    return {};
  };
}

}  // namespace pgdiode
