#pragma once

#include <map>

#include "link/channel/messages.h"

namespace pgdiode {

// The WAL that an operator has lately brought, and how far it has been read. It does no I/O.
class Imports {
 public:
  // A frame is offered, and may have to wait for room before it is added.
  void Offer(const FrameHeader& header, Instant now);
  void Add(const FrameHeader& header);
  void Forget(const SegmentId& id) { segments_.erase(id); }
  // `asked` are the positions that are being asked for, in order, and `held` is all the spool's WAL.
  void Follow(const std::vector<Lsn>& asked, const std::vector<Shown>& mirrors, const Intervals& held,
              Instant now);

  bool active() const { return at_.has_value(); }
  // Those who read the import need all WAL from here on.
  Lsn needed_from() const { return active() ? needed_from_ : UINT64_MAX; }
  bool Unread(const SegmentId& id) const;
  uint64_t UnreadBytes() const;

 private:
  struct Part {
    Lsn stop = 0;
    uint64_t bytes = 0;
  };

  std::optional<Instant> at_;  // Of the last frame.
  Lsn start_ = 0;
  Lsn end_ = 0;
  Lsn needed_from_ = 0;
  bool has_reader_ = false;
  std::map<SegmentId, Part> segments_;
};

}  // namespace pgdiode
