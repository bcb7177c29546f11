#include "primary/backup/backup_files.h"

#include <fmt/core.h>

#include <regex>

namespace pgdiode {
namespace {

bool Matches(std::string_view path, const std::regex& pattern) {
  // No path of ours is half as long, and std::regex recurses once for each character.
  return path.size() < 200 && std::regex_match(path.begin(), path.end(), pattern);
}

}  // namespace

bool IsBackupFile(std::string_view path) {
  static const std::regex pattern(fmt::format(
      "PG_VERSION|backup_label|pg_logical/replorigin_checkpoint"
      R"(|global/(pg_control|pg_filenode\.map|{0}))"
      R"(|(base|pg_tblspc/\d+/PG_\d+_\d+)/\d+/(PG_VERSION|pg_filenode\.map|{0}))"
      "|(pg_xact|pg_commit_ts|pg_multixact/members|pg_multixact/offsets|pg_twophase)/[0-9A-F]{{4,16}}",
      /* A relation's fork, in segments: */ R"(\d+(_fsm|_vm|_init)?(\.\d+)?)"));
  return Matches(path, pattern);
}

bool IsBackupDirectory(std::string_view path) {
  static const std::regex pattern(R"(base/\d+|pg_tblspc/\d+/PG_\d+_\d+(/\d+)?)");
  return Matches(path, pattern);
}

bool HoldsBackupFiles(std::string_view path) {
  static const std::regex pattern(
      R"(base|global|pg_tblspc(/\d+)?|pg_xact|pg_commit_ts|pg_multixact(/members|/offsets)?|pg_twophase)");
  return IsBackupFile(path) || IsBackupDirectory(path) || Matches(path, pattern);
}

}  // namespace pgdiode
