#pragma once

#include <deque>

#include "link/channel/client.h"
#include "mirror/follower.h"
#include "ops/node/config.h"

namespace pgdiode {

// A mirror's branch, for one archiver and one thread. WAL that the mirror has dropped comes from a receiver,
// so an archiver that stays away costs the mirror no disk.
class ArchiveFeed final : public WalFeed {
 public:
  ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop);

  End end() override { return follower_.end(); }
  std::string History(Timeline timeline) override { return follower_.History(timeline); }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;

 private:
  Result<std::vector<Frame>> Fetch(Lsn from, Lsn tip);
  // With `earlier_`.
  Branch TracedBranch() const;
  // Of those, the frames of `run` that are the plant's, and end after `from`.
  std::vector<Frame> Sift(std::vector<Frame> frames, RunId run, Lsn from) const;
  bool TraceBackTo(Lsn from);

  const MirrorConfig& config_;
  Follower& follower_;
  Spool::Cursor cursor_;
  std::deque<ReceiverClient> receivers_;  // The last that helped comes first.
  std::deque<Frame> frames_;
  std::vector<Branch::Leg> earlier_;  // They stand in for the branch's first leg, and end with it.
};

}  // namespace pgdiode
