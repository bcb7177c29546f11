#include "receiver/testimonies.h"

namespace pgdiode {

bool Testimonies::Note(const Statement& statement, const std::vector<Frame>& frames, RunId run, Lsn until) {
  if (by_mirror_.size() == kMaxMirrors && !by_mirror_.contains(statement.mirror)) return false;
  Testimony& held = by_mirror_[statement.mirror];
  const Shown& shown = statement.shown;
  if (shown.at < held.shown.at) {
    // The request was held up, or two mirrors share a name. Either way, the reply is not accounted for.
    held.first_hand.reset();
    return false;
  }
  Shown served = shown;
  if (!frames.empty()) {
    until = frames.back().header().end;
    run = frames.back().header().place.segment.run;
  }
  if (until > shown.lsn) std::tie(served.lsn, served.run) = std::tie(until, run);
  return std::exchange(held, {shown, {{served, statement.receivers}}}).shown.run != shown.run;
}

std::optional<Testimony> Testimonies::About(const std::string& mirror) const {
  const auto found = by_mirror_.find(mirror);
  return found == by_mirror_.end() ? std::nullopt : std::optional(found->second);
}

void Testimonies::NoteNeed(const std::string& mirror, bool needs_copy) {
  needing_copy_.erase(mirror);
  if (needs_copy && by_mirror_.contains(mirror)) needing_copy_.insert(mirror);
}

std::vector<Shown> Testimonies::Statements() const {
  std::vector<Shown> statements;
  statements.reserve(by_mirror_.size());
  for (const auto& [mirror, testimony] : by_mirror_) {
    if (!needing_copy_.contains(mirror)) statements.push_back(testimony.shown);
  }
  return statements;
}

void Testimonies::Save(ByteWriter& out) const {
  for (const auto& [mirror, testimony] : by_mirror_) {
    out.Text(mirror);
    testimony.shown.Write(out);
  }
}

void Testimonies::Restore(ByteReader& in) {
  while (!in.rest().empty()) by_mirror_.insert({in.Text(), {Shown::Read(in)}});
}

}  // namespace pgdiode
