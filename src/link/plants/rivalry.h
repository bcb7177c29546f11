#pragma once

#include <deque>

#include "link/plants/roll.h"

namespace pgdiode {

// Listens to every sender, and enters in the roll which are the plant's, and whether there are two
// plants.
class Rivalry {
 public:
  // Takes each new beacon, of any run. A node hears only some of those that others pass on, so it vouches
  // only for what it has heard `first_hand`. It came `held_up` later than the quickest path would bring it.
  void Note(const Beacon& beacon, Instant at, Duration held_up, bool timely, bool first_hand);
  // Two plants send the one run.
  void NoteSplit(const Speaker& speaker) { roll_.NoteTogether(speaker, speaker); }

  const Roll& roll() const { return roll_; }
  // Takes another node's word. Returns whether it brings an operator's new decision.
  bool Learn(const Roll& roll);
  void Vouch(RunId run) { roll_.Vouch(run); }
  // Forgets the runs that are not being heard, and have not been `held` for a long while.
  void KeepVouched(const std::function<bool(RunId)>& held, Instant now);

  // The recordings and the barred runs that are being heard. They are reported, and stop nothing.
  std::set<RunId> Strays(Instant now) const;
  // The runs that have just been heard beside another. It is too soon to say whether they are one plant.
  std::set<RunId> Opposed(Instant now) const;

 private:
  struct DatedBeacon {
    Instant at;     // When it would have come over the quickest path.
    WallTime time;  // When it was made, by its sender's clock.
  };

  // A run, as far as it has streamed.
  struct Voice {
    // Returns whether the beacon is in step: it comes as long after the last as it was made. Those that a
    // queue lets go in a lump, or that are played out of order, are not, and do not show who is sending now.
    bool Hear(const Beacon& beacon, Instant at, Duration held_up);
    bool Overlaps(const Voice& other) const;
    bool EndsBeforeInOneBoot(const Voice& next) const;
    bool SpeaksOver(const Voice& other) const;

    Speaker speaker;
    Instant first_at;  // Over the quickest path, which a late echo of an earlier run has not taken.
    Instant last_at;
    Instant spoke_until;            // Over the quickest path too.
    std::deque<DatedBeacon> dated;  // The last few beacons whose dates can be trusted.
    int alone = 0;                  // Beacons in step that this node has heard itself since any other voice.
    uint64_t heard_first_hand = 0;  // Beacons that this node has heard itself, in step or not.
    Lsn first_flushed = 0;
    Lsn flushed = 0;
    bool timely = false;
    bool interrupted = false;  // Another voice has been heard since its first.
    bool recording = false;
    bool wrong_clock = false;  // It has spoken for the plant while untimely, so that is no sign of age.
    // By its own clock, since that was last set.
    WallTime clock_origin;
    WallTime first_time;
    WallTime time;
    WallTime word_time;  // When its primary last spoke.
    uint64_t boot = 0;
    Duration first_uptime{};
  };

  // A sender that has no primary. It is nobody's rival, but may be a clone's all the same.
  struct Idler {
    Instant first_at;
    Instant last_at;
    WallTime time;
    Life life = 0;
    int alone = 0;  // As a voice's, and since any idler of another life. A sender and its spare have one.
    bool overtaken = false;  // Another run has streamed since its first beacon.
  };

  void NoteIdle(const Beacon& beacon, Instant at, bool first_hand);
  void VouchFor(const Speaker& speaker, std::initializer_list<RunId> runs);
  Voice NewVoice(const Beacon& beacon, Instant at, Duration held_up, bool first_hand) const;
  bool Ignores(const Voice& voice) const { return voice.recording || roll_.Barred(voice.speaker); }
  bool Precedes(const Voice& old, const Voice& next) const;
  bool IsRecording(const Voice& old, const Voice& live) const;
  bool Together(const Voice& one, const Voice& other) const;
  bool HasCompany(const Voice& voice) const;
  bool SpeaksForThePlant(const Voice& voice, uint64_t sequence) const;

  std::map<RunId, Voice> voices_;
  std::map<RunId, Idler> idlers_;
  std::optional<std::map<RunId, Instant>> held_at_;  // When each run in the roll last was.
  Roll roll_;
};

}  // namespace pgdiode
