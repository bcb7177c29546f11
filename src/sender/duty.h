#pragma once

#include "link/plants/health.h"
#include "primary/failover/roster.h"
#include "sender/link.h"
#include "sender/sender.h"
#include "sender/sender_notice.h"

namespace pgdiode {

// Decides whether a sender that has a partner works or is the spare, and makes it behave so. It does no I/O.
//
// The senders stand in line on the plant's Roster, and the first works. Each reading in which it is first
// lets it use the link for kLease. It begins only when it has been first for that long, so the lease of any
// other has run out. No two clocks are compared.
//
// The first gives way to one that can better go on from where the log stands. A sender that is ready can
// ship, and one that is also fit would leave nothing out or unrepaired, repeat nothing, and be heard.
//
// The spare does all that the other does, with a slot and a spool of its own, except that its frames go
// nowhere, and that it counts as sent only what the other says has been. So to take over is to restart warm.
// At Link::kTrickle, it repairs what the other may lack: its base copy, and the WAL from before it followed.
// Each change of role begins a run: one that spoke both before and after another would be a second plant.
// Thread-safe.
class Duty {
 public:
  static constexpr Duration kInterval = 100ms;  // Between readings.
  static constexpr Duration kLease = 500ms;

  enum class Role {
    kWorking,
    kSpare,
    // It has no lease, and cannot see that the other works: the primary may be down. It says so, and repairs
    // what it has, at Link::kTrickle.
    kCutOff,
  };

  Duty(Sender& sender, Link& link, Instant now);

  // What to post next. Empty until it has a place in the line, which takes one reading.
  Bytes Notice(Instant now);
  // The answer to a post that began at `asked`. Returns when to post again.
  Instant Take(const Roster::Reading& reading, Instant asked, Instant now);
  // The roster's session has ended, and its place in the line with it.
  void Leave();

  // Whether this machine's packets can leave it.
  void NoteWayOut(const Result<>& way);

  Role role(Instant now) const;
  // Whether it is the spare, or was until it was cut off.
  bool stood_by() const;
  // Why the work is better left to the other, if it is.
  std::optional<Health> unfitness() const;
  // Signals each change between working and being the spare. It breaks the run, so the log attaches anew.
  const Signal& terms() const { return terms_; }

  // These stand in for the Sender's.
  void Announce(Instant now, WallTime wall, const BootInfo& boot);
  void RequestCopy(Lsn since = 0);

 private:
  using Line = std::map<std::pair<uint16_t, int>, SenderNotice>;  // By place, and then by session.

  Line LineOf(const Roster::Reading& reading, Instant asked, Instant now);
  void Compare(const SenderNotice* other, Instant now);
  bool Counts(const SenderNotice& other) const;
  void Chase(std::optional<Lsn> goal, Lsn sent, Instant now);
  bool GivesWay(int its_rank, Instant now);
  Instant Lead(Instant asked, Instant now);
  void Follow(const SenderNotice& first, Instant now);
  void BeginTerm(bool spare);

  Sender& sender_;
  Link& link_;
  Signal terms_;

  mutable std::mutex mutex_;
  std::optional<uint16_t> place_;
  std::optional<Instant> first_since_;
  bool leads_ = false;  // It has worked since then.
  bool spare_ = false;
  bool stood_by_ = false;
  bool has_past_;  // It has worked, or began with a spool. Otherwise it holds nothing that the other lacks.
  bool asks_for_copy_ = false;
  bool silent_ = false;  // Its stream is open, but brings nothing.
  Instant read_at_;      // The roster.
  Instant lease_until_;
  Instant began_at_;  // To work.
  Instant yield_at_;
  Instant backed_at_;  // When another sender was last ready.
  // When the other last had no better stream.
  Instant heard_alike_at_;
  // The last copy that had been sent when it last gave one up for a silent stream.
  std::optional<RunId> gave_up_copy_after_;
  Lsn followed_from_ = 0;  // What the other had sent when this one became its spare.
  RunId announced_ = 0;
  RunId ready_run_ = 0;  // The last that was seen ready.
  int rank_ = 0;         // Of its last notice.
  uint8_t count_ = 0;
  MachineId machine_ = 0;
  struct Sighting {
    Bytes notice;
    Instant first_seen;
  };
  std::map<int, Sighting> sightings_;  // By session.

  Result<> way_out_;
  std::optional<Health> unfitness_;
  bool skips_ = false;  // The other stands before where this one's log began.
  struct Goal {
    Lsn lsn = 0;
    Instant set_at;
  };
  std::optional<Goal> goal_;  // What the other had sent then.
  bool behind_ = false;
};

}  // namespace pgdiode
