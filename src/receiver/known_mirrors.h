#pragma once

#include <map>

#include "link/channel/messages.h"

namespace pgdiode {

// Where the mirrors of a receiver, and those of the peers that ask it, need WAL from. It does no I/O.
class KnownMirrors {
 public:
  static constexpr Duration kStopped = 5s;  // A running mirror asks for the catalog several times a second.

  void NoteFetch(const FetchRequest& request, Instant now);
  // From a peer, or from a mirror, which is thus running whether or not it fetches.
  void NoteDescribe(const DescribeRequest& request, Instant now);
  // Takes the mirrors' last statements from before a restart.
  void Recall(const std::map<std::string, Testimony>& testimonies, Instant now);

  std::vector<MirrorPlace> Own(Instant now) const;
  // Those that an import of `wal` must answer for. One that has long been silent may be retired, so it counts
  // only if this is the WAL that it needs next.
  std::vector<MirrorPlace> For(const Interval& wal, Instant now) const;

 private:
  struct Mirror {
    Lsn position = 0;
    Instant heard;
    Instant told;  // When a peer last gave that position.
  };
  using ByName = std::map<std::string, Mirror>;

  void NotePeers(const std::vector<MirrorPlace>& places, Instant now);
  static std::vector<MirrorPlace> Places(const ByName& mirrors, Instant now);

  ByName own_;
  ByName of_peers_;
};

}  // namespace pgdiode
