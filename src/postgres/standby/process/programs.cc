#include "postgres/standby/process/programs.h"

#include <fmt/format.h>

#include "postgres/standby/process/process.h"

namespace pgdiode {

int64_t NumberAfter(const std::string& text, std::string_view label) {
  const size_t at = text.find(label);
  return at == std::string::npos ? 0 : std::strtoll(text.c_str() + at + label.size(), nullptr, 10);
}

Result<int> VersionOfPrograms(const Path& bin_dir) {
  const std::string text = TRY(RunProgram({bin_dir / "postgres", "-V"}));
  const int64_t major = NumberAfter(text, "(PostgreSQL) ");
  return static_cast<int>(major * 10000 + NumberAfter(text, fmt::format("(PostgreSQL) {}.", major)));
}

Result<Path> FindPrograms(const Path& configured, int major) {
  std::vector<Path> places = {configured};
  if (configured.empty()) {
    places = {fmt::format("/usr/lib/postgresql/{}/bin", major), fmt::format("/usr/pgsql-{}/bin", major),
              "/usr/local/pgsql/bin", "/usr/local/bin", "/usr/bin"};
  }
  std::vector<std::string> tried;
  for (const Path& place : places) {
    std::error_code error;
    const Path bin_dir = std::filesystem::absolute(place, error);
    const int found = VersionOfPrograms(bin_dir).value_or(0) / 10000;
    if (found == major) return bin_dir;
    tried.push_back(place.string() + (found > 0 ? fmt::format(" (which has {})", found) : ""));
  }
  return Fail(fmt::format("the plant runs PostgreSQL {}, which is not in {}", major, fmt::join(tried, ", ")),
              fmt::format("install postgresql-{}, or set bin_dir to where it is", major));
}

Result<> CheckBinDir(const Path& configured) {
  if (configured.empty() || RealDisk().Exists(configured / "postgres")) return {};
  return Fail(configured.string() + " has no program \"postgres\"",
              "set postgres.bin_dir to PostgreSQL's bin directory");
}

}  // namespace pgdiode
