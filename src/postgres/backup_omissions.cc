#include "postgres/backup_omissions.h"

#include <regex>

#include "postgres/backup_files.h"

namespace pgdiode {
namespace {

constexpr const char* kDefaultTablespace = "1663";
constexpr const char* kGlobalTablespace = "1664";

bool IsAscii(char c) { return static_cast<uint8_t>(c) < 0x80; }

// The path at the start of `text`. A translation closes it with an ASCII quote, or with a mark beyond ASCII,
// before which French has a space. In an encoding that lacks the mark it becomes '?'.
std::string_view UpToQuote(std::string_view text) {
  size_t end = 0;
  while (end < text.size() && text[end] != '"' && text[end] != '?' && IsAscii(text[end])) ++end;
  if (end > 0 && end < text.size() && text[end] != '"' && text[end - 1] == ' ') --end;
  return text.substr(0, end);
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
    const size_t rest = warning.find(longest->location + "/PG_") + longest->location.size();
    return fmt::format("pg_tblspc/{}{}", longest->oid, UpToQuote(warning.substr(rest)));
  }
  const size_t start = warning.find("./");
  if (start == std::string_view::npos || warning.find('/') < start) return std::nullopt;
  return std::string(UpToQuote(warning.substr(start + 2)));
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
  return Fail(fmt::format("the copy may not be whole, for PostgreSQL warns: {:?}", warning.substr(0, 300)),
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
