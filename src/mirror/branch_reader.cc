#include "mirror/branch_reader.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxFresh = 32 << 20;  // Twice what a burst holds up at 50 MB/s. More is unpacked again.

}  // namespace

void BranchReader::Expect(std::vector<AcceptedFrame> frames) {
  cache_.With([&](Cache& cache) {
    for (AcceptedFrame& frame : frames) {
      if (cache.fresh_bytes + frame.opened.content.size() > kMaxFresh) break;
      cache.fresh_bytes += frame.opened.content.size();
      cache.fresh.push_back(std::move(frame));
    }
  });
}

std::optional<Bytes> BranchReader::Cache::Take(const FrameHeader& header) {
  while (!fresh.empty() && fresh.front().header.end <= header.end) {
    AcceptedFrame oldest = std::move(fresh.front());
    fresh.pop_front();
    fresh_bytes -= oldest.opened.content.size();
    if (oldest.header.place == header.place) return std::move(oldest.opened.content);
  }
  return std::nullopt;
}

Result<std::optional<WalFeed::Chunk>> BranchReader::Read(Lsn from) {
  const auto [tip, leg] =
      holdings_.With([&](const Holdings& held) { return std::pair(held.tip(), held.branch.LegAt(from)); });
  if (from >= tip) return std::nullopt;
  if (!leg) {
    return Fail(fmt::format("the standby asks for WAL at {}, from before its base copy", FormatLsn(from)),
                "run `pgdiode reseed`");
  }

  // The cursor is borrowed, so that no lock is held while the disk works.
  Spool::Cursor cursor = cache_.With([](Cache& cache) { return std::exchange(cache.cursor, {}); });
  const auto frame = TRY(spool_.Read(leg->first, from, cursor));
  if (!frame) {
    holdings_.With([&](Holdings& held) { held.lost = from; });
    return std::nullopt;
  }
  const FrameHeader& header = frame->header();
  CHECK(header.start <= from);
  if (header.end > std::min(tip, leg->second)) {  // The legs may be a sibling's word.
    return Fail(fmt::format("this mirror's record of its WAL does not fit the frame at {}", FormatLsn(from)),
                "run `pgdiode reseed`");
  }
  std::optional<Bytes> bytes = cache_.With([&](Cache& cache) {
    cache.cursor = std::move(cursor);
    return cache.Take(header);
  });
  if (!bytes) bytes = TRY(frame->Open()).content;
  bytes->erase(bytes->begin(), bytes->begin() + static_cast<ptrdiff_t>(from - header.start));
  return WalFeed::Chunk{header.timeline, from, std::move(*bytes)};
}

}  // namespace pgdiode
