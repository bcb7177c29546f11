#pragma once

#include <deque>

#include "base/thread.h"
#include "link/channel/channel.h"
#include "link/channel/messages.h"
#include "postgres/files/peers.h"

namespace pgdiode {

// Peers over the channel. A mirror changes its own Upkeep before it asks for the others', so of two that do
// the same at once, at least one sees the other.
class Siblings final : public Peers {
 public:
  Siblings(std::vector<Endpoint> siblings, KeyRing keys)
      : siblings_(std::move(siblings)), keys_(std::move(keys)) {}

  // The answer to a UpkeepRequest.
  Upkeep upkeep() const;

  Verdict Consult(const FileFinding& finding, const std::stop_token& stop) override;
  void NoteDamage(const FileFinding& finding) override;
  std::optional<FileFinding> last_damage() const override { return own_.Get().last_damage; }
  void Conclude(bool came_back) override;
  bool TakeTurn(const std::stop_token& stop) override;
  void EndTurn() override;

 private:
  struct Own {
    std::deque<std::string> mistakes;
    std::optional<FileFinding> last_damage;
    Instant away_until;    // Siblings wait for us till then.
    std::string away_for;  // The damage that we rebuild for. Empty for a restart.
  };

  std::vector<Upkeep> AskAll(const std::stop_token& stop) const;

  const std::vector<Endpoint> siblings_;
  const KeyRing keys_;
  Guarded<Own> own_;
};

}  // namespace pgdiode
