#pragma once

#include <map>
#include <set>

#include "link/channel/messages.h"

namespace pgdiode {

// The WAL that an operator has lately brought, and how far it has been read. It does no I/O.
//
// A full spool holds only a window of it, which moves on without a reader that is late or has paused. End()
// finds whoever was left behind, and the importer goes back for them, so timing decides only how long it
// takes.
class Imports {
 public:
  // A frame is offered, and may have to wait for room before it is added.
  void Offer(const FrameHeader& header, Instant now);
  // Before Offer(), of a frame that a mirror waits for, though the window may have passed it.
  void GoBackFor(const FrameHeader& header) { ended_ |= header.end <= needed_from_; }
  void Add(const FrameHeader& header);
  void Forget(const SegmentId& id) { segments_.erase(id); }
  // A fetch was answered with the WAL up to `given`. `asker` tells one connection from another.
  void NoteReply(const void* asker, const FetchRequest& request, Lsn given, Instant now);
  // The mirror is running, whether or not it fetches.
  void NoteHeard(const std::string& mirror, Instant now);
  // `held` is all the spool's WAL, and `copies` are its other runs.
  void Follow(Intervals held, std::set<RunId> copies, Instant now);
  // No more is offered. Returns the lowest hole that stops a mirror before it is beyond the import, if any.
  std::optional<Interval> End(const Intervals& held, Instant now);

  bool active() const { return at_.has_value(); }
  // Those who read the import need all WAL from here on.
  Lsn needed_from() const { return active() ? needed_from_ : UINT64_MAX; }
  // Whether WAL follows the import that its readers have not begun on.
  bool Awaited() const { return active() && needed_from_ <= end_ && Holds(held_, end_); }
  // Whether a running mirror has yet to read what is held of it.
  bool HasReader(Instant now) const;
  bool Unread(const SegmentId& id) const;
  uint64_t UnreadBytes() const;

 private:
  struct Part {
    Lsn stop = 0;
    uint64_t bytes = 0;
  };
  struct Reader {
    Lsn has = 0;
    Lsn given = 0;
    Instant at;
    bool paused = false;
  };
  struct Mirror {
    Lsn position = 0;  // Where it last asked, during an import or not.
    Instant heard;
  };

  void NoteMirror(const FetchRequest& request, Instant now);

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
  std::map<std::string, Mirror> mirrors_;
};

}  // namespace pgdiode
