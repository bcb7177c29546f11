#include "primary/backup/backup_omissions.h"

#include <cstring>
#include <locale>
#include <regex>

#include "base/text/quote.h"
#include "primary/backup/backup_files.h"

namespace pgdiode {
namespace {

constexpr const char* kDefaultTablespace = "1663";
constexpr const char* kGlobalTablespace = "1664";

// The end of the path that starts at `start`, from `rest` on. Translations have quotes of their own, which an
// encoding may turn into anything, such as "<<" or "?". Between those, a name ends at the first character
// that no needed file has: at worst a stray file is taken for a needed one.
std::string_view RestOfPath(std::string_view warning, size_t start, size_t rest) {
  const size_t quote = warning.find('"', rest);
  if (start > 0 && warning[start - 1] == '"' && quote != std::string_view::npos)
    return warning.substr(rest, quote - rest);
  const auto plain = [](char c) { return std::isalnum(c, std::locale::classic()) || std::strchr("_./", c); };
  size_t end = rest;
  while (end < warning.size() && warning[end] != '\0' && plain(warning[end])) ++end;
  while (end > rest && warning[end - 1] == '.') --end;
  return warning.substr(rest, end - rest);
}

}  // namespace

std::optional<std::string> SkippedPath(std::string_view warning,
                                       const std::vector<BackupTablespace>& tablespaces) {
  // One location may be the tail of another.
  const BackupTablespace* longest = nullptr;
  for (const BackupTablespace& tablespace : tablespaces) {
    if (warning.find(tablespace.location + "/PG_") != std::string_view::npos &&
        (!longest || tablespace.location.size() > longest->location.size())) {
      longest = &tablespace;
    }
  }
  if (longest) {
    const size_t start = warning.find(longest->location + "/PG_");
    return fmt::format("pg_tblspc/{}{}", longest->oid,
                       RestOfPath(warning, start, start + longest->location.size()));
  }
  const size_t start = warning.find("./");
  if (start == std::string_view::npos || warning.find('/') < start) return std::nullopt;
  return std::string(RestOfPath(warning, start, start + 2));
}

FileOwner OwnerOf(std::string_view path) {
  static const std::regex pattern(
      R"((?:(global)|(?:base|pg_tblspc/(\d+)(?:/PG_\d+_\d+)?)(?:/(\d+))?)(?:/(?:(\d+)[_.\w]*|\D[.\w]*))?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (!HoldsBackupFiles(path) || !std::regex_match(path.begin(), path.end(), parts, pattern)) return {};
  const std::string tablespace = parts[1].matched ? kGlobalTablespace : kDefaultTablespace;
  return {parts[2].matched ? parts[2] : tablespace, parts[3], parts[4]};
}

Result<> Omissions::Warned(std::string_view warning, const IsStray& is_stray) {
  if (const auto path = SkippedPath(warning, tablespaces_))
    return LeftOut(*path, "is a symbolic link or another special file", is_stray);
  return Fail(
      fmt::format("the copy may not be whole, for PostgreSQL warns: {}", Quoted(warning.substr(0, 300))),
      "remove the cause of that warning");
}

Result<> Omissions::LeftOut(const std::string& path, std::string_view why, const IsStray& is_stray) {
  if (!HoldsBackupFiles(path) || strays_.contains(path)) return {};
  if (is_stray && is_stray(OwnerOf(path))) {
    strays_.insert(path);
    return {};
  }
  return Fail(fmt::format("PostgreSQL leaves out {}, which {}", path, why),
              "put the real thing back in its place; only a tablespace may lie on another disk");
}

}  // namespace pgdiode
