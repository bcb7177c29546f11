#pragma once

#include "instance/turn_wait.h"
#include "tests/sim/world.h"

namespace pgdiode::sim {

// One mirror's place in the queue of restarts. It also checks that mirrors take turns.
class ModelQueue final : public RestartQueue {
 public:
  struct Sibling {
    const ModelQueue* queue;
    std::function<bool()> answers;
  };

  ModelQueue(World& world, size_t index) : world_(world), dice_(world.plan.seed, 100 + index) {}

  void Announce(const Announcement& announcement) override {
    if (announcement.polling && !own_.polling) queued_at_ = world_.now();
    own_ = announcement;
  }
  std::optional<SiblingPoll> last_poll() const override { return poll_; }

  uint64_t DrawRank() { return dice_.Below(UINT32_MAX); }
  // Call after each tick of the Lifecycle, with its phase.
  void Poll(Presence::Phase phase) {
    phase_ = phase;
    poll_.reset();
    if (!own_.polling) return;
    SiblingPoll poll{world_.now(), own_.claim};
    for (const auto& [queue, answers] : siblings)
      poll.answers.push_back(
          {std::to_string(poll.answers.size()), answers() ? std::optional(queue->presence()) : std::nullopt});
    poll_ = std::move(poll);
  }

  // The mirror was open, and has closed for a planned restart or a new database.
  void NoteClosedByChoice() {
    const bool waited = queued_at_ && world_.now() - *queued_at_ >= TurnWait::kForSilentSibling;
    for (const Sibling& sibling : siblings) {
      if (sibling.queue->away_by_choice_ && !waited)
        world_.Violation("two mirrors closed at once, by choice");
    }
    away_by_choice_ = true;
  }
  void NoteOpened() {
    away_by_choice_ = false;
    queued_at_.reset();
  }

  std::vector<Sibling> siblings;

 private:
  Presence presence() const {
    Presence presence = own_.presence;
    if (presence.phase == Presence::kServing) presence.phase = phase_;
    return presence;
  }

  World& world_;
  Dice dice_;
  Announcement own_;
  Presence::Phase phase_ = Presence::kReturning;
  std::optional<SiblingPoll> poll_;
  std::optional<Instant> queued_at_;
  bool away_by_choice_ = false;
};

}  // namespace pgdiode::sim
