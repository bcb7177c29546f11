#pragma once

#include <csignal>

#include "base/clock.h"
#include "pgext/shared/stopping.h"

namespace pgdiode {

// A clean stop writes all dirty buffers. This has most of them written before readers are shut out.
class FlushBeforeStop {
 public:
  static constexpr Duration kPatience = 10s;

  explicit FlushBeforeStop(FlushRequest& request) : request_(request) {}

  // The first call asks for the flush. Call again until it returns true, which it does within kPatience.
  bool Done() {
    if (request_.checkpointer == 0) return true;
    if (request_.state == FlushRequest::State::kNone) {
      deadline_ = Now() + kPatience;
      request_.state = FlushRequest::State::kAsked;
    }
    if (request_.state == FlushRequest::State::kAsked) kill(request_.checkpointer, SIGUSR1);
    return request_.state == FlushRequest::State::kDone || Now() >= deadline_;
  }

 private:
  FlushRequest& request_;
  Instant deadline_;
};

}  // namespace pgdiode
