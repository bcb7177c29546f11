#include "sender/transmitter.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bitset>
#include <list>

#include "base/fd.h"
#include "codec/coding/reed_solomon.h"
#include "sender/link.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr Instant kOrigin(1h);
constexpr uint32_t kSymbols = 40;
constexpr size_t kWave = 48;  // With the parity that random loss calls for.

struct Departure {
  Instant at;
  uint32_t id = 0;
};

// Offers a link one frame, and the rest of `frames` when that has begun to leave, `spacing` apart. Returns
// each one's packets.
std::map<SymbolRange, std::vector<Departure>> Flood(size_t frames, double bytes_per_second = 1e6,
                                                    Duration spacing = 0s) {
  MemoryDisk disk;
  const auto spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  const LinkBudget budget{.bytes_per_second = bytes_per_second,
                          .max_payload = kMinSymbolSize + kPacketOverhead};
  Transmitter transmitter(budget, 1 << 30, *spool, LinkKey(), {}, kOrigin, kOrigin);
  Link link(budget);
  link.Attach(transmitter);
  Datagrams batch;
  const std::vector<Frame> offered = TestRun().Several(frames, kSymbols);
  auto frame = offered.begin();
  Instant offer_at = kOrigin;
  std::map<SymbolRange, std::vector<Departure>> left;
  PacketOpener opener(LinkKey());
  for (Instant now = kOrigin; now < kOrigin + 30s;) {
    for (; frame != offered.end() && offer_at <= now; ++frame, offer_at += spacing) {
      EXPECT_TRUE(spool->Put(*frame));
      transmitter.Enqueue(*frame, now);
      link.Poll(now, batch);
    }
    const Instant prepare = transmitter.Prepare(now);
    const Instant next = link.Poll(now, batch);
    for (const ByteView datagram : batch.Views()) {
      const Packet packet = opener.Open(datagram).value();
      if (packet.type == PacketType::kFragment) left[packet.range].push_back({now, packet.id});
    }
    batch.Clear();
    now = std::min({prepare, next, frame == offered.end() ? next : offer_at});
  }
  return left;
}

// A pause of more than the pacer's 10 ms ends a wave.
std::vector<std::span<const Departure>> SplitIntoWaves(std::span<const Departure> packets) {
  std::vector<std::span<const Departure>> waves;
  for (size_t first = 0, next = 1; next <= packets.size(); ++next) {
    if (next < packets.size() && packets[next].at - packets[next - 1].at <= 15ms) continue;
    waves.push_back(packets.subspan(first, next - first));
    first = next;
  }
  return waves;
}

double MsBetween(std::span<const Departure> wave, std::span<const Departure> later) {
  return 1000 * Seconds(later.front().at - wave.back().at);
}

TEST(TransmitterTest, AQuietLinkSendsThreeWholeWavesABurstApartAndTwoEarlyOnes) {
  const auto left = Flood(1, 100e6);
  const auto waves = SplitIntoWaves(left.begin()->second);
  ASSERT_EQ(waves.size(), 5);
  for (const auto wave : waves) EXPECT_GT(wave.size(), kSymbols);
  EXPECT_NEAR(MsBetween(waves[0], waves[1]), 236, 3);
  EXPECT_NEAR(MsBetween(waves[0], waves[2]), 273, 3);
  EXPECT_NEAR(MsBetween(waves[0], waves[3]), 305, 1);
  EXPECT_NEAR(MsBetween(waves[3], waves[4]), 340, 1);
}

TEST(TransmitterTest, EarlyWavesLeaveTheLinkToRepair) {
  // Three waves of one frame a second fit in 0.25 MB/s, and its repair does not fit beside them.
  const auto left = Flood(20, 0.25e6, 1s);
  EXPECT_EQ(left.rbegin()->second.size(), 3 * kWave);
}

TEST(TransmitterTest, AFloodGoesAheadOfTheSecondWaveOfAFrameBeforeIt) {
  const auto left = Flood(14);  // Over half a second, so that the second wave falls due meanwhile.
  const std::vector<Departure>& first = left.begin()->second;
  ASSERT_EQ(first.size(), 3 * kWave);
  EXPECT_GT(left.rbegin()->second[0].at, first[kWave - 1].at + 320ms);
  EXPECT_LE(left.rbegin()->second[kSymbols / 2].at, first[kWave].at);
}

TEST(TransmitterTest, EveryFrameOutlivesABurstAtAnyMomentHoweverLargeTheFlood) {
  for (const double rate : {1e6, 100e6}) {
    for (const size_t frames : {1, 5, 14, 30, 200}) {
      const auto left = Flood(frames, rate);
      ASSERT_EQ(left.size(), frames);
      for (const auto& [range, packets] : left) {
        for (const Departure& first : packets) {
          std::bitset<kMaxReedSolomonSymbols> arrived;
          for (const Departure& packet : packets) {
            if (&packet < &first || packet.at > first.at + 300ms) arrived.set(packet.id);
          }
          ASSERT_GE(arrived.count(), kSymbols + 7) << frames << " frames";
        }
      }
    }
  }
}

// fork() is a snapshot of memory that is resumed twice. Each of the two then has other WAL to send.
TEST(TransmitterTest, MemoryThatIsResumedTwiceRepeatsNoKeyAndNonce) {
  MemoryDisk disk;
  const auto spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  const LinkBudget budget{.max_payload = kMinSymbolSize + kPacketOverhead};
  Transmitter transmitter(budget, 1 << 30, *spool, LinkKey(), {}, kOrigin, kOrigin);
  Link link(budget);
  link.Attach(transmitter);
  TestRun run;
  using KeyAndNonce = std::array<uint8_t, 22>;  // The key's tag, the session and the counter.
  const auto send = [&](uint32_t symbols, Instant now) {
    const Frame frame = run.Next(symbols);
    CHECK(spool->Put(frame));
    transmitter.Enqueue(frame, now);
    Datagrams batch;
    link.Poll(now, batch);
    KeyAndNonce first{};
    ByteReader(batch.Views().at(0).subspan(2)).Into(first);
    return first;
  };
  send(1, kOrigin);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd in(ends[0]);
  const Fd out(ends[1]);
  const pid_t twin = fork();
  ASSERT_GE(twin, 0);
  const KeyAndNonce own = send(twin == 0 ? 2 : 3, kOrigin + 1ms);
  if (twin == 0) _exit(write(out.get(), own.data(), own.size()) < 0);
  int status = -1;
  ASSERT_EQ(waitpid(twin, &status, 0), twin);
  ASSERT_EQ(status, 0);
  KeyAndNonce other{};
  ASSERT_EQ(read(in.get(), other.data(), other.size()), other.size());
  EXPECT_NE(own, other);
}

// A historian that starts with `frames` in its spool.
struct Keeper {
  Keeper(const LinkBudget& budget, const std::vector<Frame>& frames,
         const std::shared_ptr<SymbolPool>& pool) {
    for (const Frame& frame : frames) EXPECT_TRUE(spool->Put(frame));
    transmitter.emplace(budget, 1 << 30, *spool, LinkKey(), SessionId{}, kOrigin - 1s, kOrigin, std::nullopt,
                        pool);
  }
  bool BeginsAVisit(Instant now) { return transmitter->Prepare(now) == now; }

  MemoryDisk disk;
  std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  std::optional<Transmitter> transmitter;
};

TEST(TransmitterTest, HistoriansTakeTurnsToRepairTheirCopiesButNotTheirLogs) {
  constexpr size_t kCopies = 90;  // Of 1.5 MB, so their visits would take over 160 MB.
  const LinkBudget budget{.max_payload = kMinSymbolSize + kPacketOverhead, .historians = 200};
  const auto copy =
      TestRun{.kind = FrameKind::kCopy}.Several(1'500'000 / kMinSymbolSize / kSymbols, kSymbols);
  Link link(budget);
  const auto pool = std::make_shared<SymbolPool>();
  std::list<Keeper> keepers;
  std::vector<Keeper*> waiting;
  Instant now = kOrigin + 1200ms;  // First visits are due, and no blend is.
  while (keepers.size() < kCopies) {
    link.Attach(*keepers.emplace_back(budget, copy, pool).transmitter);
    if (!keepers.back().BeginsAVisit(now)) waiting.push_back(&keepers.back());
  }
  EXPECT_GE(waiting.size(), 10);
  EXPECT_LE(waiting.size(), 25);

  link.Attach(*keepers.emplace_back(budget, TestRun().Several(1, kSymbols), pool).transmitter);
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
