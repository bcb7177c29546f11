#include "sender/dispatcher.h"

#include <gtest/gtest.h>

#include "sender/link.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace {
thread_local uint64_t heap_calls = 0;
}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name): they only
// count
void* operator new(size_t bytes) {
  ++heap_calls;
  void* const block = std::malloc(bytes);
  return block ? block : throw std::bad_alloc();
}
void operator delete(void* block) noexcept {
  ++heap_calls;
  std::free(block);
}
void operator delete(void* block, size_t /*bytes*/) noexcept { operator delete(block); }
// NOLINTEND(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name)

namespace pgdiode {
namespace {

class DispatcherTest : public ::testing::Test {
 protected:
  DispatcherTest() { link.Attach(transmitter); }

  Frame Offer(TestRun& run, uint32_t symbols, Instant now) {
    if (run.symbol > 1000) run.Segment(0, 0);
    Frame frame = run.Next(symbols);
    CHECK(spool->Put(frame));
    transmitter.Enqueue(frame, now);
    return frame;
  }

  const LinkBudget budget{.bytes_per_second = 4e6, .max_payload = kMinSymbolSize + kPacketOverhead};
  MemoryDisk disk;
  const std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  const std::shared_ptr<SymbolPool> pool = std::make_shared<SymbolPool>();
  Transmitter transmitter{budget, 1 << 30, *spool, LinkKey(), {}, kStart, kStart, std::nullopt, pool};
  Link link{budget};
  PacketOpener opener{LinkKey()};
};

// The load rises until the waves are parts, whose parity the link's thread makes. A stall then adds a wave.
TEST_F(DispatcherTest, ItSendsEachFramesOwnSymbolsInTurnAndNeverCallsTheHeap) {
  Datagrams batch;
  batch.bytes.reserve(1 << 17);
  batch.sizes.reserve(1 << 12);
  transmitter.SendBeacon(Bytes(100));
  link.Poll(kStart, batch);  // It reads the key.

  TestRun log;
  TestRun copy{.run = 2, .kind = FrameKind::kCopy};
  std::map<SymbolRange, TestBlock> frames;
  std::map<SymbolRange, uint32_t> next_ids;
  std::set<PacketType> types;
  uint32_t rounds = 0;
  uint32_t highest_id = 0;
  for (Instant now = kStart; now < kStart + 12s; now += now == kStart + 7s ? 2s : 1ms) {
    if ((now - kStart) % 50ms == 0s) {
      for (const Frame& frame : {Offer(log, now < kStart + 2s ? 3 : 150, now), Offer(copy, 2, now)})
        frames.emplace(frame.header().place, frame);
      transmitter.SendBeacon(Bytes(100));
      transmitter.SendExpress({{{{1, 1}, 0, 1, kMinSymbolSize}, 0, Bytes(10, 1)}});
    }
    transmitter.Prepare(now);
    batch.Clear();
    const uint64_t before = heap_calls;
    link.Poll(now, batch);
    link.NoteSent(now);
    ASSERT_EQ(heap_calls, before);
    for (const ByteView datagram : batch.Views()) {
      const Packet packet = opener.Open(datagram).value();
      types.insert(packet.type);
      if (packet.type != PacketType::kFragment) continue;
      ASSERT_EQ(Copy(packet.payload), frames.at(packet.range).Symbol(packet.type, packet.id));
      const uint32_t next_id = std::exchange(next_ids[packet.range], packet.id + 1);
      if (packet.range.count < 150) continue;  // Early waves may come between.
      ASSERT_TRUE(packet.id == next_id || packet.id == 0);
      rounds += next_id == kMaxReedSolomonSymbols;
      highest_id = std::max(highest_id, packet.id);
    }
  }
  EXPECT_EQ(types.size(), 6);
  EXPECT_EQ(highest_id, kMaxReedSolomonSymbols - 1);
  EXPECT_GT(rounds, 0);
}

TEST_F(DispatcherTest, ARunThatBreaksBesideTheLinksThreadIsSentUpToSomeFrameAndNoFurther) {
  std::map<RunId, std::set<uint32_t>> sent;
  {
    const std::jthread polling([&](const std::stop_token& stop) {
      // Its clock runs fast. It stops once all frames have left the pool.
      for (Instant now = kStart; !stop.stop_requested() || pool->lent_bytes() > 0; now += 5ms) {
        Datagrams batch;
        link.Poll(now, batch);
        for (const ByteView datagram : batch.Views()) {
          const SymbolRange range = opener.Open(datagram).value().range;
          sent[range.segment.run].insert(range.first);
        }
      }
    });
    for (RunId id = 4; id <= 800; id += 4) {
      TestRun run{.run = id};
      for (int frame = 0; frame < 8; ++frame) Offer(run, 1, kStart);
      transmitter.Break(Lane::kLog, id);
      link.Detach(transmitter);
      link.Attach(transmitter);
    }
  }
  uint64_t frames = 0;
  for (const auto& [run, firsts] : sent) {
    EXPECT_EQ(*firsts.rbegin(), firsts.size() - 1);
    frames += firsts.size();
  }
  EXPECT_EQ(transmitter.progress(Lane::kLog).taken, frames * kMinSymbolSize);
  EXPECT_EQ(transmitter.progress(Lane::kLog).queued, 0);
}

}  // namespace
}  // namespace pgdiode
