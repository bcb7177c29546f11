#include "pgformat/lsn.h"

#include <charconv>

namespace pgdiode {
namespace {

bool ParseHalf(std::string_view text, uint32_t& half) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), half, 16);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string FormatLsn(Lsn lsn) { return fmt::format("{:X}/{:X}", lsn >> 32, lsn & UINT32_MAX); }

Result<Lsn> ParseLsn(std::string_view text) {
  const size_t slash = text.find('/');
  uint32_t high = 0;
  uint32_t low = 0;
  if (slash == std::string_view::npos || !ParseHalf(text.substr(0, slash), high) ||
      !ParseHalf(text.substr(slash + 1), low)) {
    return Fail(fmt::format("\"{}\" is not a WAL position", text), "write it like 2A/7F000000");
  }
  return Lsn{high} << 32 | low;
}

std::string WalLayout::FileName(Timeline timeline, Lsn lsn) const {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, lsn >> 32, (lsn & UINT32_MAX) / segment_bytes);
}

}  // namespace pgdiode
