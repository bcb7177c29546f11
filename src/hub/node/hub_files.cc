#include "hub/node/hub_files.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/crypto/sha256.h"
#include "hub/fdw/lease_file.h"
#include "hub/node/declarations.h"
#include "hub/node/hub_settings.h"
#include "hub/node/plant_defaults.h"
#include "ops/keys/key_file.h"
#include "standby/process/certificate_fault.h"
#include "standby/process/conf_files.h"

namespace pgdiode {
namespace {

constexpr const char* kLdapCa = "ldap_ca.pem";
constexpr const char* kLdapOptions = "ldap_options";
constexpr const char* kKeytab = "keytab";
constexpr uint64_t kOwnConnections = 2;
constexpr uint64_t kLocks = 200'000;  // One transaction creates every table, and takes about ten for each.

std::string Settings(const HubConfig& config) {
  std::string text = "# Written by pgdiode. Changes are lost.\n";
  const auto set = [&](std::string_view name, const auto& value) {
    text += fmt::format("{} = {}\n", name, QuoteForConf(fmt::to_string(value)));
  };
  set("port", config.listen.port);
  set("unix_socket_directories", ".");
  set("unix_socket_permissions", "0700");
  // PostgreSQL keeps the reserved ones free however many the supervisor has already.
  set("max_connections", config.max_connections + 2 * kOwnConnections);
  set("superuser_reserved_connections", kOwnConnections);
  set("authentication_timeout", "20s");  // configure.sql counts on less than a minute.
  set("ssl", "on");
  for (const char* name : {"ssl_cert_file", "ssl_key_file"}) set(name, HubFiles::kIdentity);
  set("ssl_ca_file", config.people.client_ca.empty() ? "" : HubFiles::kClientCa);
  set("ssl_crl_file", config.people.client_crl.empty() ? "" : HubFiles::kClientCrl);
  set("pgdiode.has_directory", config.people.ldap.has_value());
  set("krb_server_keyfile", fmt::format("FILE:{}", kKeytab));

  set("dynamic_library_path", "/proc/self/cwd:$libdir");  // The data directory's own path may hold a colon.
  set("shared_preload_libraries", "pgdiode_hub");
  set("shared_buffers", fmt::format("{}MB", config.shared_buffers_mb));
  set("max_files_per_process", 8 * HubConfig::kMaxHistorians);
  set("max_locks_per_transaction", std::max<uint64_t>(64, kLocks / (config.max_connections + 20)));
  set("dynamic_shared_memory_type", "mmap");  // A killed server then leaves nothing in /dev/shm.
  // Every start makes a new cluster, so nothing has to outlive a power cut.
  for (const char* name : {"fsync", "full_page_writes"}) set(name, "off");
  set("wal_level", "minimal");
  for (const char* name : {"max_wal_senders", "max_logical_replication_workers"}) set(name, 0);
  set("jit", "off");  // The wrapper's estimates of cost would have short queries compiled.

  set("timezone", "UTC");
  text += fmt::format("include '{}'\n", HubFiles::kPlantSettings);
  if (!config.timezone.empty()) set("timezone", config.timezone);
  set("pgdiode.followed_settings", fmt::join(FollowedSettings(), ","));
  std::vector<std::string> chosen = FollowedSettings();
  std::erase_if(chosen, [&](const std::string& name) { return !IsChosen(config, name); });
  set("pgdiode.chosen_settings", fmt::join(chosen, ","));
  set("pgdiode.locale_chosen", !config.locale.empty());
  set("temp_file_limit", fmt::format("{}MB", 4096 + config.max_pull_mb));
  set("client_connection_check_interval", "5s");
  set("lc_messages", "C");
  set("log_checkpoints", "off");
  set("log_line_prefix", "[%p] %q%u@%d ");
  set("log_min_error_statement", "panic");
  set("pgdiode.node", config.name);
  set("pgdiode.database", config.database);
  set("pgdiode.log_readers", config.log_readers);
  if (config.log_readers == "statements") set("log_statement", "all");  // For sessions that are open already.
  set("pgdiode.reader_memory", ReaderMemoryMb(config.reader_memory_mb));
  set("pgdiode.max_pull", fmt::format("{}MB", config.max_pull_mb));
  for (const auto& [name, value] : config.settings) set(name, value);
  return text + fmt::format("include '{}'\n", HubFiles::kRuntimeSettings);
}

std::string Logins(const HubConfig& config) {
  std::string text = "local all all trust\n";
  // The wrapper takes any database's name but the hub's own for a route.
  const auto admit = [&](const char* connection, const std::string& who, const std::string& method) {
    text += fmt::format("{} all {} all {}\n", connection, who, method);
  };
  const auto users_of = [](LoginMethod method) { return '+' + LoginRole(method); };
  const People& people = config.people;
  // PostgreSQL logs the line that a failed login matched, so the directory's password must not stand in it.
  if (people.ldap) admit("hostssl", users_of(LoginMethod::kLdap), fmt::format("ldap @{}", kLdapOptions));
  if (!people.client_ca.empty()) admit("hostssl", users_of(LoginMethod::kCertificate), "cert");
  if (people.kerberos) {
    for (const char* connection : {"hostssl", "hostgssenc"}) {
      admit(connection, users_of(LoginMethod::kKerberos),
            "gss include_realm=0 " + QuoteForHba("krb_realm=" + people.kerberos->realm));
    }
  }
  // Only those who log in by password have one. An unknown name fails as a wrong password does.
  admit("hostssl", "all", "scram-sha-256");
  return text;
}

std::string LdapOptions(const LdapConfig& ldap) {
  std::string text;
  const auto set = [&](const char* name, const auto& value) {
    text += QuoteForHba(fmt::format("{}={}", name, value)) + '\n';
  };
  set("ldapserver", fmt::to_string(fmt::join(ldap.hosts, " ")));
  set("ldapport", ldap.port);
  set("ldapscheme", ldap.starttls ? "ldap" : "ldaps");
  set("ldaptls", ldap.starttls ? 1 : 0);
  set("ldapbasedn", ldap.base);
  set("ldapsearchattribute", ldap.attribute);
  if (!ldap.bind_dn.empty()) {
    set("ldapbinddn", ldap.bind_dn);
    set("ldapbindpasswd", ldap.bind_password);
  }
  return text;
}

// Reads every block as the server will, which would only log that it cannot use the file, and go on with all
// its old TLS settings. Returns how many revocation lists there are.
Result<int> CheckBlocks(const Path& path, const std::string& text) {
  const Owned<BIO, BIO_free> buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  STACK_OF(X509_INFO)* const blocks = PEM_X509_INFO_read_bio(
      buffer.get(), nullptr, [](char*, int, int, void*) { return 0; }, nullptr);
  ERR_clear_error();
  if (blocks == nullptr)
    return Fail(path.string() + " has a damaged block", "copy it again, with its BEGIN and END lines");
  int lists = 0;
  for (int i = 0; i < sk_X509_INFO_num(blocks); ++i)
    lists += sk_X509_INFO_value(blocks, i)->crl != nullptr ? 1 : 0;
  sk_X509_INFO_pop_free(blocks, X509_INFO_free);
  return lists;
}

Result<std::string> ReadAuthorities(const Path& path) {
  if (TRY(LoadCertificates(path)).empty()) return Fail(path.string() + " holds no certificate in PEM form");
  std::string text = TRY(RealDisk().ReadFile(path));
  TRY(CheckBlocks(path, text));
  return text;
}

Result<std::string> ReadRevocationList(const Path& path) {
  std::string text = TRY(RealDisk().ReadFile(path));
  if (TRY(CheckBlocks(path, text)) == 0) return Fail(path.string() + " holds no revocation list in PEM form");
  return text;
}

Result<std::string> ReadIdentity(const TlsFiles& files, const std::string& held) {
  std::string identity = TRY(LoadIdentity(files));
  if (identity != held) TRY(CheckRenewal(files, identity, held));
  return identity;
}

Result<std::string> ReadKey(const HubHistorian& historian) {
  const KeyFile key =
      TRY(WithHint(KeyFile::Read(historian.key_file), "copy it from where `pgdiode enrol` wrote it"));
  if (key.holder != Holder::kHub)
    return Fail(historian.key_file.string() + " is not a hub's key file",
                "use the one that ends in .hub.key");
  // Under a wrong name, one plant's rows would pass for another's.
  if (historian.key_file.filename() != key.UsualName())
    return Fail(fmt::format("{} is the key of historian \"{}\"", historian.key_file.string(), key.historian),
                "keep the name that `pgdiode enrol` gave the file");
  return key.ForWrapper();
}

}  // namespace

HubFiles::Times HubFiles::SourceTimes(const HubConfig& config) {
  Times times;
  const auto add = [&](const Path& path) {
    std::error_code missing;
    times.push_back(last_write_time(path, missing));
  };
  const People& people = config.people;
  for (const Path& path : {config.tls.certificate, config.tls.key, people.client_ca, people.client_crl})
    add(path);
  for (const HubHistorian& historian : config.historians) add(historian.key_file);
  if (people.kerberos) add(people.kerberos->keytab);
  if (people.ldap) add(people.ldap->ca);
  return times;
}

Result<HubFiles> HubFiles::Render(const HubConfig& config, const std::string& held_identity) {
  HubFiles files;
  files.inert = {
      {"postgresql.conf", Settings(config)}, {"pg_hba.conf", Logins(config)}, {kIdentity, held_identity}};
  for (const HubHistorian& historian : config.historians) {
    Sha256 hash;
    hash.Add(AsBytes(historian.key_file.native()));
    const Sha256::Value digest = hash.value();
    files.key_files[historian.name] = fmt::format("{:02x}.key", fmt::join(std::span(digest).first(12), ""));
  }
  if (config.people.ldap) {
    files.inert[kLdapOptions] = LdapOptions(*config.people.ldap);
    files.live[kLdapSettings] = fmt::format(
        "TLS_REQCERT demand\nTLS_CACERT {}\nREFERRALS off\nNETWORK_TIMEOUT 5\nTIMEOUT 5\n", kLdapCa);
  }
  if (config.people.ldap || !config.people.client_ca.empty()) files.live[kHubLeaseFile] = "";
  TRY(files.Reread(config));
  return files;
}

void HubFiles::OrderLdapHosts(LdapConfig ldap, std::vector<std::string> hosts) {
  ldap.hosts = std::move(hosts);
  inert[kLdapOptions] = LdapOptions(ldap);
}

bool HubFiles::HasUselessKeytab() const {
  // A keytab has the byte 5, a version, and then its keys.
  const auto keytab = live.find(kKeytab);
  return keytab != live.end() && (keytab->second.size() <= 2 || keytab->second[0] != 5);
}

std::string HubFiles::InertText(const std::string& name) const {
  return inert.contains(name) ? inert.at(name) : "";
}

Result<> HubFiles::Reread(const HubConfig& config) {
  Result<> outcome;
  const auto take = [&](std::string& copy, Result<std::string> text) {
    if (text) {
      copy = std::move(*text);
    } else if (outcome) {
      outcome = Fail(text.error());
    }
  };
  const People& people = config.people;
  if (!people.client_crl.empty()) take(inert[kClientCrl], ReadRevocationList(people.client_crl));
  take(inert[kIdentity], ReadIdentity(config.tls, inert[kIdentity]));
  for (const HubHistorian& historian : config.historians)
    take(inert[key_files.at(historian.name)], ReadKey(historian));
  if (!people.client_ca.empty()) take(inert[kClientCa], ReadAuthorities(people.client_ca));
  if (people.kerberos) take(live[kKeytab], RealDisk().ReadFile(people.kerberos->keytab));
  if (people.ldap) take(live[kLdapCa], ReadAuthorities(people.ldap->ca));
  return outcome;
}

}  // namespace pgdiode
