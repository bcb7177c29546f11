#include "mirror/node/mirror_launch.h"

#include <unistd.h>

#include "mirror/node/mirror_node.h"
#include "mirror/succession.h"
#include "ops/node/past_settings.h"
#include "ops/node/trial.h"
#include "past/history/start.h"
#include "standby/process/programs.h"

namespace pgdiode {
namespace {

Result<> TryMemory(const StandbyConfig& standby) {
  const int64_t memory_mb = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / (1 << 20);
  if (std::cmp_less(standby.shared_buffers_mb, memory_mb)) return {};
  return Fail(fmt::format("postgres.shared_buffers_mb is more than this machine's {} MB", memory_mb));
}

// One database that they can run will do, since a mirror has two while it moves to a new major version.
Result<> TryPrograms(const MirrorConfig& config) {
  const StandbyConfig& standby = config.standby;
  TRY(CheckBinDir(standby.bin_dir, standby.root));
  Result<> outcome;
  for (const auto& database :
       ListDatabases(RealDisk(), config.data_dir).value_or(std::map<uint64_t, Path>())) {
    const std::string version = RealDisk().ReadFile(PgdataOf(database.second) / "PG_VERSION").value_or("");
    const auto major = static_cast<int>(NumberAfter(version, ""));
    if (major == 0) return {};  // It is still being built.
    const Result<Path> found = FindPrograms(standby.bin_dir, major, standby.root);
    if (found) return {};
    outcome = Fail(found.error());
  }
  return outcome;
}

}  // namespace

Result<Launch> LoadMirror(const Path& file) {
  MirrorConfig config = TRY(LoadMirrorConfig(file));
  const MirrorArchives archives{TRY(LoadPastConfig(file)), TRY(history::LoadConfig(file)),
                                TRY(ConfigInForce::Read(file)), TRY(moments::LoadConfig(file))};
  if (archives.history) {
    config.standby.settings.merge(archives.history->StandbySettings());
    config.standby.history = absolute(archives.history->directory).lexically_normal();
  }
  Launch launch{config, [config, archives] {
                  // The standby's sandbox needs it now. If this fails, so does the packing, which says why.
                  if (archives.history && history::MakeHistoryDirectory(archives.history->directory))
                    std::ignore = history::UpgradeHistory(*archives.history);
                  return StartMirror(config, archives);
                }};
  launch.listeners.push_back({config.standby.host, config.standby.port});
  if (config.channel) launch.listeners.push_back(*config.channel);
  if (config.archive) launch.listeners.push_back(config.archive->listen);
  launch.try_rest = [config, archives]() -> Result<> {
    if (archives.past) TRY(TryDirectory(archives.past->directory));
    if (archives.history) TRY(TryDirectory(archives.history->directory));
    TRY(TryMemory(config.standby));
    // A process that only acts as another user cannot set up a user namespace.
    return getuid() == geteuid() ? TryPrograms(config) : Result<>();
  };
  return launch;
}

}  // namespace pgdiode
