#pragma once

#include <map>
#include <set>

#include "link/channel/messages.h"

namespace pgdiode {

// The WAL that an operator has lately brought, and how far it has been read. It does no I/O.
//
// A full spool holds only a window of it, which moves on without a reader that is late or has paused. End()
// finds whoever was left behind, and the importer goes back for them, so timing decides only how long it
// takes. WAL from a peer can be fetched again, so mirrors that are apart each have a window of that.
class Imports {
 public:
  enum class Origin { kPeer, kMedia };

  // A frame is offered, and may have to wait for room before it is added.
  void Offer(const FrameHeader& header, Instant now);
  // Before Offer(), of a frame that a mirror waits for, though the window may have passed it.
  void GoBackFor(const FrameHeader& header) { ended_ |= header.end <= needed_from_; }
  void Add(const FrameHeader& header, Origin origin);
  void Forget(const SegmentId& id) { segments_.erase(id); }
  // A fetch was answered with the WAL up to `given`. `asker` tells one connection from another.
  void NoteReply(const void* asker, const FetchRequest& request, Lsn given, Instant now);
  // `held` is all the spool's WAL, and `copies` are its other runs.
  void Follow(Intervals held, std::set<RunId> copies, Lsn evicted_to, Instant now);
  // No more is offered. Returns the lowest hole that stops a mirror before it is beyond the import, if any.
  std::optional<Interval> End(const Intervals& held, const std::vector<MirrorPlace>& mirrors);

  bool active() const { return at_.has_value(); }
  // Those who read the import need all WAL from here on.
  Lsn needed_from() const { return active() ? needed_from_ : UINT64_MAX; }
  // Whether WAL follows the import that its readers have not begun on.
  bool Awaited() const { return active() && needed_from_ <= end_ && Holds(held_, end_); }
  // Whether a running mirror has yet to read what is held of it.
  bool HasReader(const std::vector<MirrorPlace>& mirrors) const;
  bool Unread(const SegmentId& id) const;
  // Whether a peer brought it for a mirror that is ahead of the window, and no reader is left for it.
  bool Spent(const SegmentId& id) const;
  // With a position, only of what ends there or before.
  uint64_t UnreadBytes(Lsn up_to = UINT64_MAX) const;
  // Of what leads up to the frame with no hole.
  uint64_t UnreadBytesNextTo(const FrameHeader& header) const;

 private:
  struct Part {
    Lsn stop = 0;
    uint64_t bytes = 0;
    Lsn last_start = 0;  // Of the frame that ends at `stop`, which may not be in the spool yet.
    bool from_media = false;
    bool spent = false;
  };
  struct Reader {
    Lsn has = 0;
    Lsn given = 0;
    Instant at;
    bool paused = false;
  };

  bool Unread(const Part& part) const { return part.stop > needed_from_ && !part.spent; }

  std::optional<Instant> at_;  // Of the last frame.
  Instant began_;
  bool ended_ = false;
  Lsn start_ = 0;
  Lsn end_ = 0;
  Lsn needed_from_ = 0;
  Intervals held_;
  std::set<RunId> copies_;
  std::map<const void*, Reader> readers_;
  std::map<SegmentId, Part> segments_;
};

}  // namespace pgdiode
