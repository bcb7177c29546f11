#pragma once

#include <map>

#include "ops/node/tenant.h"

namespace pgdiode {

// The tenants of one process. It is for the main thread.
class Host {
 public:
  // Other threads call `wake` when Tend() has something to do.
  Host(std::vector<Path> paths, const std::vector<Path>& files, const Loader& load,
       const HostOptions& options, std::function<void()> wake);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host();

  // Starts a tenant for each file that has none, and obeys the commands that they pass on. Fails if all have
  // failed.
  Result<> Tend();
  // Returns once the nodes run with their files, or else as they did before.
  Result<> Reload();

 private:
  using Setups = std::map<Path, std::shared_ptr<NodeSetup>>;

  Result<> TakeUpFiles();
  Result<> SwitchTo(const Setups& next);
  std::vector<Path> WantedFiles() const;
  Result<> Confirm();
  Result<> Await(const std::vector<Path>& files, std::optional<Result<>> (Tenant::*word)() const) const;
  void ForgetStopped();
  void StartMissing();

  const std::vector<Path> paths_;
  const Loader& load_;
  const HostOptions& options_;
  const std::function<void()> wake_;
  const bool alone_;  // No reload can add a second.
  Setups wanted_;
  Guarded<std::vector<std::function<void()>>> commands_;
  std::map<Path, Tenant> tenants_;  // Also those that are stopping.
};

}  // namespace pgdiode
