#pragma once

#include "mirror/machine.h"

namespace pgdiode {

// Feeds a sink from one receiver. There is one for each, so a receiver that is dead or frozen costs no wait.
// Its caller waits for pause() after each call, and sends each request that Next() gives.
class Pull {
 public:
  Pull(const MirrorContext& context, size_t receiver, FrameSink& sink)
      : context_(context), receiver_(receiver), sink_(sink) {}

  std::optional<FetchRequest> Next();
  void Take(const FetchRequest& request, const Result<std::vector<Frame>>& frames);
  Duration pause() const { return pause_; }

 private:
  MirrorContext context_;
  size_t receiver_;
  FrameSink& sink_;
  std::pair<RunId, uint64_t> answered_;  // The last request, if it got frames.
  Duration pause_{};
};

}  // namespace pgdiode
