#include "mirror/node/archive_feed.h"

#include "link/channel/client.h"

namespace pgdiode {

ArchiveFeed::ArchiveFeed(const MirrorConfig& config, Follower& follower, const std::stop_token& stop)
    : follower_(follower), reader_(config.keys.verifier, [this](const FetchRequest& request) {
        return follower_.Frames(request.from, request.until, cursor_);
      }) {
  for (const Endpoint& receiver : config.receivers)
    reader_.AddReceiver(std::make_shared<ReceiverClient>(receiver, *config.keys.channel, stop));
}

Result<std::optional<WalFeed::Chunk>> ArchiveFeed::Read(Lsn from, Instant deadline, std::stop_token stop) {
  if (!reader_.Buffered(from)) {
    const Lsn durable = follower_.Secure(from);
    if (from >= durable) {
      Sleep(deadline - Now(), stop);
      return std::nullopt;
    }
    Branch branch = follower_.branch();
    branch.tip.point.lsn = durable;
    if (!reader_.Fetch(from, branch)) {
      return Fail(
          fmt::format("neither this mirror nor a receiver that answers has the WAL at {}", FormatLsn(from)),
          "try an older mirror; if the receivers have evicted it, archive into a new directory");
    }
  }
  return TRY(reader_.Take()).first;
}

}  // namespace pgdiode
