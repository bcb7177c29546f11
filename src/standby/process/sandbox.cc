#include "standby/process/sandbox.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <netdb.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <array>
#include <cstdlib>
#include <set>
#include <sstream>

#include "base/owned.h"
#include "pgext/shim/named_files.h"
#include "primary/inventory/server_files.h"
#include "standby/process/root_mounts.h"

namespace pgdiode {
namespace {

constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE;
constexpr uint64_t kWrite = LANDLOCK_ACCESS_FS_WRITE_FILE;
constexpr uint64_t kArrange = LANDLOCK_ACCESS_FS_REMOVE_DIR | LANDLOCK_ACCESS_FS_REMOVE_FILE |
                              LANDLOCK_ACCESS_FS_MAKE_DIR | LANDLOCK_ACCESS_FS_MAKE_REG |
                              LANDLOCK_ACCESS_FS_MAKE_SOCK | LANDLOCK_ACCESS_FS_MAKE_SYM;
// kConnectTcp is LANDLOCK_ACCESS_NET_CONNECT_TCP, which Debian 12's headers lack.
constexpr uint64_t kMove = LANDLOCK_ACCESS_FS_REFER, kConnectTcp = 2;

// The system's paths that the server may read. Most of /etc is left out, since key files are kept there.
constexpr std::array kSystem = {"/usr",
                                "/lib",
                                "/lib64",
                                "/proc",
                                "/sys",
                                "/dev/random",
                                "/dev/urandom",
                                "/etc/gai.conf",
                                "/etc/group",
                                "/etc/host.conf",
                                "/etc/hosts",
                                "/etc/localtime",
                                "/etc/passwd",
                                "/etc/pki",
                                "/etc/resolv.conf",
                                "/etc/ssl",
                                "/etc/ld.so.cache",
                                "/etc/locale.alias",
                                "/etc/nsswitch.conf",
                                "/etc/crypto-policies",
                                "/var/cache/postgresql/dicts"};
constexpr std::array kNetworkSettings = {"/etc/gss",  "/etc/krb5.conf", "/etc/krb5.conf.d",
                                         "/etc/ldap", "/etc/openldap",  "/var/lib/sss/pubconf"};

int64_t LandlockVersion() {
  return syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
}

enum class Denied { kNamespaces, kAllButTcp, kAll };

// Returns a seccomp program, or an empty one on failure. The program kills a process that makes a system call
// by another architecture's convention.
std::vector<sock_filter> CompileFilter(Denied denied) {
  const Owned<void, seccomp_release> filter(seccomp_init(SCMP_ACT_ALLOW));
  const auto on_argument = [&](uint32_t action, int call, uint32_t index, uint32_t value) {
    const scmp_arg_cmp is{.arg = index, .op = SCMP_CMP_MASKED_EQ, .datum_a = UINT32_MAX, .datum_b = value};
    return seccomp_rule_add_array(filter.get(), action, call, 1, &is) == 0;
  };
  // A filter cannot read an address, but its length tells the family.
  const auto deny_connect = [&](uint32_t length) {
    return on_argument(SCMP_ACT_ERRNO(EACCES), SCMP_SYS(connect), 2, length);
  };
  // Without privilege, every other namespace and every mount needs a user namespace. A filter cannot read the
  // flags of clone3(), and the C library falls back to clone().
  const auto deny_namespaces = [&] {
    const scmp_arg_cmp asks{
        .arg = 0, .op = SCMP_CMP_MASKED_EQ, .datum_a = CLONE_NEWUSER, .datum_b = CLONE_NEWUSER};
    return seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EPERM), SCMP_SYS(unshare), 1, &asks) == 0 &&
           seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EPERM), SCMP_SYS(clone), 1, &asks) == 0 &&
           seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EPERM), SCMP_SYS(setns), 0, nullptr) == 0 &&
           seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0, nullptr) == 0;
  };
  const auto confine_server = [&] {
    return
        // The C library runs programs with execve().
        seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EPERM), SCMP_SYS(execve), 0, nullptr) == 0 &&
        // libpq gives this length for a socket with a path, and less for an abstract one.
        deny_connect(sizeof(sockaddr_un)) &&
        (denied != Denied::kAll ||
         (deny_connect(sizeof(sockaddr_in)) && deny_connect(sizeof(sockaddr_in6)))) &&
        // Sessions must write the server's own files, so no rule about paths can protect those. But before it
        // opens a file that SQL has named for writing, and at no other time, PostgreSQL sets this umask. It
        // does not look at the result, so an error would not stop it.
        on_argument(SCMP_ACT_KILL_PROCESS, SCMP_SYS(umask), 0, S_IWGRP | S_IWOTH);
  };
  const Fd file(memfd_create("filter", MFD_CLOEXEC));
  const bool written = filter && file &&
                       seccomp_attr_set(filter.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS) == 0 &&
                       deny_namespaces() && (denied == Denied::kNamespaces || confine_server()) &&
                       seccomp_export_bpf(filter.get(), file.get()) == 0;
  std::vector<sock_filter> rules(BPF_MAXINSNS);
  const ssize_t size = written ? pread(file.get(), rules.data(), rules.size() * sizeof(sock_filter), 0) : 0;
  rules.resize(size > 0 ? size / sizeof(sock_filter) : 0);
  return rules;
}

// seccomp_load() allocates, so it cannot be called between fork and exec. The kernel refuses an empty filter.
bool LoadFilter(const std::vector<sock_filter>& rules) {
  const sock_fprog filter{.len = static_cast<uint16_t>(rules.size()),
                          .filter = const_cast<sock_filter*>(rules.data())};
  // Without SPEC_ALLOW, kernels before 5.16 slow the process down against speculation attacks.
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter) == 0 ||
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

}  // namespace

NamespaceBan::NamespaceBan() : filter_(CompileFilter(Denied::kNamespaces)) {}

bool NamespaceBan::Enter() const {
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && LoadFilter(filter_);
}

bool Sandbox::FiltersConnect() { return LandlockVersion() < 4; }

std::string Sandbox::ListenAddresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (!FiltersConnect() || host == "*" || getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0)
    return host;
  const Owned<addrinfo, freeaddrinfo> owned(found);
  std::set<std::string> addresses;
  for (std::array<char, NI_MAXHOST> text; found != nullptr; found = found->ai_next) {
    if (getnameinfo(found->ai_addr, found->ai_addrlen, text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) == 0)
      addresses.insert(text.data());
  }
  return fmt::to_string(fmt::join(addresses, ","));
}

Sandbox::Sandbox(const Path& bin_dir, const Path& pgdata, Network network, const RootDirectory& root,
                 const Path& readable)
    : filter_(CompileFilter(network == Network::kDenied && FiltersConnect() ? Denied::kAll
                                                                            : Denied::kAllButTcp)) {
  const int64_t version = LandlockVersion();
  const uint64_t everything = kRead | kWrite | kArrange | (version >= 2 ? kMove : 0);
  const std::array<uint64_t, 2> handled = {
      everything, network == Network::kAllowed || FiltersConnect() ? 0 : kConnectTcp};
  ruleset_ = Fd(static_cast<int>(syscall(SYS_landlock_create_ruleset, handled.data(), sizeof handled, 0)));
  has_landlock_ = version >= 1;
  if (has_landlock_ && !ruleset_) return;  // Out of descriptors or memory. Enter() will fail.

  if (!has_landlock_) variables_.push_back(fmt::format("{}=", kOpenableVariable));
  // A path that does not exist needs no rule. `real` is its canonical name in the server.
  const auto add_rule = [&](const Path& path, const Path& real, uint64_t access) {
    if (has_landlock_) {
      const Fd place(open(path.c_str(), O_PATH | O_CLOEXEC));
      const landlock_path_beneath_attr rule{.allowed_access = access, .parent_fd = place.get()};
      if (place) syscall(SYS_landlock_add_rule, ruleset_.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
    } else if (!real.empty()) {
      variables_[0] += real.string() + '\n';
    }
  };
  // For a path on this machine, as opposed to one inside `root`.
  const auto allow_ours = [&](const Path& path, uint64_t access) {
    add_rule(path, root.is_own() ? root.Canonical(path) : path.lexically_normal(), access);
  };
  const auto allow_reading = [&](const Path& path) {
    if (RootMounts::IsOfThisMachine(path)) return allow_ours(path, kRead);
    add_rule(root.Locate(path), root.Canonical(path), kRead);
  };
  for (const char* path : kSystem) allow_reading(path);
  if (network == Network::kAllowed) {
    for (const char* path : kNetworkSettings) allow_reading(path);
  }
  const Path programs = root.Canonical(bin_dir / "postgres").parent_path();
  allow_reading(programs.parent_path());
  const Path dictionaries = DictionaryDirectory(programs, root);
  allow_reading(dictionaries.parent_path());  // Debian's share directory is outside the prefix.
  allow_reading(dictionaries);
  // A dictionary may be a link to anywhere.
  for (const std::string& name :
       RealDisk().List(root.Locate(dictionaries)).value_or(std::vector<std::string>()))
    allow_reading(dictionaries / name);
  for (const char* name : kLibraryVariables) {
    const char* value = secure_getenv(name);
    std::istringstream paths(value != nullptr ? value : "");
    for (std::string path; std::getline(paths, path, ':');) allow_reading(path);
  }
  if (!readable.empty()) allow_ours(readable, kRead);
  allow_ours("/dev/null", kRead | kWrite);
  // An operator may have linked pg_wal to another disk.
  for (const Path& path : {pgdata, pgdata / "pg_wal", Path("/dev/shm")}) allow_ours(path, everything);
}

bool Sandbox::Enter() const {
  umask(S_IRWXG | S_IRWXO);  // Code that reads the umask sets it back to what it was.
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && LoadFilter(filter_) &&
         (!has_landlock_ || syscall(SYS_landlock_restrict_self, ruleset_.get(), 0) == 0);
}

}  // namespace pgdiode
