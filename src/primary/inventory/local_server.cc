#include "primary/inventory/local_server.h"

#include <fstream>

#include "primary/inventory/server_files.h"

namespace pgdiode {
namespace {

std::vector<std::string> Fields(const Path& file, char separator) {
  std::vector<std::string> fields;
  std::ifstream in(file);
  for (std::string field; std::getline(in, field, separator);) fields.push_back(field);
  return fields;
}

// Its directory in /proc. In another container the session's number may be a stranger's, so its title must
// name this connection.
std::optional<Path> FindPostmaster(int session, const std::string& client) {
  const Path process = fmt::format("/proc/{}", session);
  const std::vector<std::string> title = Fields(process / "cmdline", '\0');
  if (title.empty() || !title[0].starts_with("postgres: ") || title[0].find(client) == std::string::npos)
    return std::nullopt;
  constexpr std::string_view kParent = "PPid:\t";
  for (const std::string& line : Fields(process / "status", '\n')) {
    if (line.starts_with(kParent)) return Path("/proc") / line.substr(kParent.size());
  }
  return std::nullopt;
}

}  // namespace

Result<LocalServer> FindLocalServer(Connection& sql) {
  const Row row = TRY(OnlyRow(TRY(sql.Query(R"(
      SELECT inet_server_addr() IS NOT DISTINCT FROM inet_client_addr() OR inet_client_addr() << '127.0.0.0/8',
             coalesce('(' || inet_client_port()::text || ')', '[local]'))")),
                              2));
  LocalServer server;
  if (row[0] != "t") return server;
  const int major = sql.server_version() / 10000;
  std::vector<Path> places = {fmt::format("/usr/lib/postgresql/{}/bin", major),
                              fmt::format("/usr/pgsql-{}/bin", major), "/usr/local/pgsql/bin"};
  Path root = "/";
  if (const auto postmaster = FindPostmaster(sql.server_pid(), row[1])) {
    server.command = Fields(*postmaster / "cmdline", '\0');
    // Only its own user sees the files as it does.
    std::error_code error;
    const Path program = std::filesystem::read_symlink(*postmaster / "exe", error);
    if (!error) {
      server.same_files = std::filesystem::read_symlink(*postmaster / "root", error) == "/" &&
                          std::filesystem::equivalent(*postmaster / "ns/mnt", "/proc/self/ns/mnt", error);
      if (!server.same_files) root = *postmaster / "root";
      places = {root / program.parent_path().relative_path()};
    } else if (!server.command.empty() && server.command[0].starts_with('/')) {
      places.insert(places.begin(), Path(server.command[0]).parent_path());
    }
  }
  for (const Path& place : places) {
    if (server.dictionaries.empty()) server.dictionaries = DictionaryDirectory(place);
  }
  if (server.dictionaries.empty()) return server;
  // A build has its own, or uses the system's.
  const Path share = server.dictionaries.parent_path();
  for (const Path& place : {share / "timezone", share / "zoneinfo", root / "usr/share/zoneinfo"}) {
    if (server.zones.empty() && RealDisk().Exists(place)) server.zones = place;
  }
  // Only a distribution's build is known to use that last one. Another may have been given any directory.
  const std::string bin = places.front();
  if (server.zones.parent_path() != share)
    server.same_files &= bin.starts_with("/usr/lib/postgresql/") || bin.starts_with("/usr/pgsql-");
  return server;
}

}  // namespace pgdiode
