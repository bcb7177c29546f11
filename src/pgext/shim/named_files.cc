// Keeps a superuser's SQL from the files that it names, where the kernel cannot, or can only by killing.
#include "pgext/shim/named_files.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

// Landlock must allow all of /dev/shm. The server opens its own memory by shm_open(), which does not come
// here.
bool IsSharedMemory(std::string_view real) {
  std::array<char, 32> of_mirrors{};
  snprintf(of_mirrors.data(), of_mirrors.size(), "/dev/shm/pgdiode-%u/", geteuid());
  return real.starts_with("/dev/shm/PostgreSQL.") || real.starts_with(of_mirrors.data());
}

}  // namespace

// The server works in its data directory, where SQL can make no link.
bool MayOpen(const char* path) {
  const char* const openable = secure_getenv(kOpenableVariable);  // The server moves its environment.
  if (path[0] != '/' && std::string_view(path).find("..") == std::string_view::npos) return true;
  std::array<char, PATH_MAX> resolved;
  struct stat file {};
  if (stat(path, &file) != 0) return openable == nullptr || errno == ENOENT;
  if (S_ISDIR(file.st_mode)) return true;
  if (realpath(path, resolved.data()) == nullptr) return openable == nullptr;
  const std::string_view real = resolved.data();
  errno = EACCES;
  if (IsSharedMemory(real)) return false;
  if (openable == nullptr) return true;
  if (real.starts_with("/proc/") && real.ends_with("/mem")) return false;
  std::string_view rest = openable;
  for (size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
    if (real.starts_with(std::string_view(rest.data(), end)) && (real.size() == end || real[end] == '/'))
      return true;
  }
  return false;
}

}  // namespace pgdiode

// PostgreSQL sets this mask before it opens a file that SQL has named for writing.
extern "C" mode_t umask(mode_t mask) noexcept {  // NOLINT(readability-identifier-naming)
  if (mask == (S_IWGRP | S_IWOTH)) pgdiode::server_calls.before_named_write();
  return static_cast<mode_t>(syscall(SYS_umask, mask));
}
