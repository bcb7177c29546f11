#include "standby/process/programs.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "pgformat/versions.h"
#include "standby/process/c_library.h"
#include "standby/process/process.h"

namespace pgdiode {
namespace {

// The shim and the extension use nothing newer. See pgext/shared/older_glibc.cc.
constexpr const char* kOldestGlibc = "2.28";

std::string Within(const RootDirectory& root) { return root.is_own() ? "" : " of " + root.Name(); }

std::string FirstLine(const Error& error) { return error.message.substr(0, error.message.find('\n')); }

Result<> CheckRoot(const RootDirectory& root) {
  if (root.is_own()) return {};
  const Result<std::string> version = CLibrary(root).Version();
  if (!version && !version.error().hint.empty()) return Fail(version.error());
  if (!version) {
    const std::string why = FirstLine(version.error());
    return Fail(fmt::format("cannot run the programs of {}: {}", root.Name(), why),
                why.find("user namespace") != std::string::npos
                    ? "give the service the drop-in other-system.conf, and let ordinary users make user "
                      "namespaces, as other-systems.md in the manual says"
                    : "postgres.root must hold a whole system with glibc, for this kind of processor");
  }
  if (strverscmp(version->c_str(), kOldestGlibc) >= 0) return {};
  return Fail(
      fmt::format("{} has glibc {}, and a mirror needs {} or later", root.Name(), *version, kOldestGlibc));
}

Result<> CheckParts(const Path& bin_dir, const RootDirectory& root) {
  TRY(RunProgram({bin_dir / "pg_controldata", "-V"}, root));
  // PostgreSQL does not say where its modules are, so a layout that is not listed here passes.
  const Path prefix = root.Canonical(bin_dir / "postgres").parent_path().parent_path();
  for (const char* modules : {"lib", "lib64", "lib/postgresql", "lib64/pgsql"}) {
    if (root.Canonical(prefix / modules / "plpgsql.so").empty()) continue;
    const std::string library = prefix / modules / "libpqwalreceiver.so";
    if (root.Canonical(library).empty()) return Fail("there is no " + library);
    const std::string needs = TRY(RunProgram(
        {"/usr/bin/env", "LD_TRACE_LOADED_OBJECTS=1", "LD_PRELOAD=" + library, bin_dir / "postgres"}, root));
    const size_t end = needs.find(" => not found");
    if (end == std::string::npos) break;
    const size_t start = needs.rfind('\t', end) + 1;
    return Fail(fmt::format("{} needs {}", library, needs.substr(start, end - start)));
  }
  return {};
}

// No package manager vouches for a root, which may be a trimmed image. A standby that lacks one of these
// parts fails as if its database were at fault.
Result<> CheckInstallation(const Path& bin_dir, const RootDirectory& root) {
  if (root.is_own()) return {};
  const auto lacks = [&](const char* what, const Error& error, const char* hint) {
    return Fail(fmt::format("{} lacks {}: {}", root.Name(), what, FirstLine(error)), hint);
  };
  const auto zones = RunProgram({bin_dir / "postgres", "-C", "TimeZone", "-D", "/", "--config-file=/dev/null",
                                 "--log_line_prefix=", "--log_min_messages=fatal", "--TimeZone=UTC"},
                                root);
  if (!zones)
    return lacks("files of time zones", zones.error(),
                 "install tzdata and PostgreSQL's whole server package in postgres.root");
  const Result<> parts = CheckParts(bin_dir, root);
  if (!parts)
    return lacks("a part of PostgreSQL", parts.error(),
                 "install its whole server package in postgres.root, with the libraries that it needs");
  return {};
}

std::vector<Path> Places(const Path& configured, int major) {
  if (!configured.empty()) return {configured};
  return {fmt::format("/usr/lib/postgresql/{}/bin", major), fmt::format("/usr/pgsql-{}/bin", major),
          "/usr/local/pgsql/bin", "/usr/local/bin", "/usr/bin"};
}

}  // namespace

int64_t NumberAfter(const std::string& text, std::string_view label) {
  const size_t at = text.find(label);
  return at == std::string::npos ? 0 : std::strtoll(text.c_str() + at + label.size(), nullptr, 10);
}

Result<int> VersionOfPrograms(const Path& bin_dir, const RootDirectory& root) {
  const std::string text = TRY(RunProgram({bin_dir / "postgres", "-V"}, root));
  const int64_t major = NumberAfter(text, "(PostgreSQL) ");
  return static_cast<int>(major * 10000 + NumberAfter(text, fmt::format("(PostgreSQL) {}.", major)));
}

Result<Path> FindPrograms(const Path& configured, int major, const RootDirectory& root) {
  TRY(CheckRoot(root));
  std::vector<std::string> tried;
  for (const Path& place : Places(configured, major)) {
    std::error_code error;
    const Path bin_dir = std::filesystem::absolute(place, error);
    const Result<int> version = VersionOfPrograms(bin_dir, root);
    const int found = version.value_or(0) / 10000;
    if (found == major) {
      TRY(CheckInstallation(bin_dir, root));
      return bin_dir;
    }
    tried.push_back(place.string() + (found > 0 ? fmt::format(" (which has {})", found) : ""));
    if (!version && RealDisk().Exists(root.Locate(bin_dir / "postgres")))
      tried.back() += fmt::format(" (where {})", FirstLine(version.error()));
  }
  return Fail(fmt::format("the plant runs PostgreSQL {}, which is not in {}{}", major, fmt::join(tried, ", "),
                          Within(root)),
              fmt::format("install postgresql-{}, or set bin_dir to where it is", major));
}

Result<> CheckBinDir(const Path& configured, const RootDirectory& root) {
  TRY(CheckRoot(root));
  if (configured.empty() && root.is_own()) return {};
  std::set<Path> places;
  for (int major = pg::kOldestMajor; major <= pg::kNewestMajor; ++major)
    std::ranges::copy(Places(configured, major), std::inserter(places, places.end()));
  Result<> usable = Fail((configured.empty() ? root.Name() : configured.string() + Within(root)) +
                             " has no program \"postgres\"",
                         "set postgres.bin_dir to PostgreSQL's bin directory");
  for (const Path& place : places) {
    if (!usable && RealDisk().Exists(root.Locate(place / "postgres")))
      usable = CheckInstallation(place, root);
  }
  return usable;
}

}  // namespace pgdiode
