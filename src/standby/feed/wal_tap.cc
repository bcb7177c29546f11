#include "standby/feed/wal_tap.h"

#include "standby/process/pgdata.h"

namespace pgdiode {

WalTap::WalTap(WalFeed& feed, Path pgdata)
    : feed_(feed), pgdata_(std::move(pgdata)), kept_({.given = feed.end().lsn}) {}

Result<std::optional<WalFeed::Chunk>> WalTap::Read(Lsn from, Instant deadline, std::stop_token stop) {
  std::optional<Chunk> chunk = TRY(feed_.Read(from, deadline, std::move(stop)));
  if (!chunk) return std::nullopt;
  Chunk copy = *chunk;
  kept_.With([&](Kept& kept) {
    kept.given = std::max(kept.given, from + copy.bytes.size());
    if (kept.bytes + copy.bytes.size() > kMaxKeptBytes) return;
    kept.bytes += copy.bytes.size();
    kept.chunks.push_back(std::move(copy));
  });
  news_.Notify();
  return chunk;
}

Result<Bytes> WalTap::ReadAt(Lsn from, const std::stop_token& stop) {
  std::optional<Chunk> chunk = kept_.With([&](Kept& kept) -> std::optional<Chunk> {
    while (!kept.chunks.empty() && kept.chunks.front().start <= from) {
      Chunk oldest = std::move(kept.chunks.front());
      kept.chunks.pop_front();
      kept.bytes -= oldest.bytes.size();
      if (oldest.start + oldest.bytes.size() > from) return oldest;
    }
    return std::nullopt;
  });
  if (!chunk) chunk = TRY(feed_.Read(from, Now() + 500ms, stop));
  if (!chunk) return Bytes();
  chunk->bytes.erase(chunk->bytes.begin(),
                     chunk->bytes.begin() + static_cast<ptrdiff_t>(from - chunk->start));
  return std::move(chunk->bytes);
}

Lsn WalTap::Given() {
  return kept_.With([](const Kept& kept) { return kept.given; });
}

Lsn WalTap::Held() { return EndOfStandby(pgdata_); }

bool WalTap::RanInThisBoot() { return GivenInThisBoot(pgdata_) != 0; }

}  // namespace pgdiode
