#pragma once

#include <functional>
#include <map>
#include <set>

#include "link/wire/beacon.h"

namespace pgdiode {

// Who sent a beacon: a run of the sender, in one life of its primary.
struct Speaker {
  RunId run = 0;
  Life life = 0;

  // The beacon must tell of a streaming primary.
  static Speaker Of(const Beacon& beacon) { return {beacon.run, beacon.plant->life}; }
  bool SharesLife(const Speaker& other) const { return life != 0 && life == other.life; }
  bool operator==(const Speaker&) const = default;
};

// Why only an operator can say that a sender speaks for the plant.
enum class Unproven {
  kNo,
  kNewMachine,    // Both its machine and its primary's life are new, as a clone's are.
  kTwoPrimaries,  // Its beacon has a doubt.
  kOpenDoubt,     // Another sender's had, or its own before its disk was lost, and it does not know of that.
};

// What the corporate side holds about who the plant is. Every node keeps one on disk. They pass it to each
// other in any order, and come to agree.
class Roll {
 public:
  // Whether the run, of the log or of a base copy, is the plant's. Mirrors take no other.
  bool Vouched(RunId run) const { return vouched_.contains(run); }
  // With no speaker, it is on the word of whoever put the run in the spool.
  void Vouch(RunId run, const Speaker& by = {});
  // Whether a run in that life has spoken for the plant.
  bool KnowsLife(const Speaker& speaker) const;
  void KeepVouched(const std::function<bool(RunId)>& needed);

  Unproven Doubts(const Beacon& beacon) const;
  // The beacon is the plant's, and so are the machines that it names.
  void NoteMachines(const Beacon& beacon);
  // A doubt stays open until a sender that had it says that it has ended, or an operator names the plant. The
  // beacon must tell of a streaming primary.
  void NoteDoubt(const Beacon& beacon);
  // The run has streamed in doubt, so it may be a drill's, even once its sender is back on the plant.
  void NoteDoubted(const Speaker& speaker);
  // Those of them for which the word of `by` does not count.
  std::set<RunId> DoubtedDespite(const Speaker& by) const;

  // Two plants have streamed together. Only an operator ends that.
  bool contested() const { return !rivals_.empty(); }
  // The runs that have streamed since.
  std::set<RunId> rivals() const;
  void NoteTogether(const Speaker& one, const Speaker& other);
  void NoteRival(const Speaker& speaker);
  // Whether a mirror may go from one run to another.
  bool Leads(RunId from, RunId to) const;

  // An operator's decision, which replaces this roll. The rivals and the `others` are barred, and their word
  // is void, unless they share the plant's life and no clone does. It accepts the
  // machine and the doubt in the plant's beacon, `named`.
  Roll Naming(const Speaker& plant, const std::vector<Speaker>& others, WallTime wall,
              const Beacon& named = {}) const;
  WallTime named_at() const { return named_at_; }  // The epoch if nobody has named a plant.
  RunId named() const { return named_; }
  bool Barred(const Speaker& speaker) const;
  // The rivals and the barred runs for which nobody vouches.
  std::set<RunId> Disowned() const;

  // The later decision wins, and within one decision all findings count. Returns whether the decision
  // changed.
  bool Merge(const Roll& other);

  void Write(ByteWriter& out) const;
  static Roll Read(ByteReader& in);
  bool operator==(const Roll&) const = default;

 private:
  // Of two nodes' accounts, that with more changes counts. The next beacon corrects it if it is wrong.
  struct OpenDoubts {
    uint32_t changes = 0;
    std::map<uint32_t, Life> shipped;  // By the doubt's id: the primary that was shipped in it.

    auto operator<=>(const OpenDoubts&) const = default;
  };

  bool IsNewMachine(const Beacon& beacon) const;
  std::map<uint32_t, Life> OpenAfter(const Beacon& beacon) const;

  WallTime named_at_;
  RunId named_ = 0;
  std::map<RunId, Speaker> vouched_;
  std::map<RunId, Life> rivals_;
  bool twins_ = false;            // Two of them have one life, so lives do not tell the plants apart.
  std::map<RunId, Life> barred_;  // With no life if the plant has the same.
  std::set<MachineId> machines_;
  std::map<RunId, Life> doubted_;
  OpenDoubts open_;
  uint32_t settled_ = 0;  // The doubt that the plant had when it was named.
};

}  // namespace pgdiode
