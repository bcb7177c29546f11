#include "site/substation.h"

#include <fmt/ranges.h>
#include <pwd.h>

#include <csignal>

#include "base/text/printable.h"
#include "ops/commission/check.h"
#include "ops/keys/key_changes.h"
#include "ops/node/data_dir.h"
#include "ops/node/node_settings.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "sender/node/sender_node.h"
#include "site/acting_as.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

constexpr uint16_t kFirstStatusPort = 6201;
constexpr const char* kHeldSuffix = ".held";  // No sender takes up such a file.

const SettingList& SenderFileSettings() {
  static const SettingList settings = [] {
    SettingList link = FibreSettingList();
    for (SettingSpec& spec : link) spec.key = "link." + spec.key;
    return CommonSettingList() + SenderSettingList() + link;
  }();
  return settings;
}

// A local server knows root by no role, and admits its own user by peer authentication.
ActingAs AsPostgres(const std::string& conninfo) {
  const passwd* user = getpwnam("postgres");  // NOLINT(concurrency-mt-unsafe): there is one thread
  const auto servers = ListServers(conninfo).value_or(std::vector<ServerAddress>());
  const bool local = std::ranges::all_of(servers, [](const ServerAddress& server) {
    return server.at("hostaddr").empty() && (server.at("host").empty() || server.at("host").starts_with('/'));
  });
  return user != nullptr && local ? ActingAs(user->pw_uid, user->pw_gid) : ActingAs(0, 0);
}

// So that the checks connect as the service will.
void ForgetLibpqVariables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with("PG") && !text.starts_with("PGDIODE"))
      names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());  // NOLINT(concurrency-mt-unsafe): one thread
}

std::vector<std::string> NeedsOfMirrors(const Inventory& inventory) {
  std::vector<std::string> needs = {
      fmt::format("PostgreSQL {} on {}", inventory.version / 10000, inventory.machine)};
  for (const Inventory::Collation& collation : inventory.collations) {
    if (collation.provider == "builtin" || collation.locale == "C" || collation.locale == "POSIX") continue;
    needs.push_back(fmt::format("the locale {} of {}{}", collation.locale,
                                collation.provider == "icu" ? "ICU" : "the C library",
                                collation.version.empty() ? "" : ", at version " + collation.version));
  }
  for (const Inventory::Extension& extension : inventory.extensions) {
    if (extension.name != "plpgsql")
      needs.push_back(fmt::format("the extension {} {}", extension.name, extension.version));
  }
  for (std::string& need : needs) need = fmt::format("{}{}.", kNeedsPrefix, Printable(need));
  return needs;
}

// The files of all historians, also of those that are held back.
std::vector<Path> HistoriansFiles(const Path& sender_dir) {
  std::vector<Path> files = ListConfigFiles({sender_dir}).value_or(std::vector<Path>());
  for (const std::string& name : RealDisk().List(sender_dir).value_or(std::vector<std::string>())) {
    if (name.ends_with(kHeldSuffix)) files.push_back(sender_dir / name);
  }
  return files;
}

std::optional<ConfigValues> ValuesIn(const Path& path) {
  Result<TomlFile> file = TomlFile::Load(path);
  return file ? std::optional(ConfigValues::Read(*file, SenderFileSettings())) : std::nullopt;
}

class Preparation {
 public:
  explicit Preparation(Substation substation)
      : substation_(std::move(substation)),
        key_dir_(absolute(substation_.config_dir) / "keys"),
        sender_dir_(absolute(substation_.config_dir) / "sender"),
        config_(sender_dir_ / (substation_.historian + ".toml")),
        held_(config_.string() + kHeldSuffix),
        draft_(sender_dir_ / ("." + config_.filename().string())),
        passfile_(key_dir_ / (substation_.historian + ".pgpass")),
        others_(HistoriansFiles(sender_dir_)) {
    std::erase(others_, config_);
    std::erase(others_, held_);
  }

  Result<> Run() {
    TRY(Configure());
    if (substation_.start) TRY(CheckOthersService());
    substation_.grants.password = TRY(KeepPassword());
    if (substation_.sql == Substation::Sql::kPrint) {
      fmt::print("-- Run this in psql as a superuser. Then repeat the command with --sql=skip.\n{}",
                 TRY(PlantScript(substation_.grants)));
      return {};
    }
    if (substation_.sql == Substation::Sql::kApply) {
      const ActingAs postgres = AsPostgres(substation_.primary);
      TRY(ApplyPlantSql(substation_.grants, substation_.primary));
    }
    ForgetLibpqVariables();
    if (!substation_.grants.hub_roles.empty()) {
      Connection sql = TRY(ConnectAsSender());
      TRY(CheckHubRoles(sql, substation_.grants.hub_roles));
    }
    TRY(ChooseSlot());
    TRY(WriteConfigFile(draft_, Text()));
    TRY(MakeKeysAndCheck(draft_));
    TRY(WriteEnrolment());
    const bool held = !substation_.start && !RealDisk().Exists(config_);
    TRY(WriteConfigFile(held ? held_ : config_, Text()));
    TRY(RealDisk().Remove(draft_));
    if (held) {
      fmt::print("Wrote {}. Nothing of it crosses until you repeat this command without --no-start.\n",
                 held_.string());
    } else {
      if (RealDisk().Exists(held_)) TRY(RealDisk().Remove(held_));
      fmt::print("Wrote {}.\n", config_.string());
    }
    if (values_.Number("primary.keep_old_rows_s") == 0) {
      fmt::print(
          "If the plant updates rows all the time, live mirrors will cancel reports that take a few seconds. "
          "To spare them, set primary.keep_old_rows_s = 30 there now, since only the plant side can.\n");
    }
    return substation_.start ? StartSender() : Result<>();
  }

 private:
  Result<> Configure() {
    const std::string& name = substation_.historian;
    TRY(CheckHistorianName(name));
    for (const Path& directory : {key_dir_, sender_dir_})
      TRY(WithHint(RealDisk().List(directory), "install pgdiode's package, and run this as root"));
    TRY(WithHint(RealDisk().List(substation_.out), "mount the medium that is to carry the enrolment"));
    for (const auto& [key, value] : substation_.settings) values_.Set(key, value);
    values_.Set("key_file", (key_dir_ / (name + ".sender.key")).string());
    values_.Set("data_dir", (absolute(substation_.data_dir) / (name + ".sender")).string());
    values_.Set("status_listen", StatusAddress().Text());
    values_.Set("primary.conninfo", TRY(SenderConninfo(substation_.primary, passfile_)));
    for (const Path& earlier : {draft_, held_, config_}) {
      const std::optional<ConfigValues> values = ValuesIn(earlier);
      if (values && !substation_.settings.contains("primary.slot") &&
          values->given().contains("primary.slot"))
        values_.Set("primary.slot", values->Text("primary.slot"));
    }
    TomlFile file = TRY(TomlFile::Parse(Text(), config_));
    ConfigValues::Read(file, SenderFileSettings());
    TRY(file.Finish());
    for (const Path& path : {config_, held_}) {
      if (RealDisk().Exists(path) && RealDisk().ReadFile(path).value_or("") != Text()) {
        return Fail(path.string() + " exists already, with other settings",
                    fmt::format("edit it, {}and reload the sender. Nothing was changed",
                                path == held_ ? "take .held off its name, " : ""));
      }
    }
    return {};
  }

  std::string Text() const {
    return "# A historian's sender. pgdiode.toml(5) has every key.\n" + values_.Toml();
  }

  // A historian that has no key yet has never had a slot. So if the usual one is there, it is another's.
  Result<> ChooseSlot() {
    if (values_.given().contains("primary.slot") || RealDisk().Exists(held_) || RealDisk().Exists(config_))
      return {};
    const std::string slot = values_.Text("primary.slot");
    const std::string conninfo = values_.Text("primary.conninfo");
    const auto names_it = [&](const Path& other) {
      const std::optional<ConfigValues> values = ValuesIn(other);
      return values && values->Text("primary.slot") == slot &&
             ListServers(values->Text("primary.conninfo")).value_or(std::vector<ServerAddress>()) ==
                 ListServers(conninfo).value_or(std::vector<ServerAddress>());
    };
    Connection sql = TRY(ConnectAsSender());
    if (std::ranges::any_of(others_, names_it) || TRY(ReadSlot(sql, slot))) {
      if (RealDisk().Exists(values_.File("key_file"))) {
        return Fail(fmt::format("nothing here shows whether the slot \"{}\" is this historian's", slot),
                    fmt::format("if it is, add --slot {}. Otherwise give --slot another name", slot));
      }
      values_.Set("primary.slot", fmt::format("pgdiode_{:08x}", static_cast<uint32_t>(RandomNumber())));
      fmt::print(
          "The slot \"{}\" is another sender's, so this one gets \"{}\". If that sender is gone for good, "
          "drop its slot.\n",
          slot, values_.Text("primary.slot"));
    }
    return {};
  }

  Result<Connection> ConnectAsSender() const {
    Result<Connection> sql = Connection::Open(values_.Text("primary.conninfo"), PlantSession({}));
    if (!sql) return Fail("no sender was set up: " + sql.error().message, MendHint());
    return sql;
  }

  std::string MendHint() const {
    return fmt::format(
        "mend that, and run this again. If the role {} was there before, put its password in {}", kSenderRole,
        passfile_.string());
  }

  // A second process would take the whole fibre's rate again.
  Result<> CheckOthersService() const {
    const auto runs = [](const Path& path) {
      Result<TomlFile> file = TomlFile::Load(path);
      return file && DataDirInUse(file->FilePath("data_dir"));
    };
    const auto running = std::ranges::find_if(others_, runs);
    if (running == others_.end() ||
        TRY(RunCommand({"systemctl", "is-active", "--quiet", "pgdiode-send"})) == 0)
      return {};
    return Fail(
        fmt::format("the sender of {} runs outside the service pgdiode-send, which is to run them all",
                    running->string()),
        "stop and disable its own service first. Nothing was changed");
  }

  // The one that it has already, or else the first port after those of the other senders.
  Endpoint StatusAddress() const {
    const auto address_in = [](const Path& path) {
      Result<TomlFile> file = TomlFile::Load(path);
      return file ? file->OptionalAddress("status_listen") : std::nullopt;
    };
    std::set<uint16_t> taken;
    for (const Path& other : others_) taken.insert(address_in(other).value_or(Endpoint{}).port);
    Endpoint unused{"127.0.0.1", kFirstStatusPort};
    while (taken.contains(unused.port)) ++unused.port;
    return address_in(config_).value_or(unused);
  }

  Result<std::string> KeepPassword() const {
    const ActingAs owner = ActingAs::OwnerOf(key_dir_);
    const std::string prefix = fmt::format("*:*:*:{}:", kSenderRole);
    if (!RealDisk().Exists(passfile_))
      TRY(RealDisk().ReplaceFile(passfile_, prefix + RandomPassword() + "\n"));
    const std::string line = TRY(RealDisk().ReadFile(passfile_));
    if (!line.starts_with(prefix))
      return Fail(fmt::format("{} does not begin with {}", passfile_.string(), prefix));
    return line.substr(prefix.size(), line.find_first_of("\r\n") - prefix.size());
  }

  Result<> MakeKeysAndCheck(const Path& draft) {
    const ActingAs owner = ActingAs::OwnerOf(key_dir_);
    if (!RealDisk().Exists(values_.File("key_file"))) {
      const KeyChange made = TRY(GenerateKeys(substation_.historian, key_dir_));
      TRY(RealDisk().Remove(made.written.at(Holder::kEnrolment)));
    }
    enrolment_ = TRY(KeyFile::Read(values_.File("key_file"))).For(Holder::kEnrolment);
    Checkup checkup = CheckNode(draft);
    if (checkup.space) checkup.found.Add(JudgeSpace({*checkup.space}));
    std::vector<Path> all = others_;
    all.push_back(draft);
    checkup.found.Expect(CheckSharing(all), "config");
    if (checkup.found.Count(Finding::kFailure) == 0) checkup.found.Add(CheckFibres(all));
    fmt::print("{}\n", checkup.found.Text());
    if (checkup.found.Count(Finding::kFailure) > 0) {
      return Fail("the check has failed, so no sender was set up", MendHint());
    }
    needs_ = NeedsOfMirrors(checkup.inventory);
    return {};
  }

  Result<> WriteEnrolment() const {
    const Path path = substation_.out / enrolment_.UsualName();
    TRY(enrolment_.Write(path));
    TRY(RealDisk().ReplaceFile(
        path, fmt::format("{}\n# {}{}\n# {}\n", TRY(RealDisk().ReadFile(path)), kDatabasePrefix,
                          Printable(substation_.grants.databases.at(0)), fmt::join(needs_, "\n# "))));
    fmt::print("{}{}\n", enrolment_.Fingerprints(), fmt::join(needs_, "\n"));
    fmt::print("Wrote {}, which is secret. Carry it across, and give it to `pgdiode site add`.\n",
               path.string());
    return {};
  }

  // A sender that runs already takes up the new file, and its other historians go on.
  Result<> StartSender() const {
    for (const char* verb : {"enable", "reload-or-restart"}) {
      if (TRY(RunCommand({"systemctl", verb, "pgdiode-send"})) == 0) continue;
      return Fail(DataDirInUse(values_.File("data_dir"))
                      ? "this historian's sender runs, but the service pgdiode-send reports a fault"
                      : "the service pgdiode-send has not taken up the historian",
                  "`journalctl -u pgdiode-send` says why");
    }
    fmt::print("The sender is running.\n");
    return {};
  }

  Substation substation_;
  const Path key_dir_;
  const Path sender_dir_;
  const Path config_;
  const Path held_;
  // The sender takes no file whose name begins with a dot. A failed run leaves it, for the name of its slot.
  const Path draft_;
  const Path passfile_;
  std::vector<Path> others_;  // The files of the sender's other historians.
  ConfigValues values_{SenderFileSettings()};
  KeyFile enrolment_;
  std::vector<std::string> needs_;
};

}  // namespace

Result<> PrepareSubstation(Substation substation) {
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  return Preparation(std::move(substation)).Run();
}

}  // namespace pgdiode
