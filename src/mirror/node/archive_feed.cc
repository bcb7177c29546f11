#include "mirror/node/archive_feed.h"

#include "mirror/ancestry.h"

namespace pgdiode {

ArchiveFeed::ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop)
    : config_(config), follower_(follower) {
  for (const Endpoint& receiver : config.receivers)
    receivers_.emplace_back(receiver, *config.keys.channel, stop);
}

Result<std::optional<WalFeed::Chunk>> ArchiveFeed::Read(Lsn from, Instant deadline, std::stop_token stop) {
  if (!frames_.empty() && frames_.front().header().start != from) frames_.clear();
  if (frames_.empty()) {
    const Lsn tip = follower_.Secure(from);
    if (from >= tip) {
      Sleep(deadline - Now(), stop);
      return std::nullopt;
    }
    std::vector<Frame> frames = TRY(Fetch(from, tip));
    frames_.assign(std::make_move_iterator(frames.begin()), std::make_move_iterator(frames.end()));
  }
  const Frame frame = std::move(frames_.front());
  frames_.pop_front();
  Bytes bytes = TRY(frame.Open()).content;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(from - frame.header().start));
  return Chunk{frame.header().timeline, from, std::move(bytes)};
}

Branch ArchiveFeed::TracedBranch() const {
  Branch branch = follower_.branch();
  if (earlier_.empty() || earlier_.back().run != branch.legs.front().run) return branch;
  branch.legs.erase(branch.legs.begin());
  branch.legs.insert(branch.legs.begin(), earlier_.begin(), earlier_.end());
  return branch;
}

std::vector<Frame> ArchiveFeed::Sift(std::vector<Frame> frames, RunId run, Lsn from) const {
  std::erase_if(frames, [&](const Frame& frame) {
    const FrameHeader& header = frame.header();
    return header.kind != FrameKind::kLog || header.place.segment.run != run || header.end <= from ||
           !frame.SignedBy(config_.keys.verifier);
  });
  return frames;
}

// The sender may have been restarted since the archiver's WAL, and before this mirror was built.
bool ArchiveFeed::TraceBackTo(Lsn from) {
  Branch branch = follower_.branch();
  const size_t later = branch.legs.size() - 1;
  bool traced = false;
  for (ReceiverClient& receiver : receivers_) {
    const auto fetch = [&](RunId run, Lsn start, Lsn until) {
      return Sift(receiver.Fetch({run, start, until}).value_or(std::vector<Frame>()), run, start);
    };
    if (!TraceBack(branch, from, receiver.Describe({}).value_or(Catalog{}).runs, fetch)) continue;
    earlier_.assign(branch.legs.begin(), branch.legs.end() - static_cast<ptrdiff_t>(later));
    traced = true;
  }
  return traced;
}

// At least one frame. The first holds `from`, and all are the plant's and on the branch.
Result<std::vector<Frame>> ArchiveFeed::Fetch(Lsn from, Lsn tip) {
  for (bool traced = false;; traced = true) {
    const Branch branch = TracedBranch();
    // A run is one history, so the first leg's run also gives what came before the mirror was built.
    const auto [run, leg_end] = *branch.LegAt(std::max(from, branch.legs.front().from));
    const Lsn until = std::min(tip, leg_end);
    const auto usable = [&, run = run](std::vector<Frame>& frames) {
      frames = Sift(std::move(frames), run, from);
      std::erase_if(frames, [&](const Frame& frame) { return frame.header().end > until; });
      return !frames.empty() && frames.front().header().start <= from;
    };

    std::vector<Frame> frames = follower_.Frames(from, tip, cursor_).value_or(std::vector<Frame>());
    if (usable(frames)) return frames;
    for (size_t tried = 0; tried < receivers_.size(); ++tried) {
      if (tried > 0) std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
      frames = receivers_.front().Fetch({run, from, until}).value_or(std::vector<Frame>());
      if (usable(frames)) return frames;
    }
    if (traced || !TraceBackTo(from)) break;
  }
  return Fail(
      fmt::format("neither this mirror nor a receiver that answers has the WAL at {}", FormatLsn(from)),
      "try an older mirror; if the receivers have evicted it, archive into a new directory");
}

}  // namespace pgdiode
