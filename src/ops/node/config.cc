#include "ops/node/config.h"

#include "ops/node/node_settings.h"
#include "primary/connection.h"
#include "primary/inventory/operator_settings.h"
#include "primary/plant_checks.h"
#include "sender/link.h"
#include "sender/link_limits.h"
#include "standby/access/hub_access.h"

namespace pgdiode {
namespace {

constexpr double kMegabyte = 1 << 20;

// The keys that every node has. The key file is read last, so that a mistake in this file is reported first.
class Common {
 public:
  explicit Common(TomlFile& file) : file_(file), values_(ConfigValues::Read(file, CommonSettingList())) {}

  Path data_dir() const { return values_.File("data_dir"); }

  Result<NodeConfig> Finish(Role role) const {
    auto keys = LoadKeys(values_.File("key_file"));
    if (keys && keys->role != role) {
      return Fail(fmt::format("{} holds a {}'s keys, and this command needs a {}'s", values_.Text("key_file"),
                              RoleName(keys->role), RoleName(role)),
                  fmt::format("use the {}'s configuration, with a key_file that ends in .{}.key",
                              RoleName(role), RoleName(role)));
    }
    TRY(file_.Finish());
    return NodeConfig{TRY(std::move(keys)), data_dir(), values_.OptionalAddress("status_listen")};
  }

 private:
  TomlFile& file_;
  ConfigValues values_;
};

uint64_t BytesOf(const ConfigValues& values, const std::string& key) {
  return static_cast<uint64_t>(values.Number(key) * kMegabyte);
}

// Reads a sender's [link] or [link2], and adds its addresses to `all`.
LinkBudget Fibre(TomlFile& file, const std::string& table, std::vector<Endpoint>& all) {
  const ConfigValues values = ConfigValues::Read(file, FibreSettingList(), table + ".");
  const std::vector<Endpoint> to = values.Addresses("to");
  for (const Endpoint& address : to) {
    if (std::ranges::count(all, address.Text(), &Endpoint::Text) > 0)
      file.Complain(table + ".to", "has an address of link.to", "give each fibre its own");
  }
  all.insert(all.end(), to.begin(), to.end());
  // Each destination gets its own copy of every packet.
  const double copies = static_cast<double>(std::max<size_t>(to.size(), 1));
  return {values.Number("rate_mbit") * kMbit / copies, values.Number("loss_percent") / 100,
          FromSeconds(values.Number("burst_ms") / 1000),
          static_cast<uint32_t>(values.Whole("max_payload_bytes"))};
}

std::optional<ArchiveConfig> Archive(TomlFile& file, const ConfigValues& values) {
  if (!HasPair(file, "archive.listen", "archive.clients")) return std::nullopt;
  ArchiveConfig archive{values.Address("archive.listen"), values.File("archive.clients")};
  if (const auto loaded = LoadCertificates(archive.clients); !loaded)
    file.Complain("archive.clients", "is of no use: " + loaded.error().message, loaded.error().hint);
  return archive;
}

PrimaryConfig PrimaryOf(TomlFile& file, const ConfigValues& values) {
  PrimaryConfig primary{values.Text("primary.conninfo"), values.Text("primary.slot"),
                        FromSeconds(values.Number("primary.keep_old_rows_s")),
                        values.Flag("primary.ignore_subscriptions")};
  if (const auto valid = CheckSlotName(primary.slot); !valid)
    file.Complain("primary.slot", "is wrong: " + valid.error().message, valid.error().hint);
  if (const auto valid = CheckConninfo(primary.conninfo); !valid)
    file.Complain("primary.conninfo", "is malformed", valid.error().hint);
  if (!values.Has("primary.partner_slot")) return primary;
  primary.partner_slot = values.Text("primary.partner_slot");
  if (const auto valid = CheckSlotName(primary.partner_slot); !valid)
    file.Complain("primary.partner_slot", "is wrong: " + valid.error().message, valid.error().hint);
  if (primary.partner_slot == primary.slot)
    file.Complain("primary.partner_slot", "is this sender's own slot",
                  "give each sender a slot, and name the other's here");
  return primary;
}

}  // namespace

bool HasPair(TomlFile& file, const std::string& first, const std::string& second) {
  if (file.Has(first) != file.Has(second)) file.Complain(file.Has(first) ? second : first, "is missing");
  return file.Has(first) || file.Has(second);
}

TlsFiles ReadTls(TomlFile& file, const ConfigValues& values) {
  if (!HasPair(file, "tls.certificate", "tls.key")) return {};
  TlsFiles tls{values.File("tls.certificate"), values.File("tls.key")};
  if (const auto loaded = LoadIdentity(tls); !loaded)
    file.Complain("tls.certificate", "is of no use: " + loaded.error().message, loaded.error().hint);
  return tls;
}

Result<Role> ConfiguredRole(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  if (!file.Has("key_file")) return Fail(path.string() + ": key_file is missing");
  return TRY(LoadKeys(file.FilePath("key_file"))).role;
}

Result<SenderConfig> LoadSenderConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  const ConfigValues values = ConfigValues::Read(file, SenderSettingList());
  PrimaryConfig primary = PrimaryOf(file, values);
  std::vector<Endpoint> to;
  LinkBudget budget = Fibre(file, "link", to);
  // Both fibres carry the same packets, and either must do alone. A second one hides bursts and outlives a
  // cut. It is off because it needs a second diode: turn it on where there is one. See
  // journal/spare-sender.md.
  if (file.HasTable("link2")) {
    const LinkBudget second = Fibre(file, "link2", to);
    budget = {std::min(budget.bytes_per_second, second.bytes_per_second), std::max(budget.loss, second.loss),
              std::max(budget.burst, second.burst), std::min(budget.max_payload, second.max_payload)};
  }
  if (!primary.partner_slot.empty()) budget.bytes_per_second *= 1 - 2 * Link::kTrickle;
  CopySchedule schedule{.from_hour = static_cast<int>(values.Whole("copy.from_hour")),
                        .until_hour = static_cast<int>(values.Whole("copy.until_hour"))};
  if (schedule.from_hour == schedule.until_hour)
    file.Complain("copy.until_hour", "must differ from copy.from_hour");
  if (values.Has("copy.every_hours"))
    schedule.interval = FromSeconds(values.Number("copy.every_hours") * 3600);
  const SenderSettings settings{common.data_dir(), budget, BytesOf(values, "spool.quota_mb"), schedule,
                                BytesOf(values, "copy.patch_from_mb")};
  const NodeConfig node = TRY(common.Finish(Role::kSender));
  primary.setting_names = node.data_dir / "setting-names";
  primary.data_dir = node.data_dir;
  return SenderConfig{node, primary, to, settings, BackupOptions{BytesOf(values, "copy.max_mb_per_s")}};
}

Result<ReceiverConfig> LoadReceiverConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  const ConfigValues values = ConfigValues::Read(file, ReceiverSettingList());
  const auto link = values.OptionalAddress("link.listen");
  const std::vector<Endpoint> peers = values.Addresses("channel.peers");
  if (!link && peers.empty())
    file.Complain("link.listen", "is missing", "only a receiver with channel.peers can do without a fibre");
  const auto link2 = values.OptionalAddress("link2.listen");
  if (link2 && (!link || link->Text() == link2->Text()))
    file.Complain("link2.listen", "needs another address in link.listen", "give each fibre its own");
  const ReceiverSettings settings{
      common.data_dir(), BytesOf(values, "spool.quota_mb"), FromSeconds(values.Number("max_clock_skew_s")),
      Loan{values.Number("spool.borrow_percent") / 100}, [data_dir = common.data_dir()] {
        std::error_code error;
        const std::filesystem::space_info disk = std::filesystem::space(data_dir, error);
        return error ? 0 : disk.available;
      }};
  const Endpoint channel = values.Address("channel.listen");
  return ReceiverConfig{TRY(common.Finish(Role::kReceiver)), link, channel, peers, settings, link2};
}

std::map<std::string, std::string> ReadOperatorSettings(TomlFile& file, const ConfigValues& values,
                                                        const std::vector<std::string>& also_allowed) {
  std::map<std::string, std::string> settings = values.Table("postgres.settings");
  for (const auto& [name, value] : settings) {
    if (std::ranges::count(also_allowed, name) > 0) continue;
    if (const auto valid = CheckOperatorSetting(name, value); !valid)
      file.Complain("postgres.settings." + name, valid.error().message, valid.error().hint);
  }
  return settings;
}

Result<MirrorConfig> LoadMirrorConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  const ConfigValues values = ConfigValues::Read(file, MirrorSettingList());
  if (values.Text("name").size() > 63) file.Complain("name", "must be at most 63 bytes long");

  StandbyConfig standby;
  const Endpoint readers = values.Address("postgres.listen");
  standby.host = readers.host;
  standby.port = readers.port;
  standby.root = RootDirectory(values.File("postgres.root"));
  standby.bin_dir = values.File("postgres.bin_dir");
  standby.role = values.Text("role") == "live" ? StandbyConfig::kLive : StandbyConfig::kAudit;
  standby.reader_group = values.Text("postgres.reader_group");
  standby.shared_buffers_mb = values.Whole("postgres.shared_buffers_mb");
  standby.waypoint_mb = values.Whole("postgres.waypoint_mb");
  standby.reader_memory_mb = values.Whole("postgres.reader_memory_mb");
  standby.scrub_within = FromSeconds(3600 * values.Number("postgres.scrub_hours"));
  standby.max_connections = static_cast<int>(values.Whole("postgres.max_connections"));
  standby.settings = ReadOperatorSettings(file, values);
  standby.hub_roles = values.Words("hub.roles");
  if (const auto valid = CheckHubRoles(standby.hub_roles); !valid)
    file.Complain("hub.roles", "is wrong: " + valid.error().message, valid.error().hint);
  standby.log_readers = values.Text("log.readers");
  standby.node_name = values.Text("name");
  standby.tls = ReadTls(file, values);
  const std::optional<ArchiveConfig> archive = Archive(file, values);
  const NodeConfig node = TRY(common.Finish(Role::kMirror));
  standby.channel_keys = *node.keys.channel;
  return MirrorConfig{node,
                      values.Text("name"),
                      values.Addresses("channel.receivers"),
                      values.OptionalAddress("channel.listen"),
                      values.Addresses("channel.siblings"),
                      FromSeconds(values.Number("max_clock_skew_s")),
                      standby,
                      archive,
                      values.Text("at_a_gap") == "reseed"};
}

}  // namespace pgdiode
