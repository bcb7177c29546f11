#pragma once

#include <string_view>

namespace pgdiode {

// Editors on Windows may put that mark at the start of a file in UTF-8.
inline std::string_view WithoutByteOrderMark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

}  // namespace pgdiode
