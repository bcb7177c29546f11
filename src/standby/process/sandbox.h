#pragma once

#include <linux/filter.h>

#include <array>
#include <vector>

#include "base/disk.h"
#include "base/fd.h"
#include "base/root_directory.h"

namespace pgdiode {

// The only environment variables that PostgreSQL inherits. It may read the directories that they list.
inline constexpr std::array kLibraryVariables = {"LD_LIBRARY_PATH", "LOCPATH"};

// What the kernel denies a standby, so that even a superuser's SQL can do no harm in it:
// - running programs, and making namespaces;
// - COPY TO a file and lo_export(), which kill the process if they get past pgext/shim/named_files.cc;
// - connecting by TCP, or to a socket with a path, such as the private one of a mirror of the same user;
// - with Landlock, from Linux 5.13, files that are neither the system's, PostgreSQL's nor in its data
// directory. Without Landlock, pgext/shim/named_files.cc denies those.
class Sandbox {
 public:
  // With kAllowed, the server may connect by TCP, and read the system's settings for LDAP and Kerberos.
  enum class Network { kDenied, kAllowed };

  // `bin_dir` and the system's files are those inside `root`. `readable` is one more directory of ours.
  Sandbox(const Path& bin_dir, const Path& pgdata, Network network = Network::kDenied,
          const RootDirectory& root = {}, const Path& readable = {});

  // `host` as a value for listen_addresses. A name is resolved here if the sandbox would deny the lookup.
  static std::string ListenAddresses(const std::string& host);

  // Confines the calling process and its children, which can then start a program only by execveat().
  // Returns false if the kernel refuses. Safe between fork and exec.
  bool Enter() const;

  // Entries of the form NAME=VALUE that the caller must add to the server's environment.
  const std::vector<std::string>& variables() const { return variables_; }
  void AddVariable(const std::string& name, const std::string& value) {
    variables_.push_back(name + '=' + value);
  }

 private:
  // Before Linux 6.7, Landlock cannot deny TCP, so seccomp does. That denies connected UDP too.
  static bool FiltersConnect();

  std::vector<sock_filter> filter_;
  bool has_landlock_ = false;
  Fd ruleset_;
  std::vector<std::string> variables_;
};

// Denies a process new namespaces, and nothing else. Mirrors need namespaces, so systemd cannot deny them to
// the other programs of the same service.
class NamespaceBan {
 public:
  NamespaceBan();

  // As Sandbox::Enter().
  bool Enter() const;

 private:
  std::vector<sock_filter> filter_;
};

}  // namespace pgdiode
