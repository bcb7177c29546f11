#pragma once

#include <map>
#include <string>
#include <vector>

#include "link/wire/frame.h"

namespace pgdiode {

// How far a mirror has got.
struct Tip {
  LogPoint point;  // Its timeline is 0 until the first frame.
  Lsn record_end = 0;
  WallTime time;  // The plant's, when the last frame was cut.
};

// The one history of the plant that a mirror's database belongs to, and how it was put together from runs.
// A run never has two contents, so this is enough to fetch any of that WAL again.
struct Branch {
  struct Leg {
    RunId run = 0;
    Lsn from = 0;
  };

  WalLayout layout;
  RunId copy = 0;  // The plant's base copy that it grew from.
  // The database files already hold changes up to here, so until then only `legs` may be followed.
  Lsn pinned_until = 0;
  std::vector<Leg>
      legs;  // In order. The first begins at a WAL segment's first byte, or before the first WAL needed.
  Timeline first_timeline = 0;
  Tip tip;
  std::map<Timeline, std::string> histories;
  std::string inventory;
  // If the last leg's run was taken on the Scout's proof: it may be a clone's beyond this.
  std::optional<Lsn> proven_until;

  // That of a base copy, from a frame whose notes describe it.
  static Branch OfCopy(const FrameHeader& header, const FrameNotes& notes);

  // The leg that holds `lsn`, and where it ends. There is none before the first.
  std::optional<std::pair<RunId, Lsn>> LegAt(Lsn lsn) const;

  // Whether a frame at the tip would be the first from another run.
  bool BeginsLeg(const FrameHeader& header) const;
  // Moves the tip to the end of a frame that continues it.
  void Advance(const FrameHeader& header, const FrameNotes& notes);

  // This branch for a new database that needs WAL from `start`, and holds changes up to `consistent_at`.
  Branch Offshoot(Timeline timeline, Lsn start, Lsn consistent_at) const;

  Bytes Encode() const;
  static std::optional<Branch> Parse(ByteView bytes);
};

// Adds to `hasher` what the frame holds beyond it, and says whether the two are one history. `timeline` is
// that of the last byte hashed.
Kinship Continue(LogHasher& hasher, Timeline timeline, const FrameHeader& header,
                 const Frame::Opened& opened);

}  // namespace pgdiode
