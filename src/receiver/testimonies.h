#pragma once

#include <map>
#include <set>

#include "link/channel/messages.h"

namespace pgdiode {

// What a receiver can say of how much each mirror has shown. A mirror states that with each fetch, and can
// show no more of this receiver's frames than the reply then gives it.
class Testimonies {
 public:
  static constexpr size_t kMaxMirrors = 1024;

  // Call before `frames` leave. Returns whether the mirror has moved to another run, which is worth a save.
  // With no frames, the mirror may take its own of `run` up to `until`.
  bool Note(const Statement& statement, const std::vector<Frame>& frames, RunId run = 0, Lsn until = 0);
  std::optional<Testimony> About(const std::string& mirror) const;
  const std::map<std::string, Testimony>& by_mirror() const { return by_mirror_; }

  // While it needs a copy its testimony stands, but it will not read on from there.
  void NoteNeed(const std::string& mirror, bool needs_copy);
  // The last statement of each that may read on from there.
  std::vector<Shown> Statements() const;

  void Save(ByteWriter& out) const;
  // Takes the rest of `in`. None of it is first-hand.
  void Restore(ByteReader& in);

 private:
  std::map<std::string, Testimony> by_mirror_;
  std::set<std::string> needing_copy_;  // Of those.
};

}  // namespace pgdiode
