// A beacon is the sender's signed account of itself and the plant, several times a second.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/crypto/signature.h"
#include "base/intervals.h"
#include "link/wire/log_digest.h"
#include "link/wire/place.h"

namespace pgdiode {

// Proof of a fork: the primary does not have the WAL that `run` has before `lsn`. No run means none is known.
struct Departure {
  RunId run = 0;
  Lsn lsn = 0;

  void Write(ByteWriter& out) const;
  // None if no bytes are left.
  static Departure Read(ByteReader& in);
  bool operator==(const Departure&) const = default;
};

// Names the time from one start of a primary to its end: it is when it started, in microseconds. Zero if
// unknown.
using Life = uint64_t;

// Names the hardware of a sender's machine, which a copy of its disks does not bring along. Zero if unknown.
using MachineId = uint32_t;

struct Beacon {
  RunId run = 0;          // The run that carries the log now.
  uint64_t sequence = 0;  // Orders the beacons of one run.
  WallTime time;
  Duration silence_limit{};  // The longest wait for a beacon that the loss budget explains.

  // Present while the sender streams from the primary.
  struct Plant {
    uint64_t system_id = 0;
    Lsn flushed = 0;     // The end of the primary's WAL.
    Lsn committed = 0;   // All commits so far lie before this, and the run will reach it with no new WAL.
    Duration silence{};  // How long before `time` the primary said so.
    LogPoint cut;        // The end of the run so far.
    Intervals held;      // The WAL that can still be repaired. It may overstate, but never understates.
    Lsn run_start = 0;   // Where the run begins.
    // The spool's runs take turns at being described exactly. It holds none between `after` and `run`.
    struct Sample {
      RunId after = 0;
      RunId run = 0;
      Intervals held;
    } sample;
    Life life = 0;
    WallTime clock;          // The primary's at `time`, which two senders read alike. The epoch if unknown.
    uint32_t inventory = 0;  // The CRC-32C of the last that the run has carried. Zero if unknown.
  };
  std::optional<Plant> plant;

  struct Copy {
    RunId run = 0;  // The base copy being sent, or else the last one.
    bool owed = false;
    uint64_t first_held = 0;  // What lies before this can no longer be repaired.
    uint64_t bytes = 0;
    uint64_t estimated_bytes = 0;
  } copy;

  uint64_t slot_bytes = 0;
  uint64_t slot_limit_bytes = 0;
  uint64_t spool_bytes = 0;
  std::string trouble;  // Empty when all is well.

  WallTime forked_at;  // When the sender last found a fork.
  Departure left;

  // How the sender is set up, which the corporate side has no other way to learn.
  struct Limits {
    uint64_t link_bytes_per_second = 0;
    uint32_t loss_ppm = 0;
    Duration burst{};
    uint64_t spool_quota_bytes = 0;

    double loss() const { return loss_ppm / 1e6; }
  } limits;
  uint64_t backlog_bytes = 0;  // Frames of the log that wait for the link.
  // `time` less the machine's uptime. Within one boot it moves only when the clock is set. The epoch if
  // unknown.
  WallTime clock_origin;
  uint64_t boot = 0;  // Names the boot of the sender's machine. Zero if unknown.
  // With no primary, a sender still answers for what it has shipped.
  Life last_life = 0;     // In which it last streamed.
  RunId shipped_run = 0;  // One of its runs, in turn. Every other beacon names the one that reached furthest.

  MachineId machine = 0;
  MachineId spare_machine = 0;  // Of a spare sender that stands by.
  // Another server has taken writes too, and nothing has proven the one that is shipped to be the plant.
  struct Doubt {
    uint32_t id = 0;  // Zero if there is none. It changes with the servers that are passed over.
    std::string text;
    // The last few ids that this sender had before, the oldest first. It has ended or replaced those.
    std::vector<uint32_t> earlier;

    static constexpr size_t kMostEarlier = 4;
  } doubt;

  Life life() const { return plant ? plant->life : last_life; }

  // Shortens the texts and coarsens `held` so that the result fits the smallest symbol.
  Bytes Sign(const Signer& signer) const;
  static std::optional<Beacon> Parse(ByteView bytes, const Verifier& verifier);
};

}  // namespace pgdiode
