#include "mirror/pull.h"

namespace pgdiode {
namespace {

constexpr Duration kIdlePause = 10ms;
constexpr Duration kErrorPause = 100ms;

}  // namespace

std::optional<FetchRequest> Pull::Choose(const Catalog& catalog, const LiveRuns& runs) {
  const std::shared_ptr<const Catalog> waiting = waiting_wal_ ? sources_.waiting() : nullptr;
  if (!waiting) return sink_.Next(catalog, runs);
  Catalog both = catalog;
  for (const RunSummary& run : waiting->runs) AddRun(run, both.runs);
  auto request = sink_.Next(both, runs);
  const RunSummary* offered = request ? catalog.Find(request->run) : nullptr;
  if (!request || (offered && Holds(offered->held, request->from))) return request;
  request->waiting_until = waiting_wal_->BatchEnd(*request);
  if (request->waiting_until != 0) request->wait = 0s;
  return request;
}

std::optional<FetchRequest> Pull::Next() {
  const auto [catalog, runs] = sources_.Latest(receiver_);
  auto request = catalog ? Choose(*catalog, runs) : std::nullopt;
  // If the sink could not use them, there is no hurry to get the same again.
  const bool repeated =
      request && request->run != 0 && std::exchange(answered_, {}) == std::pair(request->run, request->from);
  pause_ = repeated ? kErrorPause : request ? 0s : kIdlePause;
  return repeated ? std::nullopt : request;
}

void Pull::Take(const FetchRequest& request, const Result<std::vector<Frame>>& frames) {
  // Whether a receiver answers is reported by whoever asks for its catalog.
  if (!frames) {
    pause_ = kErrorPause;
  } else if (frames->empty() && request.waiting_until != 0) {
    Give(request, waiting_wal_->Read(request));
  } else {
    Give(request, *frames);
  }
}

void Pull::Give(const FetchRequest& request, const std::vector<Frame>& frames) {
  pause_ = frames.empty() && request.wait == 0s ? kIdlePause : 0s;
  const Result<> taken = sink_.TakeReply(request, frames);
  if (frames.empty()) {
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
