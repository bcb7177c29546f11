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

// One that is frozen must not take up most of our time.
void SiblingPanel::Rest(Sibling& sibling, Instant asked) const {
  sibling.rests_until = Now() + std::max(rest_, 10 * (Now() - asked));
}

void SiblingPanel::AskAhead(const Piece& piece) {
  for (Sibling& sibling : siblings_) {
    const Instant asked = Now();
    if (asked < sibling.rests_until) continue;
    const bool was_idle = sibling.unanswered.empty();
    sibling.unanswered.push_back(piece);
    if (sibling.client.AskAhead({piece.path, piece.first_page})) continue;
    sibling.unanswered.clear();
    if (was_idle) Rest(sibling, asked);
  }
}

// A dispute needs a new answer.
Result<Bytes> SiblingPanel::Sibling::Digest(const Piece& piece, bool disputed) {
  early.erase(early.begin(), early.lower_bound(piece));
  while (!unanswered.empty() && (disputed || !early.contains(piece))) {
    const Instant asked = Now();
    Result<Bytes> reply = client.NextDigest();
    if (!reply) {
      unanswered.clear();
      // It may have refused another piece, or ended a channel whose key is on the way out.
      if (Now() - asked < Channel::kPatience) break;
      return reply;
    }
    early[std::move(unanswered.front())] = std::move(*reply);
    unanswered.pop_front();
  }
  if (const auto answer = early.extract(piece); answer && !disputed) return std::move(answer.mapped());
  return client.Digest({piece.path, piece.first_page, disputed});
}

std::map<size_t, Evidence> SiblingPanel::Ask(const Piece& piece, const Evidence& ours, Whom whom) {
  std::map<size_t, Evidence> answers;
  ++turn_;
  for (size_t step = 0; step < siblings_.size(); ++step) {
    const size_t index = (turn_ + step) % siblings_.size();
    Sibling& sibling = siblings_[index];
    if (Now() < sibling.rests_until) continue;
    const Instant asked = Now();
    const Result<Bytes> reply = sibling.Digest(piece, whom == Whom::kAllInDispute);
    const std::optional<Evidence> evidence = reply ? Evidence::Parse(*reply) : std::nullopt;
    const bool speaks = evidence && SharedTo(ours.history, evidence->history) > 0;
    if (!speaks) Rest(sibling, asked);
    if (speaks || (evidence && evidence->retracted)) answers[index] = *evidence;
    if (speaks && whom == Whom::kOneStranger && !ours.lineage.IsKinOf(evidence->lineage) &&
        HasCaughtUp(ours, *evidence))
      break;
  }
  return answers;
}

}  // namespace pgdiode
