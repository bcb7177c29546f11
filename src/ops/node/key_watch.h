#pragma once

#include "base/text/json.h"
#include "base/troubles.h"
#include "ops/node/config.h"

namespace pgdiode {

// Keeps a running node's keys in step with its key file, and writes each change in the logbook. The data
// directory remembers the last keys, so a change is noticed across a restart too, and an old copy of the file
// cannot undo one.
class KeyWatch {
 public:
  static constexpr const char* kFileName = "keys";

  // The data directory must have been claimed.
  static Result<std::unique_ptr<KeyWatch>> Start(const NodeConfig& config);
  // Fails if Start() would, and changes nothing.
  static Result<> Vet(const NodeConfig& config) { return KeyWatch(config).Recall(); }

  // Call often. A file that is unfit leaves the keys as they were. `changed` is called before the status
  // lists new ones.
  void Poll(
      Instant now, const std::function<void()>& changed = [] {});
  // Reads the file at once, and fails if it is unfit.
  Result<> Reload(const std::function<void()>& changed);
  // Adds the keys, and what is wrong with them, to a node's status. Thread-safe.
  void Describe(Json& status) const;

 private:
  explicit KeyWatch(NodeConfig config) : config_(std::move(config)) {}

  Result<> Recall();
  Result<> Check(const std::vector<KeyState>& next, bool running) const;
  void Adopt(const std::vector<KeyState>& next);
  Result<> ReloadIfChanged(const std::function<void()>& changed);
  Result<> Save();

  const NodeConfig config_;
  Guarded<std::vector<KeyState>> in_force_;
  std::vector<KeyState> known_;  // Those, and any others that were ever seen to be revoked.
  std::vector<KeyState> saved_;
  std::array<int64_t, 3> stamp_{};  // It changes with the key file.
  int loads_ = 0;                   // Of the file with that stamp.
  Instant due_;
  Instant stranger_until_;
  Troubles troubles_;
};

}  // namespace pgdiode
