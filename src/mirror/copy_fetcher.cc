#include "mirror/copy_fetcher.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxBuffered = 64 << 20;
constexpr Duration kFetchWait = 100ms;

}  // namespace

CopyFetcher::CopyFetcher(std::vector<RunSummary> passes, Verifier verifier, std::string builder)
    : passes_(std::move(passes)), verifier_(std::move(verifier)), builder_(std::move(builder)) {}

uint64_t CopyFetcher::EndOf(size_t pass) const {
  return pass + 1 < passes_.size() ? passes_[pass + 1].facts.basis.parent_bytes : UINT64_MAX;
}

std::vector<RunSummary> CopyFetcher::PassesAfter(uint64_t bytes) const {
  std::vector<RunSummary> begun;
  for (size_t pass = 0; pass < passes_.size(); ++pass) {
    const uint64_t from = ReachFrom(passes_[pass].held, 0);
    const uint64_t rest = EndOf(pass) - std::min(from, EndOf(pass));
    begun.emplace_back(passes_[pass]).held.add(Interval(0, from + std::min(bytes, rest)));
    if (bytes < rest) break;
    bytes -= rest;
  }
  return begun;
}

// The last pass names the earlier ones under its signature, so whoever vouches for it vouches for them.
std::optional<FetchRequest> CopyFetcher::Next(const Catalog& /*catalog*/, const LiveRuns& runs) {
  const std::lock_guard lock(mutex_);
  if (ended_ || buffered_ >= kMaxBuffered || runs.roll.contested() || !runs.roll.Vouched(copy()))
    return std::nullopt;
  const std::vector<RunSummary> begun = PassesAfter(position_);
  return FetchRequest{.run = begun.back().run,
                      .from = ReachFrom(begun.back().held, 0),
                      .until = EndOf(begun.size() - 1),
                      .wait = kFetchWait,
                      .builder = builder_};
}

Result<> CopyFetcher::Offer(const std::vector<Frame>& frames) {
  const std::lock_guard one_at_a_time(offer_mutex_);
  for (const Frame& frame : frames) {
    const FrameHeader& header = frame.header();
    const std::vector<RunSummary> begun = PassesAfter(position());
    const RunSummary& pass = begun.back();
    const uint64_t from = ReachFrom(pass.held, 0);
    if (header.place.segment.run != pass.run || header.kind == FrameKind::kLog || header.start > from ||
        header.end <= from)
      continue;
    refused_ = !frame.SignedBy(verifier_);
    if (refused_) {
      return Fail(fmt::format("a frame of base copy {} is not signed by historian \"{}\"",
                              FormatRun(pass.run), verifier_.historian()));
    }
    if (pass.facts.is_copy &&
        (CopyBasis::Of(header) != pass.facts.basis || header.mark != pass.facts.log_start))
      return Fail(fmt::format("base copy {} is not what a receiver said it is", FormatRun(pass.run)));
    Frame::Opened opened = TRY(frame.Open());
    opened.content.resize(std::min(header.end, EndOf(begun.size() - 1)) - header.start);
    opened.content.erase(opened.content.begin(),
                         opened.content.begin() + static_cast<ptrdiff_t>(from - header.start));
    const FrameNotes& notes = opened.notes;

    const std::lock_guard lock(mutex_);
    if (pass.run == copy() && (header.start == 0 || notes.log_run != 0))
      branch_ = Branch::OfCopy(header, notes);
    ended_ = pass.run == copy() && header.kind == FrameKind::kCopyEnd;
    branch_.pinned_until = notes.consistent_at;
    position_ += opened.content.size();
    buffered_ += opened.content.size();
    stretches_.push_back(std::move(opened.content));
    changed_.Notify();
  }
  return {};
}

std::optional<Bytes> CopyFetcher::Take(Instant deadline, const std::stop_token& stop) {
  const uint64_t seen = changed_.count();
  std::unique_lock lock(mutex_);
  if (stretches_.empty() && !ended_) {
    lock.unlock();
    changed_.Wait(seen, deadline, stop);
    lock.lock();
  }
  if (stretches_.empty()) return ended_ ? std::optional(Bytes()) : std::nullopt;
  Bytes stretch = std::move(stretches_.front());
  stretches_.pop_front();
  buffered_ -= stretch.size();
  return stretch;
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
