#include "mirror/copy_fetcher.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxBuffered = 64 << 20;
constexpr Duration kFetchWait = 100ms;

}  // namespace

std::optional<FetchRequest> CopyFetcher::Next(const Catalog& /*catalog*/, const LiveRuns& runs) {
  const std::lock_guard lock(mutex_);
  if (ended_ || buffered_ >= kMaxBuffered || runs.roll.contested() || !runs.roll.Vouched(copy_))
    return std::nullopt;
  return FetchRequest{copy_, position_, UINT64_MAX, kFetchWait};
}

Result<> CopyFetcher::Offer(const std::vector<Frame>& frames) {
  const std::lock_guard one_at_a_time(offer_mutex_);
  for (const Frame& frame : frames) {
    const FrameHeader& header = frame.header();
    if (header.place.segment.run != copy_ || header.kind == FrameKind::kLog || header.start != position())
      continue;
    if (!frame.SignedBy(verifier_)) {
      return Fail(fmt::format("a frame of base copy {} is not signed by historian \"{}\"", FormatRun(copy_),
                              verifier_.historian()));
    }
    Frame::Opened opened = TRY(frame.Open());
    const FrameNotes& notes = opened.notes;

    const std::lock_guard lock(mutex_);
    if (header.start == 0) {
      branch_ = {.layout = {header.system_id, notes.segment_bytes, notes.page_bytes},
                 .copy = copy_,
                 .legs = {{notes.log_run, header.mark}},
                 .first_timeline = header.timeline,
                 .tip = {{0, header.mark}},
                 .histories = {{header.timeline, notes.history}},
                 .inventory = notes.inventory};
    }
    ended_ = header.kind == FrameKind::kCopyEnd;
    branch_.pinned_until = notes.consistent_at;
    position_ = header.end;
    buffered_ += opened.content.size();
    pieces_.push_back(std::move(opened.content));
    changed_.Notify();
  }
  return {};
}

std::optional<Bytes> CopyFetcher::Take(Instant deadline, const std::stop_token& stop) {
  const uint64_t seen = changed_.count();
  std::unique_lock lock(mutex_);
  if (pieces_.empty() && !ended_) {
    lock.unlock();
    changed_.Wait(seen, deadline, stop);
    lock.lock();
  }
  if (pieces_.empty()) return ended_ ? std::optional(Bytes()) : std::nullopt;
  Bytes piece = std::move(pieces_.front());
  pieces_.pop_front();
  buffered_ -= piece.size();
  return piece;
}

uint64_t CopyFetcher::position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

Lsn CopyFetcher::log_start() const {
  const std::lock_guard lock(mutex_);
  return branch_.tip.point.lsn;
}

bool CopyFetcher::ended() const {
  const std::lock_guard lock(mutex_);
  return ended_;
}

Branch CopyFetcher::branch() const {
  const std::lock_guard lock(mutex_);
  CHECK(ended_);
  return branch_;
}

}  // namespace pgdiode
