// What PostgreSQL leaves out of a base copy. It skips a symbolic link or any other special file with a mere
// warning, and a tablespace whose directory is missing without a word.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace pgdiode {

struct BackupTablespace {
  std::string oid;
  std::string location;  // As the server gave it.
};

// The file that a warning in any language names, by its path in the copy. Nothing if it names none.
std::optional<std::string> SkippedPath(std::string_view warning,
                                       const std::vector<BackupTablespace>& tablespaces);

// What a path in a copy would belong to, by OID. What the path does not say is empty.
struct FileOwner {
  std::string tablespace;
  std::string database;
  std::string filenode;

  bool operator==(const FileOwner&) const = default;
};
FileOwner OwnerOf(std::string_view path);

// Decides whether a copy can do without what was left out. It does no I/O.
class Omissions {
 public:
  // Whether the server's catalogs prove that there is no such tablespace, database or relation.
  using IsStray = std::function<bool(const FileOwner&)>;

  explicit Omissions(std::vector<BackupTablespace> tablespaces) : tablespaces_(std::move(tablespaces)) {}

  // Each fails unless no database needs the file. The catalogs count only before the copy's end, since a
  // later DROP is not part of it. So leave out `is_stray` once that end may have come.
  Result<> Warned(std::string_view warning, const IsStray& is_stray = {});
  // `why` follows "PATH, which".
  Result<> LeftOut(const std::string& path, std::string_view why, const IsStray& is_stray = {});

 private:
  std::vector<BackupTablespace> tablespaces_;
  std::set<std::string> strays_;
};

}  // namespace pgdiode
