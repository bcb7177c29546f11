#include "postgres/standby/process/fast_replay.h"

#include <fmt/format.h>

#include "postgres/replay/carried.h"
#include "postgres/standby/process/process.h"

namespace pgdiode {

Result<std::string_view> FastReplayLibrary(const Path& bin_dir, int major) {
  const auto slow = [&](std::string_view why, std::string hint) {
    return Fail(fmt::format("replay is two to three times slower than it could be, because {}", why),
                std::move(hint));
  };
  if (major < 15) return slow("the plant runs PostgreSQL 14", "from 15 on, pgdiode speeds it up");
  const std::string hint =
      fmt::format("build pgdiode with the headers of the PostgreSQL in {}", bin_dir.string());
  const std::string_view library = CarriedReplayLibrary(major);
  if (library.empty()) return slow(fmt::format("pgdiode was built without PostgreSQL {}", major), hint);

  // The library is silent in the build that it fits. The loader, too, would complain here.
  const Result<std::string> said = RunProgram({bin_dir / "postgres", "-V"}, {library});
  if (!said) return slow(said.error().message, hint);
  if (!said->starts_with("postgres (PostgreSQL) ")) return slow(said->substr(0, said->find('\n')), hint);
  return library;
}

}  // namespace pgdiode
