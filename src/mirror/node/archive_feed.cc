#include "mirror/node/archive_feed.h"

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

// At least one frame. The first holds `from`, and all are the plant's and on the branch.
Result<std::vector<Frame>> ArchiveFeed::Fetch(Lsn from, Lsn tip) {
  const Branch branch = follower_.branch();
  // A run is one history, so the first leg's run also gives what came before the mirror was built.
  const auto [run, leg_end] = *branch.LegAt(std::max(from, branch.legs.front().from));
  const Lsn until = std::min(tip, leg_end);
  const auto usable = [&, run = run](std::vector<Frame>& frames) {
    std::erase_if(frames, [&](const Frame& frame) {
      const FrameHeader& header = frame.header();
      return header.kind != FrameKind::kLog || header.place.segment.run != run || header.end <= from ||
             header.end > until || !frame.SignedBy(config_.keys.verifier);
    });
    return !frames.empty() && frames.front().header().start <= from;
  };

  std::vector<Frame> frames = follower_.Frames(from, tip, cursor_).value_or(std::vector<Frame>());
  for (size_t tried = 0; !usable(frames); ++tried) {
    if (tried == receivers_.size()) {
      return Fail(
          fmt::format("neither this mirror nor a receiver that answers has the WAL at {}", FormatLsn(from)),
          "try an older mirror; if the receivers have evicted it, archive into a new directory");
    }
    if (tried > 0) std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
    frames = receivers_.front().Fetch({run, from, until}).value_or(std::vector<Frame>());
  }
  return frames;
}

}  // namespace pgdiode
