#include "mirror/proof/sibling_panel.h"

namespace pgdiode {
namespace {

// Whether it can speak of each page that our last restartpoint has written. One that has halted may not.
bool HasCaughtUp(const Evidence& ours, const Evidence& theirs) {
  const Lsn reach = std::min(theirs.reading.complete_to, SharedTo(ours.history, theirs.history));
  return std::ranges::none_of(ours.reading.pages, [&](const std::optional<PageReading>& page) {
    return page && page->lsn > reach && page->lsn <= ours.reading.complete_to;
  });
}

}  // namespace

SiblingPanel::SiblingPanel(const MirrorConfig& config, Duration rest, const std::stop_token& stop)
    : rest_(rest) {
  for (const Endpoint& sibling : config.siblings)
    siblings_.push_back({ReceiverClient(sibling, *config.keys.channel, stop)});
}

std::map<size_t, Evidence> SiblingPanel::Ask(const Piece& piece, const Evidence& ours, Whom whom) {
  const DigestRequest request{piece.path, piece.first_page, whom == Whom::kAllInDispute};
  std::map<size_t, Evidence> answers;
  ++turn_;
  for (size_t step = 0; step < siblings_.size(); ++step) {
    const size_t index = (turn_ + step) % siblings_.size();
    Sibling& sibling = siblings_[index];
    if (Now() < sibling.rests_until) continue;
    const Instant asked = Now();
    const Result<Bytes> reply = sibling.client.Digest(request);
    const std::optional<Evidence> evidence = reply ? Evidence::Parse(*reply) : std::nullopt;
    const bool speaks = evidence && SharedTo(ours.history, evidence->history) > 0;
    // One that is frozen must not take up most of our time.
    if (!speaks) sibling.rests_until = Now() + std::max(rest_, 10 * (Now() - asked));
    if (speaks || (evidence && evidence->retracted)) answers[index] = *evidence;
    if (speaks && whom == Whom::kOneStranger && !ours.lineage.IsKinOf(evidence->lineage) &&
        HasCaughtUp(ours, *evidence))
      break;
  }
  return answers;
}

}  // namespace pgdiode
