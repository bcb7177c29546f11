// What `restore`, `drill` and `history pack` share.
#pragma once

#include "cli/commands.h"
#include "past/restore/moment.h"
#include "past/restore/shared_server.h"

namespace pgdiode {

// For the vault of the mirror whose configuration file this is.
Result<RestoreSetup> LoadRestoreSetup(const Path& config);

class RestoreOptions {
 public:
  explicit RestoreOptions(CLI::App& app);

  Result<RestoreSetup> Load() const;
  // The moment of --at and --period, or a random one.
  Result<PinnedMoment> Pin(const RestoreSetup& setup, Trust trust, const std::stop_token& stop) const;

  CLI::Option* config;
  CLI::Option* at;

 private:
  CLI::Option* period_;
  CLI::Option* vault_;
  CLI::Option* key_;
  CLI::Option* root_;
  CLI::Option* bin_dir_;
  CLI::Option* work_dir_;
};

// From now on, SIGINT and SIGTERM only request this stop, and a further Ctrl-C ends the process. Call it
// before any thread starts.
std::stop_token StopOnSignal();

// Shows how far the work has got, until the function is destroyed.
OnRestoreProgress ShowProgress(std::string doing);

}  // namespace pgdiode
