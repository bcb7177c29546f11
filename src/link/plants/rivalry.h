#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "link/wire/beacon.h"

namespace pgdiode {

// Tells two plants under one key from one plant whose sender has restarted, by whose beacons come when.
class Rivalry {
 public:
  // Two plants are one again after this long without the other. It outlasts a restart of either's sender.
  static constexpr Duration kLinger = 10s;

  // Takes each new beacon, of any run.
  void Note(const Beacon& beacon, Instant at, bool timely);

  // Takes another node's word. It stands until this one has heard otherwise for itself, and that node has
  // not repeated it for a while.
  void Adopt(const std::set<RunId>& rivals, const std::set<RunId>& disowned, Instant now);

  // Runs that have streamed side by side. Silence does not end that: only hearing one of them alone does.
  const std::set<RunId>& rivals() const { return rivals_; }
  // Runs that have been rivals, less those that the plant which was left has since named as its own.
  const std::set<RunId>& disowned() const { return disowned_; }
  // Runs and base copies that a plant has named as its own while it was alone, or that an operator imported.
  const std::set<RunId>& attested() const { return attested_; }
  void Attest(const std::set<RunId>& runs) { attested_.insert(runs.begin(), runs.end()); }
  // Forgets the attested runs that are neither being heard nor `held`.
  void KeepAttested(const std::function<bool(RunId)>& held);
  // Recordings that play beside the plant. They are named, and stop nothing.
  std::set<RunId> strays() const;
  // Whether enough of the run's beacons have come after `since`, and after the last of any possible rival.
  bool Alone(RunId run, Instant since) const;
  // Whether a possible rival has been heard of late and the run has not been alone since, or it is disowned.
  bool Opposed(RunId run) const;

  void Save(ByteWriter& out) const;
  void Restore(ByteReader& in);

 private:
  struct Voice {
    void Hear(const Beacon& beacon, Instant at);
    bool SpeaksOver(const Voice& other) const;
    bool SharesClock(const Voice& other) const;
    bool Overlaps(const Voice& other) const;
    bool TookTurnsWith(const Voice& other) const;
    bool Rivals(const Voice& other) const;

    Instant since;
    Instant steady_since;          // When its last silence ended.
    std::deque<Instant> arrivals;  // The last few.
    uint64_t sequence = 0;
    size_t unbroken = 0;                   // How many have come since one was lost.
    Instant unbroken_at = Instant::min();  // When the last few that came with no loss began.
    WallTime first_time;                   // By its own clock.
    WallTime last_time;
    WallTime clock_origin;
    bool streams = false;
    Instant streamed_at = Instant::min();
    bool timely = false;  // It has been, so a delay or a step does not turn a plant into a recording.
    bool stray = false;
  };

  bool IsRecording(RunId run, RunId beside) const;
  // When a run that may be a rival of this one was last heard.
  Instant LastOpposed(RunId run) const;

  void Vouch(RunId run);

  std::map<RunId, Voice> voices_;  // Heard within kLinger.
  std::set<RunId> rivals_;
  std::set<RunId> disowned_;
  std::set<RunId> attested_;
  std::set<RunId> cleared_;  // No longer disowned, whatever other nodes still say.
  // Which disowned runs each run has had in its spool. They may be gone from it by the time that one is left.
  std::map<RunId, std::set<RunId>> forebears_;
  Instant adopted_at_ = Instant::min();
};

void WriteRuns(ByteWriter& out, const std::set<RunId>& runs);
std::set<RunId> ReadRuns(ByteReader& in);

}  // namespace pgdiode
