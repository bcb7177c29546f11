#pragma once

#include <deque>

#include "base/thread.h"
#include "link/channel/channel.h"
#include "link/channel/messages.h"
#include "pagestore/peers.h"

namespace pgdiode {

// Peers over the channel. A mirror changes its own Upkeep before it asks for the others', so of two that do
// the same at once, at least one sees the other.
class Siblings final : public Peers {
 public:
  // A mirror's error for a request from itself, since all mirrors may be given one list of siblings.
  static constexpr const char* kItself = "it is this mirror itself";
  static constexpr const char* kNoReceiver = "this is a mirror, not a receiver";  // For any other request.

  Siblings(std::vector<Endpoint> siblings, KeyRing keys);

  // For the answers to an UpkeepRequest and a PresenceRequest.
  Upkeep upkeep() const;
  Presence presence() const { return own_.Get().announcement.presence; }

  Verdict Consult(const FileFinding& finding, const std::stop_token& stop) override;
  void NoteDamage(const FileFinding& finding) override;
  std::optional<FileFinding> last_damage() const override { return own_.Get().last_damage; }
  void Conclude(bool came_back) override;
  bool OneIsOld(bool or_is_silent, const std::stop_token& stop) override;
  bool all_upgraded() const override { return !awaits_upgrades_; }
  void Announce(const Announcement& announcement) override;
  std::optional<SiblingPoll> last_poll() const override { return last_poll_.Get(); }

 private:
  struct Own {
    std::deque<std::string> mistakes;
    std::optional<FileFinding> last_damage;
    std::string rebuilding_for;  // The damage, until the new database serves.
    Announcement announcement;
  };

  // By sibling, with none for each that fails or is late.
  template <typename Answer>
  std::vector<std::optional<Answer>> AskAll(Result<Answer> (*ask)(Channel&),
                                            const std::stop_token& stop) const;
  void Poll(const std::stop_token& stop);

  const std::vector<Endpoint> siblings_;
  const KeyRing keys_;
  Guarded<Own> own_;
  Guarded<std::optional<SiblingPoll>> last_poll_;
  std::atomic<bool> awaits_upgrades_ = false;
  Signal announced_;
  std::jthread poller_;
};

}  // namespace pgdiode
