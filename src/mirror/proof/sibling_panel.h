#pragma once

#include <deque>

#include "link/channel/client.h"
#include "mirror/proof/own_pages.h"
#include "ops/node/config.h"

namespace pgdiode {

// Asks a mirror's siblings what they hold of a piece. For one thread.
class SiblingPanel {
 public:
  // One that cannot be reached, or has nothing to say, is left alone for `rest`.
  SiblingPanel(const MirrorConfig& config, Duration rest, const std::stop_token& stop);

  enum class Whom {
    kOneStranger,  // In turn, until one answers that is not our kin, nor behind.
    kAll,
    kAllInDispute,  // Each is told to look into the piece too.
  };
  // By their places in the configuration. One that shares no history with `ours` is left out.
  std::map<size_t, Evidence> Ask(const Piece& piece, const Evidence& ours, Whom whom);
  // Sends the question now, so that a later Ask() of kAll need not wait a round trip. Pieces must come in
  // their order, here and there.
  void AskAhead(const Piece& piece);

 private:
  struct Sibling {
    ReceiverClient client;
    Instant rests_until;
    std::deque<Piece> unanswered;
    std::map<Piece, Bytes> early;  // Answers that have yet to be used.

    Result<Bytes> Digest(const Piece& piece, bool disputed);
  };

  void Rest(Sibling& sibling, Instant asked) const;

  const Duration rest_;
  std::vector<Sibling> siblings_;
  size_t turn_ = 0;
};

}  // namespace pgdiode
