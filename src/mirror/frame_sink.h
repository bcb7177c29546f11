#pragma once

#include "link/channel/messages.h"
#include "mirror/live_runs.h"

namespace pgdiode {

// Something that pulls frames from all of a mirror's receivers at once, and takes each from whichever has it
// first. Its methods are called from one thread for each receiver.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  // What to ask of the receiver that holds `catalog`.
  virtual std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) = 0;
  // Checks the frames' signatures itself. Those that it already has, or cannot use yet, are ignored.
  virtual Result<> Offer(const std::vector<Frame>& frames) = 0;
  // Takes a receiver's whole answer, which may be empty.
  virtual Result<> TakeReply(const FetchRequest& /*request*/, const std::vector<Frame>& frames) {
    return Offer(frames);
  }
};

}  // namespace pgdiode
