#include "postgres/standby/process/programs.h"

#include <fmt/format.h>

#include <cstring>

#include "postgres/standby/process/c_library.h"
#include "postgres/standby/process/process.h"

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
  std::vector<Path> places = {configured};
  if (configured.empty()) {
    places = {fmt::format("/usr/lib/postgresql/{}/bin", major), fmt::format("/usr/pgsql-{}/bin", major),
              "/usr/local/pgsql/bin", "/usr/local/bin", "/usr/bin"};
  }
  std::vector<std::string> tried;
  for (const Path& place : places) {
    std::error_code error;
    const Path bin_dir = std::filesystem::absolute(place, error);
    const Result<int> version = VersionOfPrograms(bin_dir, root);
    const int found = version.value_or(0) / 10000;
    if (found == major) return bin_dir;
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
  if (configured.empty() || RealDisk().Exists(root.Locate(configured / "postgres"))) return {};
  return Fail(configured.string() + Within(root) + " has no program \"postgres\"",
              "set postgres.bin_dir to PostgreSQL's bin directory");
}

}  // namespace pgdiode
