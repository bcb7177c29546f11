#include "ops/keys/key_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "base/text/toml_file.h"
#include "pgformat/lsn.h"
#include "standby/access/hub_access.h"

namespace pgdiode {
namespace {

constexpr int kFormat = 1;
constexpr const char* kCopyAgain =
    "copy the file again from where `pgdiode keygen` or `pgdiode enrol` wrote it";

struct Share {
  const char* name;
  bool signing, link, channel;
  const char* warning;
  const char* channel_field = "channel_key";
};
constexpr std::array kShares = {
    Share{"sender", true, true, false, "It can sign. Keep it secret, and on the plant side."},
    Share{"receiver", false, true, true, "Keep it secret."},
    Share{"mirror", false, false, true, "Keep it secret."},
    Share{"enrolment", false, true, false, "Keep it secret, and delete it after `pgdiode enrol`."},
    Share{"auditor", false, false, false, "It opens exports, so keep it apart from them."},
    Share{"hub", false, false, true, "It logs in to mirrors. Keep it secret.", "hub_key"},
};

const Share& ShareOf(Holder holder) { return kShares.at(static_cast<size_t>(holder)); }

std::string Hex(ByteView bytes) { return boost::algorithm::hex_lower(std::string(AsText(bytes))); }

// The tables of a file, and its checksum. A mistyped key would otherwise look like a stranger on the link.
struct Body {
  explicit Body(const KeyFile& file) {
    hash.Add(AsBytes(file.historian));
    for (size_t i = 0; i < file.plant.size(); ++i) {
      const PlantKey& key = file.plant[i];
      text += fmt::format("\n[plant.{}]  # {}\n", i + 1, FormatKeyId(key.id()));
      Add("public_key", Hex(key.key));
      if (key.signing) Add("signing_key", Hex(key.signing->bytes()));
      if (key.link) Add("link_key", Hex(key.link->bytes()));
      if (!key.link && key.exports) Add("export_key", Hex(key.exports->bytes()));
      if (!key.revoked_at) continue;
      Add("revoked_in_cluster", std::to_string(key.revoked_at->system_id));
      Add("revoked_after", FormatLsn(key.revoked_at->lsn));
      if (!key.abandoned_at) continue;
      Add("abandoned_in_cluster", std::to_string(key.abandoned_at->system_id));
      Add("abandoned_after", FormatLsn(key.abandoned_at->lsn));
    }
    for (size_t i = 0; i < file.channel.size(); ++i) {
      text += fmt::format("\n[channel.{}]\n", i + 1);
      Add("id", FormatKeyId(file.channel[i].id));
      if (file.channel[i].secret)
        Add(ShareOf(file.holder).channel_field, Hex(file.channel[i].secret->bytes()));
    }
  }
  ~Body() { OPENSSL_cleanse(text.data(), text.size()); }

  void Add(std::string_view name, std::string_view value) {
    text += fmt::format("{} = \"{}\"\n", name, value);
    hash.Add(AsBytes(value));
  }
  std::string Checksum() const { return Hex(hash.value()).substr(0, 8); }

  std::string text;
  Sha256 hash;
};

template <size_t N>
std::array<uint8_t, N> ReadHex(TomlFile& file, const std::string& name) {
  std::string text = boost::trim_copy(file.Text(name));
  std::array<uint8_t, N> bytes{};
  if (text.size() == 2 * N && text.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos) {
    boost::algorithm::unhex(text, bytes.begin());
  } else {
    file.Complain(name, fmt::format("must be {} hexadecimal digits", 2 * N), kCopyAgain);
  }
  OPENSSL_cleanse(text.data(), text.size());
  return bytes;
}

std::optional<Secret> ReadSecret(TomlFile& file, const std::string& name) {
  if (!file.Has(name)) return std::nullopt;
  auto bytes = ReadHex<Secret::kSize>(file, name);
  const Secret secret(bytes);
  OPENSSL_cleanse(bytes.data(), bytes.size());
  return secret;
}

// A value that cannot be read shows as a wrong checksum.
std::optional<Extent> ReadExtent(TomlFile& file, const std::string& prefix) {
  const std::string cluster = boost::trim_copy(file.Text(prefix + "_in_cluster", ""));
  const std::string after = boost::trim_copy(file.Text(prefix + "_after", ""));
  if (cluster.empty() && after.empty()) return std::nullopt;
  Extent extent{.lsn = ParseLsn(after).value_or(UINT64_MAX)};
  std::from_chars(cluster.data(), cluster.data() + cluster.size(), extent.system_id);
  return extent;
}

void ReadKeys(TomlFile& file, const Share& share, KeyFile& keys) {
  for (std::string table = "plant.1."; keys.plant.empty() || file.Has(table + "public_key");
       table = fmt::format("plant.{}.", keys.plant.size() + 1)) {
    PlantKey& key = keys.plant.emplace_back();
    key.key = ReadHex<sizeof(PublicKey)>(file, table + "public_key");
    if (share.signing) key.signing = ReadSecret(file, table + "signing_key");
    if (share.link) key.link = ReadSecret(file, table + "link_key");
    if (!key.link) key.exports = ReadSecret(file, table + "export_key");
    key.revoked_at = ReadExtent(file, table + "revoked");
    key.abandoned_at = ReadExtent(file, table + "abandoned");
  }
  for (std::string table = "channel.1."; share.channel && file.Has(table + "id");
       table = fmt::format("channel.{}.", keys.channel.size() + 1)) {
    keys.channel.push_back({ByteReader(ReadHex<sizeof(KeyId)>(file, table + "id")).U32(),
                            ReadSecret(file, table + share.channel_field)});
  }
}

bool Complete(const KeyFile& keys) {
  const Share& share = ShareOf(keys.holder);
  const auto usable = [](const ChannelKey& key) { return key.secret.has_value(); };
  return (!share.signing || (keys.Signing() && keys.Signing()->link)) &&
         (!share.channel || std::ranges::any_of(keys.channel, usable));
}

}  // namespace

const char* HolderName(Holder holder) { return ShareOf(holder).name; }

std::string PlantKey::Fingerprint() const {
  Sha256 hash;
  hash.Add(key);
  const std::string hex = Hex(hash.value());
  return fmt::format("{} {} {} {}", hex.substr(0, 8), hex.substr(8, 8), hex.substr(16, 8), hex.substr(24, 8));
}

std::string KeyState::Text() const {
  return fmt::format("{} is {}{}", Name(), state,
                     until.empty() ? "" : ", and vouches for no WAL after " + until);
}

// Only `--everything` leaves a key with no WAL, and nothing takes that back.
bool KeyState::Undoes(const KeyState& earlier) const {
  return earlier.state == kRevoked &&
         (state != kRevoked || (earlier.until == FormatLsn(0) && until != earlier.until));
}

Result<> CheckHistorianName(const std::string& name) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
  if (!name.empty() && name.size() <= 63 && std::ranges::all_of(name, plain)) return {};
  return Fail(fmt::format("\"{}\" cannot be a historian's name", name),
              "use 1 to 63 letters, digits, hyphens and underscores");
}

Result<KeyFile> KeyFile::Read(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path, true));
  if (!file.Has("format") && !file.Has("checksum"))
    return Fail(path.string() + " is not a pgdiode key file", kCopyAgain);
  if (const double format = file.Number("format", 1, 1e6, kFormat); format != kFormat) {
    return Fail(
        fmt::format("{} has format {}, and this release reads format {}", path.string(), format, kFormat),
        "run the release that wrote it, or a later one");
  }
  std::vector<std::string> roles(kShares.size());
  std::ranges::transform(kShares, roles.begin(), &Share::name);
  KeyFile keys{static_cast<Holder>(std::ranges::find(roles, file.Choice("role", roles)) - roles.begin())};
  TRY(file.FirstProblem());
  for (const char* name : {"format", "role"}) {
    if (!file.Has(name)) file.Complain(name, "is missing", kCopyAgain);
  }
  // An enrolment comes on removable media, whose files have no modes.
  std::error_code unknown;
  if (keys.holder != Holder::kEnrolment && keys.holder != Holder::kAuditor &&
      (status(path, unknown).permissions() & std::filesystem::perms::others_all) !=
          std::filesystem::perms::none) {
    return Fail(fmt::format("key file {} is open to all users", path.string()), "run chmod 600 on it");
  }

  keys.historian = file.Text("historian");
  ReadKeys(file, file.Has("role") ? ShareOf(keys.holder) : Share{"", true, true, true}, keys);
  if (!boost::iequals(boost::trim_copy(file.Text("checksum")), Body(keys).Checksum())) {
    file.Complain("checksum", "does not match, so a key or the historian's name has been changed",
                  kCopyAgain);
  }
  TRY(file.Finish());
  TRY(CheckHistorianName(keys.historian));
  if (!Complete(keys))
    return Fail(fmt::format("{} lacks a key that a {} needs", path.string(), HolderName(keys.holder)),
                kCopyAgain);
  return keys;
}

Result<> KeyFile::Write(const Path& path) const {
  const Body body(*this);
  std::string text = fmt::format(
      "# pgdiode keys. {}\nformat = {}\nhistorian = \"{}\"\nrole = \"{}\"\nchecksum = \"{}\"\n{}",
      ShareOf(holder).warning, kFormat, historian, HolderName(holder), body.Checksum(), body.text);
  std::error_code unknown;
  const Path real = weakly_canonical(path, unknown);
  const Path target = unknown ? path : real;
  const Path draft = target.string() + ".draft";
  Disk& disk = RealDisk();
  auto written = disk.ReplaceFile(draft, text);
  OPENSSL_cleanse(text.data(), text.size());
  // Root may be changing the file of a node that runs as another user.
  // An enrolment is for no node, and removable media have no owners.
  if (struct stat home{}; written && geteuid() == 0 && holder != Holder::kEnrolment &&
                          stat(absolute(target).parent_path().c_str(), &home) == 0 && home.st_uid != 0 &&
                          lchown(draft.c_str(), home.st_uid, home.st_gid) != 0) {
    written = FailErrno("cannot give " + path.string() + " to the owner of its directory");
  }
  if (struct stat old{};
      written && stat(target.c_str(), &old) == 0 &&
      (chown(draft.c_str(), old.st_uid, old.st_gid) != 0 || chmod(draft.c_str(), old.st_mode & 0777) != 0)) {
    written = FailErrno("cannot keep the owner of " + path.string(), "run this as its owner, or as root");
  }
  if (written) written = disk.Rename(draft, target);
  if (written) return disk.SyncDirectory(absolute(target).parent_path());
  std::ignore = disk.Remove(draft);
  return written;
}

// A machine may hold the last copy of a key that its spools and vaults need.
Result<> KeyFile::CheckSuccessor(const KeyFile& next, const Path& path) const {
  const std::vector<KeyState> offered = next.States();
  for (const KeyState& key : States()) {
    const auto same = std::ranges::find(offered, key.Name(), &KeyState::Name);
    if (same != offered.end() && !same->Undoes(key)) continue;
    return Fail(
        fmt::format("the file that would replace {} is an old copy, or of another installation. It does "
                    "not say that {}",
                    path.string(), key.Text()),
        "make changes from the latest receivers' file. If the keys in this one are no longer needed, move it "
        "away");
  }
  for (const PlantKey& key : plant) {
    const auto same = std::ranges::find(next.plant, key.id(), &PlantKey::id);
    if (!key.ExportKey() || same->ExportKey()) continue;
    return Fail(fmt::format("the file that would replace {} stems from an old copy. It lacks the secret of "
                            "plant key {}, without which no vault or export of that key's time opens",
                            path.string(), FormatKeyId(key.id())),
                "put the latest receivers' file where you make changes, and run `pgdiode enrol` there again");
  }
  return {};
}

KeyFile KeyFile::For(Holder other) const {
  KeyFile file{other, historian, plant};
  const Share& share = ShareOf(other);
  for (PlantKey& key : file.plant) {
    if (!share.signing) key.signing.reset();
    key.exports = other == Holder::kEnrolment || other == Holder::kHub ? std::nullopt : key.ExportKey();
    // An enrolment that goes astray must not give away the key in use as well.
    if (!share.link || (other == Holder::kEnrolment && &key != &file.plant.back())) key.link.reset();
  }
  if (share.channel) file.channel = channel;
  for (ChannelKey& key : file.channel) {
    if (key.secret && other == Holder::kHub && holder != Holder::kHub) key.secret = HubKeyOf(*key.secret);
  }
  return file;
}

std::string KeyFile::UsualName() const {
  return fmt::format("{}.{}{}", historian, HolderName(holder), holder == Holder::kEnrolment ? "" : ".key");
}

const PlantKey* KeyFile::Signing() const {
  const auto found = std::ranges::find_if(plant, [](const PlantKey& key) { return key.signing.has_value(); });
  return found == plant.end() ? nullptr : &*found;
}

Verifier KeyFile::verifier() const {
  return {historian, std::vector<Verifier::Key>(plant.begin(), plant.end())};
}

KeyRing KeyFile::export_keys() const {
  std::vector<Secret> secrets;
  for (const PlantKey& key : plant) {
    if (const auto secret = key.ExportKey()) secrets.push_back(*secret);
  }
  return KeyRing(secrets);
}

std::string KeyFile::ForWrapper() const {
  CHECK(holder == Holder::kHub);
  std::string text;
  for (const ChannelKey& key : channel) {
    if (key.secret) text.insert(0, fmt::format("{} {}\n", FormatKeyId(key.id), Hex(key.secret->bytes())));
  }
  return text;
}

std::string KeyFile::Fingerprints() const {
  std::string lines;
  for (const PlantKey& key : plant) {
    lines += fmt::format("Historian \"{}\" has {}the fingerprint {}.\n", historian,
                         &key == &plant.back() ? "" : "an earlier key with ", key.Fingerprint());
  }
  return lines;
}

std::vector<KeyState> KeyFile::States() const {
  std::vector<KeyState> states;
  for (const PlantKey& key : plant) {
    const char* state = key.revoked_at ? KeyState::kRevoked : KeyState::kAccepted;
    if (holder == Holder::kSender)
      state = &key == Signing() ? KeyState::kSigning : key.signing ? KeyState::kNext : KeyState::kFormer;
    states.push_back(
        {"plant", FormatKeyId(key.id()), state, key.revoked_at ? FormatLsn(key.revoked_at->lsn) : ""});
  }
  for (const ChannelKey& key : channel)
    states.push_back({"channel", FormatKeyId(key.id), key.secret ? KeyState::kAccepted : KeyState::kRevoked});
  return states;
}

}  // namespace pgdiode
