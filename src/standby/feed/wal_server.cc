#include "standby/feed/wal_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "standby/feed/replication_session.h"

namespace pgdiode {
namespace {

constexpr Duration kSlice = ReplicationSession::kSlice;
// Once the standby has replayed all that it was sent, it has nothing to say unless it hangs up.
constexpr Duration kIdleWait = 500ms;

}  // namespace

class WalServer::Session final : public ReplicationSession {
 public:
  Session(WalServer& server, Fd socket, std::stop_token stop)
      : ReplicationSession(std::move(socket), server.options_.layout, server.options_.major_version,
                           std::move(stop)),
        options_(server.options_),
        feed_(*server.feed_),
        rebuilds_(*server.rebuilds_),
        progress_(server.progress_) {}

 private:
  WalFeed& feed() override { return feed_; }

  // No position is too far ahead to ask for, since we wait for it.
  WalFeed::End Identify() override { return {feed_.end().timeline, ~Lsn{0}}; }

  void NoteProgress(const ClientMessage& message) override {
    replayed_ = std::max(replayed_, message.replayed);
    reported_ = message.replayed;
    options_.on_replayed(message.replayed);
    progress_.With([&](Progress& progress) {
      progress.flushed = message.flushed;
      progress.replayed = message.replayed;
    });
  }

  Result<> Stream(Timeline timeline, Lsn start) override {
    const Lsn first = progress_.With([&](Progress& progress) {
      if (progress.streams++ == 0) progress.first_start = start;
      progress.streaming = true;
      return progress.first_start;
    });
    record_end_ = 0;
    timeline_ = timeline;
    // The standby reports no position before it has read its checkpoint's record, which may be in this
    // segment.
    const Lsn segment_bytes = options_.layout.segment_bytes;
    replayed_ = std::max(replayed_, start + segment_bytes);
    // A record that we must read or change may straddle `start`. Replay needs none from before the first
    // stream.
    WalFilter filter(options_.layout, options_.major_version, start > first ? start - segment_bytes : start,
                     start, &rebuilds_);
    while (true) {
      TRY(Attend(0ms));
      const Duration wait = record_end_ != 0 && reported_ >= record_end_ ? kIdleWait : kKeepaliveInterval;
      const auto chunk = TRY(feed_.Read(filter.position(), Now() + wait, stop_));
      if (!chunk) continue;
      CHECK(chunk->start == filter.position());
      if (chunk->timeline > timeline) return EndTimeline(chunk->timeline, chunk->start);
      for (const WalFilter::Piece& piece : TRY(filter.Feed(chunk->bytes))) TRY(SendPiece(piece));
      if (!filter.dead_end()) continue;
      progress_.With([&](Progress& progress) { progress.dead_end = filter.dead_end(); });
      while (true) TRY(Attend(kSlice));
    }
  }

  Result<> SendPiece(const WalFilter::Piece& piece) {
    while (record_end_ > replayed_ + kWindowBytes) TRY(Attend(kSlice));
    // What was replayed before has its room already.
    while (piece.start >= options_.given_before && !HasRoom()) TRY(Attend(kSlice));
    for (const Guard& guard : options_.guards) {
      if (!guard.may_send(piece)) TRY(AwaitConsent(guard, piece));
    }
    options_.on_send(timeline_, piece);
    TRY(SendWal(piece.start, piece.bytes));
    record_end_ = piece.record_end;
    progress_.With([&](Progress& progress) {
      if (record_end_ <= progress.record_end) return;
      progress.record_end = record_end_;
      progress.error.reset();
    });
    return {};
  }

  Result<> AwaitConsent(const Guard& guard, const WalFilter::Piece& piece) {
    const Instant began = Now();
    Result<> attended;
    do {
      // Most waits are short, and a commit is in them. One for a restartpoint can last minutes.
      attended = Attend(Now() - began < 1s ? 1ms : 10ms);
      if (Now() - began > 5s) progress_.With([&](Progress& progress) { progress.awaited = guard.awaits; });
    } while (attended && !guard.may_send(piece));
    progress_.With([](Progress& progress) { progress.awaited = {}; });
    return attended;
  }

  // A standby that runs out of disk dies. One that gets no more WAL goes on answering.
  bool HasRoom() {
    std::error_code error;
    const std::filesystem::space_info disk = std::filesystem::space(options_.pgdata, error);
    const uint64_t reserve =
        options_.disk_reserve_bytes.value_or(std::min<uint64_t>(512 << 20, disk.capacity / 20));
    std::optional<Error> full;
    if (!error && disk.available < reserve) {
      full = {fmt::format("the disk of {} has less than {} MB free", options_.pgdata.string(), reserve >> 20),
              "free some space or enlarge it, and replay goes on by itself"};
    }
    progress_.With([&](Progress& progress) { progress.disk_full = full; });
    return !full;
  }

  const Options& options_;
  WalFeed& feed_;
  RebuildFinder& rebuilds_;
  Guarded<Progress>& progress_;
  Timeline timeline_ = 0;
  Lsn record_end_ = 0;
  Lsn replayed_ = 0;
  Lsn reported_ = 0;  // As replayed.
};

Result<std::unique_ptr<WalServer>> WalServer::Start(Options options, WalFeed& feed) {
  auto server = std::make_unique<WalServer>();
  server->options_ = std::move(options);
  server->feed_ = &feed;
  server->rebuilds_.emplace(server->options_.major_version);
  server->thread_ =
      StartThread("standby-wal", [self = server.get()](const std::stop_token& stop) { self->Run(stop); });
  return server;
}

void WalServer::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (!Await(options_.socket->listener(), POLLIN, kSlice)) continue;
    Result<Fd> accepted = options_.socket->Accept();
    if (!accepted) Sleep(kSlice, stop);
    if (!accepted || !*accepted) continue;
    Fd socket = std::move(*accepted);
    const int buffer_bytes = 2 << 20;  // Room for a whole piece, if the kernel allows it.
    setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
    const Error error = Session(*this, std::move(socket), stop).Serve();
    progress_.With([&](Progress& progress) {
      progress.streaming = false;
      if (error.code == kHungUp || stop.stop_requested()) return;
      if (!progress.error) spdlog::warn("cannot send WAL to the standby: {}", error.Text());
      progress.error = error;
    });
  }
}

}  // namespace pgdiode
