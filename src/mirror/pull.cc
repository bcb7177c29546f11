#include "mirror/pull.h"

namespace pgdiode {
namespace {

constexpr Duration kIdlePause = 10ms;
constexpr Duration kErrorPause = 100ms;

}  // namespace

std::optional<FetchRequest> Pull::Next() {
  const auto [catalog, runs] = sources_.Latest(receiver_);
  auto request = catalog ? sink_.Next(*catalog, runs) : std::nullopt;
  // If the sink could not use them, there is no hurry to get the same again.
  const bool repeated =
      request && request->run != 0 && std::exchange(answered_, {}) == std::pair(request->run, request->from);
  pause_ = repeated ? kErrorPause : request ? 0s : kIdlePause;
  return repeated ? std::nullopt : request;
}

void Pull::Take(const FetchRequest& request, const Result<std::vector<Frame>>& frames) {
  // Whether a receiver answers is reported by whoever asks for its catalog.
  pause_ = !frames ? kErrorPause : frames->empty() && request.wait == 0s ? kIdlePause : 0s;
  if (!frames) return;
  const Result<> taken = sink_.TakeReply(request, *frames);
  if (frames->empty()) {
    // Another receiver has given the frames that failed, and this one may have no more for a long time.
    if (failed_ != std::pair(request.run, request.from)) ForgetFailure();
    return;
  }
  answered_ = {request.run, request.from};
  failed_ = troubles_.Note(subject_, taken) ? std::nullopt : std::optional(answered_);
}

void Pull::ForgetFailure() {
  if (std::exchange(failed_, std::nullopt)) troubles_.Set(subject_, "");
}

}  // namespace pgdiode
