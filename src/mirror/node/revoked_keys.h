#pragma once

#include <mutex>
#include <set>

#include "base/text/json.h"
#include "ops/node/config.h"

namespace pgdiode {

// A machine that is restored from a backup has forgotten the revocations since. So a mirror asks each
// receiver once after its start, and takes the channel keys that one has revoked out of use. Thread-safe.
class RevokedKeys {
 public:
  // It asks those that answer now, before any hub is admitted.
  explicit RevokedKeys(const MirrorConfig& config);

  // Call it whenever that receiver has answered.
  void Ask(size_t receiver, const std::stop_token& stop);
  // Call it when the key file has changed, which puts all of that file's keys in use.
  void TakeUpKeys();
  void Describe(Json& status) const;

 private:
  void Withdraw();

  const MirrorConfig& config_;
  mutable std::mutex mutex_;
  std::set<size_t> asked_;
  std::set<KeyId> revoked_;
  std::set<KeyId> in_file_;  // Those of them that the key file still accepts.
};

}  // namespace pgdiode
