// The --config of a command that takes several historians.
#pragma once

#include <CLI/CLI.hpp>

#include "base/disk.h"

namespace pgdiode {

// Adds the option, which may be repeated. `whose` is "sender's", say.
CLI::Option* AddConfigsOption(CLI::App& app, std::string_view whose);
inline std::vector<Path> ConfigPaths(const CLI::Option* option) {
  return {option->results().begin(), option->results().end()};
}

}  // namespace pgdiode
