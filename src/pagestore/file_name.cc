#include "pagestore/file_name.h"

#include <fmt/format.h>

#include <charconv>

namespace pgdiode {
namespace {

constexpr size_t kLongNameDigits = 15;  // See SlruFileName().

bool IsNumber(std::string_view text, int base, uint32_t& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  return error == std::errc() && end == text.data() + text.size();
}

}  // namespace

FileName FileName::Of(std::string_view path) {
  const size_t slash = path.rfind('/');
  const size_t start = slash == std::string_view::npos ? 0 : slash + 1;
  const std::string_view name = path.substr(start);
  FileName file{.directory = path.substr(0, start == 0 ? 0 : slash)};
  for (const std::string_view log :
       {kCommitLog, kCommitTimes, kMultiOffsets, kMultiMembers, kSubtransactions}) {
    if (file.directory != log) continue;
    file.long_name = log == kMultiMembers && name.size() == kLongNameDigits;
    if (IsNumber(name, 16, file.segment) && path == SegmentOfLog(log, file.segment, file.long_name))
      file.kind = log == kSubtransactions ? kParents : kLog;
    return file;
  }
  if (name == "PG_VERSION" || name == "pg_filenode.map") file.kind = kWhole;

  uint32_t number = 0;
  const std::string_view database = file.directory.substr(file.directory.rfind('/') + 1);
  if (file.directory != "global" && !IsNumber(database, 10, number)) return file;
  const size_t dot = std::min(name.find('.'), name.size());
  const size_t digits = std::min(name.find('_'), dot);
  if (!IsNumber(name.substr(0, digits), 10, number)) return file;
  if (dot < name.size() && !IsNumber(name.substr(dot + 1), 10, file.segment)) return file;
  file.relation = path.substr(0, start + digits);
  file.fork = path.substr(0, start + dot);
  const std::string_view suffix = name.substr(digits, dot - digits);
  if (suffix.empty() || suffix == "_init") file.kind = kPages;
  if (suffix == "_vm") file.kind = kVisibilityMap;
  if (suffix == "_fsm") file.kind = kFreeSpaceMap;
  return file;
}

std::string_view DatabaseOf(std::string_view path) {
  const std::string_view directory = path.substr(0, path.rfind('/'));
  return directory.substr(directory.rfind('/') + 1);
}

std::string SegmentOfFork(std::string_view fork, uint32_t segment) {
  return segment == 0 ? std::string(fork) : fmt::format("{}.{}", fork, segment);
}

std::string SegmentOfLog(std::string_view directory, uint32_t segment, bool long_name) {
  return fmt::format("{}/{:0{}X}", directory, segment, long_name ? kLongNameDigits : 4);
}

}  // namespace pgdiode
