#include "ops/node/config.h"

#include "base/text/toml_file.h"
#include "postgres/client/connection.h"
#include "postgres/client/plant_checks.h"
#include "sender/link.h"
#include "sender/link_limits.h"

namespace pgdiode {
namespace {

constexpr double kMegabyte = 1 << 20;

// The keys that every node has. The key file is read last, so that a mistake in this file is reported first.
class Common {
 public:
  explicit Common(TomlFile& file)
      : file_(file),
        key_file_(file.FilePath("key_file")),
        data_dir_(file.FilePath("data_dir")),
        status_(file.OptionalAddress("status_listen")) {}

  const Path& data_dir() const { return data_dir_; }

  Result<NodeConfig> Finish(Role role) const {
    auto keys = LoadKeys(key_file_);
    if (keys && keys->role != role) {
      return Fail(fmt::format("{} holds a {}'s keys, and this command needs a {}'s", key_file_.string(),
                              RoleName(keys->role), RoleName(role)),
                  fmt::format("use the {}'s configuration, with a key_file that ends in .{}.key",
                              RoleName(role), RoleName(role)));
    }
    TRY(file_.Finish());
    return NodeConfig{TRY(std::move(keys)), data_dir_, status_};
  }

 private:
  TomlFile& file_;
  Path key_file_;
  Path data_dir_;
  std::optional<Endpoint> status_;
};

uint64_t Quota(TomlFile& file) {
  return static_cast<uint64_t>(file.Number("spool.quota_mb", 16, 1e8) * kMegabyte);
}

// Reads a sender's [link] or [link2], and adds its addresses to `all`.
LinkBudget Fibre(TomlFile& file, const std::string& table, std::vector<Endpoint>& all) {
  const std::vector<Endpoint> to = file.Addresses(table + ".to", 1);
  for (const Endpoint& address : to) {
    if (std::ranges::count(all, address.Text(), &Endpoint::Text) > 0)
      file.Complain(table + ".to", "has an address of link.to", "give each fibre its own");
  }
  all.insert(all.end(), to.begin(), to.end());
  // Each destination gets its own copy of every packet.
  const double copies = static_cast<double>(std::max<size_t>(to.size(), 1));
  return {
      file.Number(table + ".rate_mbit", kLeastMbit, kMostMbit) * kMbit / copies,
      file.Number(table + ".loss_percent", 0, 100 * kMostLoss, 2) / 100,
      FromSeconds(file.Number(table + ".burst_ms", 0, 1000 * Seconds(kLongestBurst), 300) / 1000),
      static_cast<uint32_t>(file.Whole(table + ".max_payload_bytes", kLeastPayload, kMostPayload, 1472)),
  };
}

Duration MaxSkew(TomlFile& file) { return FromSeconds(file.Number("max_clock_skew_s", 1, 60, 2)); }

TlsFiles Tls(TomlFile& file) {
  if (!file.Has("tls.certificate") && !file.Has("tls.key")) return {};
  TlsFiles tls{file.FilePath("tls.certificate"), file.FilePath("tls.key")};
  if (const auto loaded = LoadIdentity(tls); !loaded)
    file.Complain("tls.certificate", "is of no use: " + loaded.error().message, loaded.error().hint);
  return tls;
}

std::optional<ArchiveConfig> Archive(TomlFile& file) {
  if (!file.Has("archive.listen") && !file.Has("archive.clients")) return std::nullopt;
  ArchiveConfig archive{file.Address("archive.listen"), file.FilePath("archive.clients")};
  if (const auto loaded = LoadCertificates(archive.clients); !loaded)
    file.Complain("archive.clients", "is of no use: " + loaded.error().message, loaded.error().hint);
  return archive;
}

}  // namespace

Result<Role> ConfiguredRole(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  if (!file.Has("key_file")) return Fail(path.string() + ": key_file is missing");
  return TRY(LoadKeys(file.FilePath("key_file"))).role;
}

Result<SenderConfig> LoadSenderConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  // Keeping old rows took cancelled queries from 1.2% to 0.05%. It is off because the plant's tables then
  // grow. Turn it on where a table is rewritten all the time. See journal/readers-against-replay.md.
  PrimaryConfig primary{file.Text("primary.conninfo"), file.Text("primary.slot", "pgdiode"),
                        FromSeconds(file.Number("primary.keep_old_rows_s", 0, 60, 0))};
  if (const auto valid = CheckSlotName(primary.slot); !valid)
    file.Complain("primary.slot", "is wrong: " + valid.error().message, valid.error().hint);
  if (const auto valid = CheckConninfo(primary.conninfo); !valid)
    file.Complain("primary.conninfo", "is malformed", valid.error().hint);
  std::vector<Endpoint> to;
  LinkBudget budget = Fibre(file, "link", to);
  // Both fibres carry the same packets, and either must do alone. A second one hides bursts and outlives a
  // cut. It is off because it needs a second diode: turn it on where there is one. See
  // journal/spare-sender.md.
  if (file.Has("link2")) {
    const LinkBudget second = Fibre(file, "link2", to);
    budget = {std::min(budget.bytes_per_second, second.bytes_per_second), std::max(budget.loss, second.loss),
              std::max(budget.burst, second.burst), std::min(budget.max_payload, second.max_payload)};
  }
  // A spare takes over in 2 s when the sender's machine dies. It is off because it needs a second machine and
  // slot. Turn it on where nobody can come quickly. See journal/spare-sender.md.
  if (file.Has("primary.partner_slot")) {
    primary.partner_slot = file.Text("primary.partner_slot");
    if (const auto valid = CheckSlotName(primary.partner_slot); !valid)
      file.Complain("primary.partner_slot", "is wrong: " + valid.error().message, valid.error().hint);
    if (primary.partner_slot == primary.slot)
      file.Complain("primary.partner_slot", "is this sender's own slot",
                    "give each sender a slot, and name the other's here");
    budget.bytes_per_second *= 1 - 2 * Link::kTrickle;
  }
  CopySchedule schedule{.from_hour = static_cast<int>(file.Whole("copy.from_hour", 0, 23, 0)),
                        .until_hour = static_cast<int>(file.Whole("copy.until_hour", 1, 24, 24))};
  if (schedule.from_hour == schedule.until_hour)
    file.Complain("copy.until_hour", "must differ from copy.from_hour");
  // Regular copies let fewer than three mirrors prove their pages, and keep receivers' spools small. They are
  // off because each reads the whole plant. Turn them on in either case. See
  // journal/copies-that-resume-and-patch.md.
  if (file.Has("copy.every_hours"))
    schedule.interval = FromSeconds(file.Number("copy.every_hours", 0, 1e5) * 3600);
  const SenderSettings settings{
      common.data_dir(), budget, Quota(file), schedule,
      static_cast<uint64_t>(file.Number("copy.patch_from_mb", 0, 1e9, 1000) * kMegabyte)};
  const BackupOptions backup{
      static_cast<uint64_t>(file.Number("copy.max_mb_per_s", 1, 1024, 64) * kMegabyte)};
  const NodeConfig node = TRY(common.Finish(Role::kSender));
  primary.setting_names = node.data_dir / "setting-names";
  return SenderConfig{node, primary, to, settings, backup};
}

Result<ReceiverConfig> LoadReceiverConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  const auto link = file.OptionalAddress("link.listen");
  const Endpoint channel = file.Address("channel.listen");
  const std::vector<Endpoint> peers = file.Addresses("channel.peers", 0);
  if (!link && peers.empty())
    file.Complain("link.listen", "is missing", "only a receiver with channel.peers can do without a fibre");
  const auto link2 = file.OptionalAddress("link2.listen");
  if (link2 && (!link || link->Text() == link2->Text()))
    file.Complain("link2.listen", "needs another address in link.listen", "give each fibre its own");
  const ReceiverSettings settings{common.data_dir(), Quota(file), MaxSkew(file)};
  return ReceiverConfig{TRY(common.Finish(Role::kReceiver)), link, channel, peers, settings, link2};
}

Result<MirrorConfig> LoadMirrorConfig(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  const Common common(file);
  const std::string name = file.Text("name");
  if (name.size() > 63) file.Complain("name", "must be at most 63 bytes long");
  const std::vector<Endpoint> receivers = file.Addresses("channel.receivers", 1);
  const auto channel = file.OptionalAddress("channel.listen");
  const std::vector<Endpoint> siblings = file.Addresses("channel.siblings", 0);
  const Duration max_skew = MaxSkew(file);

  StandbyConfig standby;
  const Endpoint readers = file.Address("postgres.listen");
  standby.host = readers.host;
  standby.port = readers.port;
  if (!file.Text("postgres.bin_dir", "").empty()) standby.bin_dir = file.FilePath("postgres.bin_dir");
  standby.role =
      file.Choice("role", {"live", "audit"}) == "live" ? StandbyConfig::kLive : StandbyConfig::kAudit;
  standby.reader_group = file.Text("postgres.reader_group", standby.reader_group);
  standby.shared_buffers_mb = file.Whole("postgres.shared_buffers_mb", 16, 1e7, standby.shared_buffers_mb);
  standby.reader_memory_mb = file.Whole("postgres.reader_memory_mb", 64, 1e7, standby.reader_memory_mb);
  standby.scrub_within = FromSeconds(
      3600 * file.Number("postgres.scrub_hours", 0.001, 720, Seconds(standby.scrub_within) / 3600));
  standby.max_connections =
      static_cast<int>(file.Whole("postgres.max_connections", 1, 10'000, standby.max_connections));
  standby.tls = Tls(file);
  const std::optional<ArchiveConfig> archive = Archive(file);
  const bool skips_gaps = file.Choice("at_a_gap", {"halt", "reseed"}) == "reseed";
  return MirrorConfig{TRY(common.Finish(Role::kMirror)),
                      name,
                      receivers,
                      channel,
                      siblings,
                      max_skew,
                      standby,
                      archive,
                      skips_gaps};
}

}  // namespace pgdiode
