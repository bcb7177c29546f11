#include "mirror/lending/archive_feed.h"

#include "link/channel/client.h"

namespace pgdiode {

ArchiveFeed::ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop,
                         FrameReader elsewhere)
    : follower_(follower),
      reader_(config.keys.verifier, [this, elsewhere = std::move(elsewhere)](const FetchRequest& request) {
        Result<std::vector<Frame>> own = follower_.Frames(request.from, request.until, cursor_);
        return elsewhere && (!own || own->empty()) ? elsewhere(request) : own;
      }) {
  for (const Endpoint& receiver : config.receivers)
    reader_.AddReceiver(std::make_shared<ReceiverClient>(receiver, *config.keys.channel, stop));
}

Result<bool> ArchiveFeed::Buffer(Lsn from) {
  if (reader_.Buffered(from)) return true;
  const Lsn durable = follower_.Secure(from);
  if (from >= durable) return false;
  Branch branch = follower_.branch();
  branch.tip.point.lsn = durable;
  if (reader_.Fetch(from, branch)) return true;
  return Fail(
      fmt::format("neither this mirror nor a receiver that answers has the WAL at {}", FormatLsn(from)));
}

Result<std::optional<WalFeed::Chunk>> ArchiveFeed::Read(Lsn from, Instant deadline, std::stop_token stop) {
  constexpr const char* kHint =
      "try an older mirror; if the receivers have evicted it, archive into a new directory";
  if (TRY(WithHint(Buffer(from), kHint))) return TRY(reader_.Take()).first;
  Sleep(deadline - Now(), stop);
  return std::nullopt;
}

Result<std::optional<Frame>> ArchiveFeed::ReadFrame(Lsn from) {
  return TRY(Buffer(from)) ? std::optional(reader_.TakeFrame()) : std::nullopt;
}

}  // namespace pgdiode
