#include "mirror/node/revoked_keys.h"

#include "link/channel/channel.h"

namespace pgdiode {

RevokedKeys::RevokedKeys(const MirrorConfig& config) : config_(config) {
  for (size_t receiver = 0; receiver < config.receivers.size(); ++receiver) Ask(receiver, {});
}

void RevokedKeys::Ask(size_t receiver, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (asked_.contains(receiver)) return;
  lock.unlock();
  const auto revoked = Channel::FindRevokedKeys(config_.receivers[receiver], *config_.keys.channel, stop);
  if (!revoked) return;
  lock.lock();
  asked_.insert(receiver);
  revoked_.insert(revoked->begin(), revoked->end());
  Withdraw();
}

void RevokedKeys::TakeUpKeys() {
  const std::lock_guard lock(mutex_);
  in_file_.clear();
  Withdraw();
}

// A file that has no other key leaves the mirror nothing to turn to.
void RevokedKeys::Withdraw() {
  std::vector<Secret> kept;
  std::set<KeyId> withdrawn;
  for (const KeyRing::Key& key : config_.keys.channel->keys()) {
    if (revoked_.contains(key.tag)) {
      withdrawn.insert(key.tag);
    } else {
      kept.push_back(key.secret);
    }
  }
  if (withdrawn.empty() || kept.empty()) return;
  config_.keys.channel->Replace(KeyRing(kept));
  in_file_.merge(withdrawn);
}

void RevokedKeys::Describe(Json& status) const {
  const std::lock_guard lock(mutex_);
  for (const KeyId key : in_file_) {
    status["warnings"].push_back(fmt::format(
        "{} accepts channel key {}, which a receiver has revoked, so the mirror refuses it. Hint: "
        "this is an old copy of the file, so use the latest",
        config_.keys.file.string(), FormatKeyId(key)));
  }
}

}  // namespace pgdiode
