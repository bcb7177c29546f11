#include "sender/transmitter.h"

#include <gtest/gtest.h>

#include <list>

#include "sender/link.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr Instant kOrigin(1h);
constexpr uint32_t kSymbols = 40;

// Offers a link of 1 MB/s one frame, and the rest of `frames` at once when that has begun to leave. Returns
// when each one's packets left.
std::map<SymbolRange, std::vector<Instant>> Flood(size_t frames) {
  MemoryDisk disk;
  const auto spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  const LinkBudget budget{.bytes_per_second = 1e6, .max_payload = kMinSymbolSize + kPacketOverhead};
  Transmitter transmitter(budget, 1 << 30, *spool, LinkKey(), {}, kOrigin, kOrigin);
  Link link(budget);
  link.Attach(transmitter);
  Datagrams batch;
  for (const Frame& frame : TestRun().Several(frames, kSymbols)) {
    EXPECT_TRUE(spool->Put(frame));
    transmitter.Enqueue(frame, kOrigin);
    link.Poll(kOrigin, batch);
  }
  std::map<SymbolRange, std::vector<Instant>> left;
  PacketOpener opener(LinkKey());
  for (Instant now = kOrigin; now < kOrigin + 30s;) {
    const Instant prepare = transmitter.Prepare(now);
    const Instant next = link.Poll(now, batch);
    for (const ByteView datagram : batch.Views()) {
      const Packet packet = opener.Open(datagram).value();
      if (packet.type == PacketType::kFragment) left[packet.range].push_back(now);
    }
    batch.Clear();
    now = std::min(prepare, next);
  }
  return left;
}

TEST(TransmitterTest, AQuietLinkSendsThreeWholeWavesABurstApart) {
  const std::vector<Instant> times = Flood(1).begin()->second;
  const size_t wave = times.size() / 3;
  ASSERT_GT(wave, kSymbols);
  for (const int gap : {1, 2}) {
    const Duration pause = times[gap * wave] - times[gap * wave - 1];
    EXPECT_GE(pause, 320ms);
    EXPECT_LE(pause, 330ms);
  }
}

TEST(TransmitterTest, AFloodGoesAheadOfTheSecondWaveOfAFrameBeforeIt) {
  const auto left = Flood(14);  // Over half a second, so that the second wave falls due meanwhile.
  const std::vector<Instant>& first = left.begin()->second;
  const size_t wave = first.size() / 3;
  ASSERT_GT(wave, kSymbols);
  EXPECT_GT(left.rbegin()->second[0], first[wave - 1] + 320ms);
  EXPECT_LE(left.rbegin()->second[kSymbols / 2], first[wave]);
}

TEST(TransmitterTest, EveryFrameOutlivesABurstAtAnyMomentHoweverLargeTheFlood) {
  for (const size_t frames : {1, 5, 14, 30, 200}) {
    const auto left = Flood(frames);
    ASSERT_EQ(left.size(), frames);
    for (const auto& frame : left) {
      const std::vector<Instant>& times = frame.second;
      for (auto first = times.begin(); first != times.end(); ++first) {
        const size_t lost = std::upper_bound(first, times.end(), *first + 300ms) - first;
        ASSERT_GE(times.size() - lost, kSymbols + 7) << frames << " frames";
      }
    }
  }
}

// A historian that starts with `frames` in its spool.
struct Keeper {
  Keeper(const LinkBudget& budget, const std::vector<Frame>& frames) {
    for (const Frame& frame : frames) EXPECT_TRUE(spool->Put(frame));
    transmitter.emplace(budget, 1 << 30, *spool, LinkKey(), SessionId{}, kOrigin - 1s, kOrigin);
  }
  bool BeginsAVisit(Instant now) { return transmitter->Prepare(now) == now; }

  MemoryDisk disk;
  std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  std::optional<Transmitter> transmitter;
};

TEST(TransmitterTest, HistoriansTakeTurnsToRepairTheirCopiesButNotTheirLogs) {
  constexpr size_t kCopies = 70;  // Of 1.5 MB, so their visits would take over 120 MB.
  const LinkBudget budget{.max_payload = kMinSymbolSize + kPacketOverhead, .historians = kCopies + 1};
  const auto copy =
      TestRun{.kind = FrameKind::kCopy}.Several(1'500'000 / kMinSymbolSize / kSymbols, kSymbols);
  Link link(budget);
  std::list<Keeper> keepers;
  std::vector<Keeper*> waiting;
  Instant now = kOrigin + 1200ms;  // First visits are due, and no blend is.
  while (keepers.size() < kCopies) {
    link.Attach(*keepers.emplace_back(budget, copy).transmitter);
    if (!keepers.back().BeginsAVisit(now)) waiting.push_back(&keepers.back());
  }
  EXPECT_GE(waiting.size(), 10);
  EXPECT_LE(waiting.size(), 25);

  link.Attach(*keepers.emplace_back(budget, TestRun().Several(1, kSymbols)).transmitter);
  EXPECT_TRUE(keepers.back().BeginsAVisit(now));

  for (const Instant end = now + 2s; now < end && !waiting.empty(); now += 1ms) {
    Datagrams batch;
    link.Poll(now, batch);
    std::erase_if(waiting, [&](Keeper* keeper) { return keeper->BeginsAVisit(now); });
  }
  EXPECT_EQ(waiting.size(), 0);
}

}  // namespace
}  // namespace pgdiode
