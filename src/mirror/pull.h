#pragma once

#include "mirror/machine.h"

namespace pgdiode {

// Feeds a sink from one receiver. There is one for each, so a receiver that is dead or frozen costs no wait.
// What that receiver lacks comes from the mirror's WaitingWal, once the receiver has noted it.
// Its caller waits for pause() after each call, and sends each request that Next() gives.
class Pull {
 public:
  Pull(const MirrorContext& context, size_t receiver, FrameSink& sink)
      : Pull(context.sources, context.troubles, context.settings.receivers[receiver], receiver, sink) {
    waiting_wal_ = &context.waiting_wal;
  }
  Pull(Sources& sources, Troubles& troubles, const std::string& name, size_t receiver, FrameSink& sink)
      : sources_(sources),
        troubles_(troubles),
        subject_("frames from " + name),
        receiver_(receiver),
        sink_(sink) {}

  std::optional<FetchRequest> Next();
  void Take(const FetchRequest& request, const Result<std::vector<Frame>>& frames);
  Duration pause() const { return pause_; }
  // Whether the sink could not take the last frames.
  bool failed() const { return failed_.has_value(); }
  // Ends the trouble that it has reported, if any. Call it once the sink wants no more frames.
  void ForgetFailure();

 private:
  std::optional<FetchRequest> Choose(const Catalog& catalog, const LiveRuns& runs);
  void Give(const FetchRequest& request, const std::vector<Frame>& frames);

  Sources& sources_;
  Troubles& troubles_;
  std::string subject_;
  size_t receiver_;
  FrameSink& sink_;
  WaitingWal* waiting_wal_ = nullptr;
  std::pair<RunId, uint64_t> answered_;  // The last request, if it got frames.
  std::optional<std::pair<RunId, uint64_t>>
      failed_;  // The last request whose frames the sink could not take.
  Duration pause_{};
};

}  // namespace pgdiode
