#include "cli/commands.h"
#include "site/substation.h"

namespace pgdiode {
namespace {

// An option that sets a number in the sender's file, where its range is checked.
CLI::Option* AddSetting(CLI::App& app, Substation& substation, const char* name, const char* key,
                        const char* help) {
  const auto set = [&substation, key](const double& number) { substation.settings[key] = number; };
  return app.add_option_function<double>(name, set, help)->type_name("NUMBER");
}

void AddSenderOptions(CLI::App& app, Substation& substation) {
  const auto set_to = [&substation](const std::vector<std::string>& to) {
    substation.settings["link.to"] = to;
  };
  app.add_option_function<std::vector<std::string>>("--to", set_to, "The receivers' end of the diode")
      ->required()
      ->type_name("ADDRESS");
  AddSetting(app, substation, "--rate-mbit", "link.rate_mbit",
             "The whole fibre's rate, from `pgdiode linktest`")
      ->required();
  AddSetting(app, substation, "--loss-percent", "link.loss_percent", "Random loss to ride out");
  AddSetting(app, substation, "--burst-ms", "link.burst_ms", "The longest total loss to ride out");
  AddSetting(app, substation, "--max-payload-bytes", "link.max_payload_bytes", "The largest UDP payload");
  substation.settings["spool.quota_mb"] = 10'000.0;
  AddSetting(app, substation, "--quota-mb", "spool.quota_mb", "The spool's size, from `pgdiode plan`")
      ->default_str("10000");
  const auto set_slot = [&substation](const std::string& slot) {
    substation.settings["primary.slot"] = slot;
  };
  app.add_option_function<std::string>("--slot", set_slot, "The sender's replication slot")
      ->type_name("NAME");
  AddSetting(app, substation, "--keep-old-rows-s", "primary.keep_old_rows_s",
             "Have the plant keep old rows so long, so that live mirrors cancel no shorter report");
}

}  // namespace

Action DeclarePrepare(CLI::App& app) {
  const auto substation = std::make_shared<Substation>();
  substation->grants.schemas = {"public"};
  app.add_option("--historian", substation->historian, "Its name")->required()->type_name("NAME");
  app.add_option("--database", substation->grants.databases, "Each database that readers may enter")
      ->required()
      ->type_name("NAME");
  app.add_option("--schema", substation->grants.schemas, "Each schema that they may read there")
      ->type_name("NAME")
      ->capture_default_str();
  app.add_option("--hub-role", substation->grants.hub_roles,
                 "Make this reader, for a hub's people to read as")
      ->type_name("NAME");
  app.add_option("--out", substation->out, "Where to write the file to carry across")
      ->required()
      ->type_name("DIR");
  AddSenderOptions(app, *substation);
  app.add_option("--primary", substation->primary,
                 "A superuser's connection string. By default, this machine's server")
      ->type_name("CONNINFO");
  const auto* sql = app.add_option("--sql", "Whether to run the SQL, only print it, or skip it")
                        ->check(CLI::IsMember({"apply", "print", "skip"}))
                        ->default_str("apply");
  app.add_option("--slot-limit-gb", substation->grants.slot_limit_gb,
                 "Set max_slot_wal_keep_size. By default 50, if the server has no limit and no slot")
      ->check(CLI::Range(1, 1'000'000));
  const auto* no_start =
      app.add_flag("--no-start")
          ->description("Hold the historian back, until the command is repeated without this");
  app.add_option("--config-dir", substation->config_dir, "The directory of keys/ and sender/")
      ->type_name("DIR")
      ->capture_default_str();
  app.add_option("--data-dir", substation->data_dir, "Where to make the sender's directory")
      ->type_name("DIR")
      ->capture_default_str();
  return [=] {
    if (Value(sql) == "print") substation->sql = Substation::Sql::kPrint;
    if (Value(sql) == "skip") substation->sql = Substation::Sql::kSkip;
    substation->start = !*no_start;
    return PrepareSubstation(*substation);
  };
}

}  // namespace pgdiode
