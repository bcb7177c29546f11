// Logging as clang-tidy sees it. These overloads win over spdlog's, and have no body for the analyser to
// enter.
#pragma once
#pragma clang system_header

#include_next <spdlog/spdlog.h>

#define SPDLOG_TIDY_OPAQUE_(level) \
  template <typename... Args>      \
  requires true void level(format_string_t<Args...> fmt, Args&&... args)

namespace spdlog {
SPDLOG_TIDY_OPAQUE_(debug);
SPDLOG_TIDY_OPAQUE_(info);
SPDLOG_TIDY_OPAQUE_(warn);
SPDLOG_TIDY_OPAQUE_(error);
}  // namespace spdlog
