#include "standby/process/conf_files.h"

#include <fcntl.h>

#include <boost/algorithm/string/replace.hpp>
#include <iomanip>
#include <sstream>

namespace pgdiode {

std::string QuoteForConf(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) {
    if (c == '\'' || c == '\\') quoted += c;
    quoted += static_cast<uint8_t>(c) < ' ' ? fmt::format("\\{:03o}", int{c}) : std::string(1, c);
  }
  return quoted + "'";
}

std::string QuoteForHba(const std::string& text) {
  return '"' + boost::replace_all_copy(text, "\"", "\"\"") + '"';
}

uint64_t ReaderMemoryMb(uint64_t configured) {
  const uint64_t machine_mb = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGE_SIZE) >> 20;
  return configured != 0 ? configured : std::max<uint64_t>(512, machine_mb / 8);
}

Result<> PutFile(const Path& path, std::string_view text) {
  const Path next = path.string() + ".next";
  const Fd file(open(next.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const auto size = static_cast<ssize_t>(text.size());
  if (file && write(file.get(), text.data(), text.size()) == size && ftruncate(file.get(), size) == 0 &&
      rename(next.c_str(), path.c_str()) == 0)
    return {};
  return FailErrno("cannot write " + path.string(), "free some space on that disk, or repair it");
}

Path SocketHost(const Path& directory, const Fd& opened) {
  // A socket's whole path has at most 107 bytes, and libpq takes a comma for a list of hosts.
  const std::string& plain = directory.native();
  if (plain.size() <= 90 && plain.find(',') == std::string::npos) return plain;
  return fmt::format("/proc/{}/fd/{}", getpid(), opened.get());
}

std::string SocketConninfo(const Path& host, uint16_t port, const std::string& user,
                           const std::string& database) {
  const auto quote = [](const std::string& value) {
    std::ostringstream quoted;
    quoted << std::quoted(value, '\'');
    return quoted.str();
  };
  return fmt::format("host={} port={} user={} dbname={}", quote(host), port, quote(user), quote(database));
}

bool IsServerReady(const Path& pgdata) {
  return RealDisk().ReadFile(pgdata / "postmaster.pid").value_or("").find("\nready") != std::string::npos;
}

}  // namespace pgdiode
