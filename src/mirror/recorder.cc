#include "mirror/recorder.h"

namespace pgdiode {
namespace {

constexpr Duration kStatementInterval = 100ms;

}  // namespace

Shown Recorder::Present() { return follower_.view().ShownAt(records_.clock.Next(clocks_.wall())); }

Result<> Recorder::Remember() {
  const Lsn tip = follower_.end().lsn;
  TRY(records_.memory->Write(Present()));
  records_.changed_at = clocks_.now();
  remembered_ = tip;
  return {};
}

Result<bool> Recorder::Begin(bool unheard) {
  const std::lock_guard lock(mutex_);
  if (remembered_) return true;
  stating_ = true;
  // If it has not moved since it was last open, the receivers know as much as they did then.
  const std::optional<Shown> before = records_.memory->shown();
  const Follower::View log = follower_.view();
  const bool known =
      unstated_offers_ == 0 && before && before->lsn == log.tip.record_end && log.Includes(*before);
  if (!heard_ && !known && !unheard) return false;
  TRY(Remember());
  return true;
}

std::optional<FetchRequest> Recorder::Next(const Catalog& catalog, const LiveRuns& runs) {
  auto request = resting_ ? std::nullopt : follower_.Next(catalog, runs);
  if (request && request->scouting) return request;  // No reader sees those frames.
  const bool witnessed = witnessed_;
  if (const Lsn until = reclaim_until_; request && request->from < until) {
    const Follower::View log = follower_.view();
    if (request->run != log.run && request->from >= log.tip.point.lsn) {
      request = {log.run, log.tip.point.lsn, until, request->wait};
      if (!witnessed) request.reset();
    }
  }
  const std::lock_guard lock(mutex_);
  if (!stating_) return request;
  if (unstated_offers_ > 0) return std::nullopt;
  if (!request) request = FetchRequest{.wait = kStatementInterval};
  if (!heard_) request->wait = 0s;
  request->statement = {settings_.name, Present(), static_cast<uint32_t>(settings_.receivers.size())};
  return request;
}

Result<> Recorder::TakeReply(const FetchRequest& request, const std::vector<Frame>& frames) {
  if (request.scouting) return follower_.TakeReply(request, frames);
  const size_t unstated = request.statement ? 0 : 1;
  {
    const std::lock_guard lock(mutex_);
    heard_ |= request.statement.has_value();
    if (frames.empty() || (unstated && stating_)) return {};
    unstated_offers_ += unstated;
  }
  Result<> offered = follower_.Offer(frames);
  const std::lock_guard lock(mutex_);
  unstated_offers_ -= unstated;
  // Replay may stand still, and the next start must not take what waits for WAL that no receiver has noted.
  // If this fails, Read() tries again.
  if (remembered_ && follower_.end().lsn > *remembered_) std::ignore = Remember();
  return offered;
}

Result<std::optional<WalFeed::Chunk>> Recorder::Read(Lsn from, Instant deadline, std::stop_token stop) {
  auto chunk = TRY(follower_.Read(from, deadline, std::move(stop)));
  const std::lock_guard lock(mutex_);
  if (chunk && remembered_ && chunk->start + chunk->bytes.size() > *remembered_) TRY(Remember());
  return chunk;
}

}  // namespace pgdiode
