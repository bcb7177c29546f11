#include "pagestore/alarm.h"

#include <regex>

#include "pagestore/file_name.h"
#include "pagestore/page.h"

namespace pgdiode {

std::optional<PageAlarm> PageAlarm::Parse(std::string_view line) {
  const size_t at = line.find("invalid page");
  if (at == std::string_view::npos) return std::nullopt;
  // PostgreSQL 18 quotes the path, and also logs this line for each page of a read of several.
  static const std::regex pattern(
      R"(invalid page in block (\d{1,10}) of relation "?((global|base/\d+|pg_tblspc/\d+/\w+/\d+)/\w+))");
  const std::string text(line.substr(at, 200));
  std::smatch match;
  if (!std::regex_search(text, match, pattern) || FileName::Of(match.str(2)).kind != FileName::kPages)
    return std::nullopt;
  const auto block = static_cast<uint32_t>(std::stoull(match.str(1)));
  return PageAlarm{SegmentOfFork(match.str(2), block / kPagesPerSegment), block % kPagesPerSegment};
}

}  // namespace pgdiode
