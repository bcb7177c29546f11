#include "sender/link.h"

#include <gtest/gtest.h>

#include <list>
#include <ranges>

#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr LinkBudget kBudget{.bytes_per_second = 4e6, .max_payload = kMinSymbolSize + kPacketOverhead};
constexpr double kWireSymbol = kMinSymbolSize + kPacketOverhead + kFramingBytes;
constexpr Duration kFrameEvery = 50ms;

// A historian whose frames' source symbols would take `load` of the link.
struct Site {
  Site(uint8_t number, double load, size_t historians, std::shared_ptr<SymbolPool> pool)
      : symbols(static_cast<uint32_t>(load * kBudget.bytes_per_second * Seconds(kFrameEvery) / kWireSymbol)),
        transmitter({.bytes_per_second = kBudget.bytes_per_second,
                     .max_payload = kBudget.max_payload,
                     .historians = historians},
                    1 << 30, *spool, TestKey(number), {number}, kStart, kStart,
                    WaveSpill(spill_disk, "/waves"), std::move(pool)),
        opener(TestKey(number)) {}

  void Write(Instant now) {
    for (uint32_t left = symbols; left > 0;) {
      const Frame frame = run.Next(std::min(left, 60U));
      left -= frame.header().place.count;
      if (run.symbol > 1000) run.Segment(0, 0);
      ASSERT_TRUE(spool->Put(frame));
      transmitter.Enqueue(frame, now);
      written[frame.header().place] = now;
    }
  }

  // How long after it was written each frame had `waves` times its source symbols on the link, at the worst.
  Duration Slowest(size_t waves) const {
    Duration slowest{};
    for (const auto& [place, times] : left) {
      if (times.size() < waves * place.count) continue;
      slowest = std::max(slowest, times[waves * place.count - 1] - written.at(place));
    }
    return slowest;
  }

  // The age of the oldest frame that has been in no blend.
  Duration Unblended(Instant now) const {
    const auto oldest = std::ranges::find_if(written, [&](const auto& frame) {
      const SymbolRange& place = frame.first;
      return !blended.contains(place.segment) || !Holds(blended.at(place.segment), place.first);
    });
    return oldest == written.end() ? 0s : now - oldest->second;
  }

  void NoteRecipe(const Packet& packet) {
    const Recipe recipe = Recipe::Parse(packet.payload, packet.range).value();
    for (const Recipe::Part& part : recipe.parts)
      blended[part.range.segment].add(Interval(part.range.first, part.range.end()));
  }

  uint32_t symbols;
  MemoryDisk disk;
  MemoryDisk spill_disk;
  std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  Transmitter transmitter;
  PacketOpener opener;
  TestRun run;
  bool disk_stalled = false;
  bool visited = false;
  std::map<SymbolRange, Instant> written;
  std::map<SymbolRange, std::vector<Instant>> left;
  std::map<SegmentId, Intervals> blended;
  std::set<std::pair<uint32_t, Bytes>> repair;  // Each symbol's id and content.
};

class LinkTest : public ::testing::Test {
 protected:
  Site& Add(double load, size_t historians = 1) {
    Site& site = sites.emplace_back(sites.size() + 1, load, historians, pool);
    link.Attach(site.transmitter);
    return site;
  }

  void Run(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (Site& site : sites) {
        if ((now - kStart) % kFrameEvery == 0s) site.Write(now);
        if (site.disk_stalled || (now - kStart) % prepare_every != 0s) continue;
        while (site.transmitter.Prepare(now, cpu) == now && prepare_every > 1ms) {
        }
      }
      Datagrams batch;
      link.Poll(now, batch);
      if (!batch.sizes.empty()) link.NoteSent(now += std::exchange(next_send_takes, 0s));
      for (const ByteView datagram : batch.Views()) {
        for (Site& site : sites) {
          const auto packet = site.opener.Open(datagram);
          if (packet && packet->type == PacketType::kFragment) site.left[packet->range].push_back(now);
          if (packet && packet->type == PacketType::kFountain) site.visited = true;
          if (packet && packet->type == PacketType::kRecipe) site.NoteRecipe(*packet);
          if (packet && ClaimsToBeFountain(datagram))
            site.repair.emplace(packet->id, Bytes(packet->payload.begin(), packet->payload.end()));
        }
      }
    }
  }

  // Other historians hold at least this much. Returns how much.
  size_t HoldMemory(size_t bytes) {
    of_others.ReleaseFrom(0);
    of_others = Symbols(*pool, kMaxSymbolSize, 0, (bytes + kMaxSymbolSize - 1) / kMaxSymbolSize);
    return pool->lent_bytes();
  }

  double ShareOfLink(uint64_t bytes) const {
    return static_cast<double>(bytes) / (kBudget.bytes_per_second * Seconds(now - kStart));
  }

  Instant now = kStart;
  Duration next_send_takes{};
  Cpu cpu = Cpu::kAmple;
  Duration prepare_every = 1ms;
  const std::shared_ptr<SymbolPool> pool = std::make_shared<SymbolPool>();
  Symbols of_others;
  std::list<Site> sites;
  Link link{kBudget};
};

TEST_F(LinkTest, AWaveThatLeavesLateIsStillABurstAwayFromTheNext) {
  Site& site = Add(0.01);
  site.symbols = 0;
  Run(kFrameEvery);
  site.symbols = 2;
  next_send_takes = 200ms;
  Run(1s);
  const std::vector<Instant>& times = site.left.begin()->second;
  const size_t wave = std::ranges::count(times, times.front());
  EXPECT_GT(times[times.size() - 2 * wave], times.front() + kBudget.burst);
}

TEST_F(LinkTest, FramesWhoseWavesAStallHasSpreadOutliveTwoBursts) {
  for (const double load : {0.3, 0.5}) {  // Two whole waves, and waves that are parts.
    Site& site = Add(load);
    Run(6s);
    const Instant stall = std::exchange(now, now + 2s);
    Run(4s);
    int spread = 0;
    for (const auto& [place, times] : site.left) {
      if (times.front() >= stall || times.back() < stall) continue;
      ++spread;
      const auto first = std::ranges::upper_bound(times, times.front() + kBudget.burst);
      EXPECT_GE(std::ranges::lower_bound(times, times.back() - kBudget.burst) - first, place.count) << load;
    }
    EXPECT_GT(spread, 0);
    link.Detach(site.transmitter);
    sites.clear();
  }
}

TEST_F(LinkTest, AStormAtOneSiteDoesNotDelayAnothersFirstOrSecondWaves) {
  const Site& storm = Add(1.2);
  const Site& quiet = Add(0.05);
  Run(6s);
  EXPECT_GT(storm.Slowest(1), 1s);
  EXPECT_EQ(quiet.left.size(), quiet.written.size());
  EXPECT_LE(quiet.Slowest(1), 10ms);
  EXPECT_GE(quiet.Slowest(2), 320ms);
  EXPECT_LE(quiet.Slowest(2), 345ms);
}

TEST_F(LinkTest, AStormAtOneSiteLeavesAnotherTheRepairThatItNeeds) {
  const Site& storm = Add(1.2);
  const Site& quiet = Add(0.05);
  Run(12s);
  EXPECT_LT(quiet.Unblended(now), 4s);
  EXPECT_GT(ShareOfLink(storm.transmitter.counters().wire_bytes), 0.49);
  EXPECT_LE(quiet.Slowest(1), 10ms);
}

TEST_F(LinkTest, AStormsWavesStopAtTheMemoryBudgetAndAQuietSitesDoNot) {
  Site& storm = Add(1.2);
  const Site& quiet = Add(0.01);
  HoldMemory(MemoryBudget::kBytes);
  Run(3s);
  EXPECT_LT(ShareOfLink(storm.transmitter.counters().live_bytes), 0.25);
  const uint64_t repair_from_reserve = storm.transmitter.counters().repair_bytes;
  EXPECT_EQ(quiet.left.size(), quiet.written.size());
  EXPECT_LE(quiet.Slowest(1), 10ms);

  HoldMemory(0);
  storm.symbols = 0;
  Run(10s);
  EXPECT_EQ(storm.left.size(), storm.written.size());
  EXPECT_GT(storm.transmitter.counters().repair_bytes, repair_from_reserve);
}

TEST_F(LinkTest, AQuietSiteIsRepairedAsUsualWhileOthersHoldAllTheMemory) {
  const auto repair_bytes = [&](size_t held_by_others) {
    held_by_others = HoldMemory(held_by_others);
    Site& site = Add(0.01, 30);
    Run(8s);
    const uint64_t bytes = site.transmitter.counters().repair_bytes;
    link.Detach(site.transmitter);
    sites.clear();
    EXPECT_EQ(pool->lent_bytes(), held_by_others);
    return bytes;
  };
  const uint64_t usual = repair_bytes(0);
  EXPECT_GT(repair_bytes(MemoryBudget::kBytes), usual * 9 / 10);
}

TEST(MemoryBudgetTest, WhenItIsFullALogsRepairAndABaseCopyKeepOnlyASmallPart) {
  using enum MemoryBudget::Use;
  const MemoryBudget budget(200);
  for (const auto use : {kLogRepair, kCopy}) {
    EXPECT_TRUE(budget.Allows(use, 50'000, MemoryBudget::kBytes));
    EXPECT_FALSE(budget.Allows(use, 100'000, MemoryBudget::kBytes));
  }
  for (const auto use : {kSpareWave, kCopyRepair}) EXPECT_FALSE(budget.Allows(use, 0, MemoryBudget::kBytes));
}

TEST_F(LinkTest, RepairThatIsSpilledSendsTheSameSymbolsFromLessMemory) {
  const auto run = [&](size_t held_by_others, const MemoryDisk::Faults& faults = {}) {
    held_by_others = HoldMemory(held_by_others);
    Site& site = Add(0.5, 2);
    site.spill_disk.SetFaults(faults);
    Run(kFrameEvery);
    site.symbols = 0;
    Run(900ms);  // The live waves have left.
    size_t most = 0;
    for (int i = 0; i < 1200; ++i) {
      Run(1ms);
      most = std::max(most, pool->lent_bytes() - held_by_others);
    }
    auto outcome = std::pair(std::move(site.repair), most);
    link.Detach(site.transmitter);
    sites.clear();
    return outcome;
  };
  const auto [usual_symbols, usual_bytes] = run(0);
  const auto [spilled_symbols, spilled_bytes] = run(MemoryBudget::kBytes / 2);
  EXPECT_GT(usual_symbols.size(), 150);
  EXPECT_TRUE(spilled_symbols == usual_symbols);
  EXPECT_LT(spilled_bytes, usual_bytes / 3);
  EXPECT_TRUE(run(MemoryBudget::kBytes / 2, {.capacity = 0}).first == usual_symbols);
  EXPECT_TRUE(run(MemoryBudget::kBytes / 2, {.write = 0.3}).first == usual_symbols);
}

TEST_F(LinkTest, AVisitWhoseSpilledWavesCannotBeReadIsMadeAgain) {
  HoldMemory(MemoryBudget::kBytes / 2);
  Site& site = Add(0.5, 2);
  site.spill_disk.SetFaults({.read = 1});
  Run(kFrameEvery);
  site.symbols = 0;
  Run(1100ms);
  EXPECT_TRUE(std::exchange(site.visited, false));
  EXPECT_EQ(site.spill_disk.open_files(), 1);
  Run(500ms);
  EXPECT_TRUE(site.visited);
}

TEST_F(LinkTest, TheRepairOfManyQuietSitesLeavesABacklogMostOfTheLink) {
  const Site& busy = Add(1.2);
  for (int i = 0; i < 60; ++i) Add(0).symbols = 3;
  Run(500ms);
  for (auto site = std::next(sites.begin()); site != sites.end(); ++site) site->symbols = 0;
  Run(2500ms);
  const uint64_t before = busy.transmitter.counters().live_bytes;
  Run(1s);
  EXPECT_GT(busy.transmitter.counters().live_bytes - before, 0.6 * kBudget.bytes_per_second);
}

TEST_F(LinkTest, ABusySiteBorrowsWhatTheOthersLeave) {
  const Site& busy = Add(0.3);
  for (int i = 0; i < 7; ++i) Add(0.004);
  Run(10s);
  EXPECT_GT(ShareOfLink(busy.transmitter.counters().live_bytes), 0.6);
  EXPECT_LE(busy.Slowest(1), 60ms);
}

TEST_F(LinkTest, TheBusiestLogGetsItsBlendBeforeAnyOtherGetsAThirdWave) {
  const Site& busy = Add(0.12, 14);
  for (int i = 0; i < 13; ++i) Add(0.005, 14);
  Run(25s);
  for (const Site& site : sites) EXPECT_LT(site.Unblended(now), 4s);
  EXPECT_LE(busy.Slowest(1), 60ms);
}

TEST_F(LinkTest, ALogTakesCheaperWavesToMakeRoomForItsBlendAndItsFirstStayWhole) {
  const Site& site = Add(0.3);
  Run(45s);
  EXPECT_LE(site.Slowest(1), 60ms);
  EXPECT_LT(site.Unblended(now), 5s);
  EXPECT_FALSE(site.transmitter.repair_falls_behind());
}

TEST_F(LinkTest, ALogWhoseBlendCannotFitKeepsItsQuickWavesAndSaysSo) {
  Site& site = Add(0.39);
  Run(20s);
  EXPECT_FALSE(site.transmitter.repair_falls_behind());  // It may be a flood.
  site.left.clear();
  Run(30s);
  EXPECT_TRUE(site.transmitter.repair_falls_behind());
  EXPECT_LE(site.Slowest(1), 1s);
  site.symbols = 1;
  Run(40s);
  EXPECT_FALSE(site.transmitter.repair_falls_behind());
}

// Among 200, a blend holds half a second of this log.
TEST_F(LinkTest, NeitherSmallSegmentsNorFullMemoryHoldRepairBelowTheLog) {
  const Site& site = Add(0.18, 200);
  HoldMemory(MemoryBudget::kBytes / 4 * 3);
  Run(15s);
  EXPECT_LT(site.Unblended(now), 4s);
}

TEST_F(LinkTest, ABusyLogAmongManyKeepsUpItsBlendsThoughItsThreadSeldomGetsATurn) {
  const Site& site = Add(0.18, 200);
  prepare_every = 1s;
  Run(15s);
  EXPECT_LT(site.Unblended(now), 5s);
}

TEST_F(LinkTest, SitesThatWantTooMuchGetEqualSharesAndKeepSomeForRepair) {
  for (const double load : {0.5, 0.7, 1.2}) Add(load);
  Run(12s);
  for (const Site& site : sites) {
    EXPECT_NEAR(ShareOfLink(site.transmitter.counters().wire_bytes), 0.99 / 3, 0.02);
    EXPECT_NEAR(ShareOfLink(site.transmitter.counters().repair_bytes), 0.032 / 3, 0.002);
  }
}

TEST_F(LinkTest, AFloodDelaysThoseThatHaveItAndNotTheBusiest) {
  const Site& busiest = Add(0.12);
  for (int i = 0; i < 7; ++i) Add(0.004);
  Run(20s);
  const Duration usual = busiest.Slowest(1);
  for (int index = 1; index <= 4; ++index) std::next(sites.begin(), index)->symbols = 2 * busiest.symbols;
  Run(3s);
  EXPECT_EQ(busiest.left.size(), busiest.written.size());
  EXPECT_LE(busiest.Slowest(1), usual + 40ms);
  EXPECT_LE(busiest.Slowest(2), 450ms);
  EXPECT_GT(std::next(sites.begin())->Slowest(1), 1s);
  EXPECT_LE(sites.back().Slowest(1), 20ms);
}

TEST_F(LinkTest, AUsualStormLeavesAnotherSiteItsEqualShareOnceThatNeedsIt) {
  Add(1.2);
  Site& other = Add(0.01);
  Run(5s);
  other.symbols = sites.front().symbols;
  Run(500ms);
  const uint64_t before = other.transmitter.counters().wire_bytes;
  Run(1s);
  EXPECT_GT(other.transmitter.counters().wire_bytes - before, 0.48 * kBudget.bytes_per_second);
}

TEST_F(LinkTest, RepairGivesWayToAShortageOfCpuButKeepsAFloorAndComesBack) {
  const Site& site = Add(0.02, 30);
  const auto repair_in = [&](Duration time) {
    const uint64_t before = site.transmitter.counters().repair_bytes;
    Run(time);
    return site.transmitter.counters().repair_bytes - before;
  };
  Run(5s);
  const uint64_t usual = repair_in(3s);
  cpu = Cpu::kShort;
  Run(2500ms);  // What was encoded has left.
  const uint64_t spared = repair_in(3s);
  EXPECT_LT(spared, usual / 2);
  EXPECT_GT(spared, 0);
  Run(10s);
  EXPECT_TRUE(site.transmitter.Repaired(site.written.begin()->first.segment, Repairer::kLeastRepairAge));
  cpu = Cpu::kAmple;
  Run(3s);
  EXPECT_GT(repair_in(3s), usual);
}

TEST_F(LinkTest, WhileCpuIsScarceALogKeepsWhatItNeedsAndLosesMostExtras) {
  const Site& site = Add(0.02, 30);
  const auto sent_in = [&](Duration time) {
    const Transmitter::Counters before = site.transmitter.counters();
    Run(time);
    const Transmitter::Counters after = site.transmitter.counters();
    return std::pair(after.live_bytes - before.live_bytes, after.repair_bytes - before.repair_bytes);
  };
  Run(8s);
  const auto [usual_live, usual_repair] = sent_in(4s);
  cpu = Cpu::kScarce;
  Run(4s);
  const auto [live, repair] = sent_in(4s);
  EXPECT_LT(live, usual_live / 2);
  EXPECT_LT(repair, usual_repair * 6 / 10);
  EXPECT_LT(site.Unblended(now), 4s);
  EXPECT_LE(site.Slowest(2), 345ms);
}

TEST_F(LinkTest, ABacklogBehindAStalledDiskHoldsUpNobodyElseAndLeavesOnceItIsRead) {
  Site& stalled = Add(1.2);
  const Site& other = Add(0.05);
  stalled.disk_stalled = true;
  Run(4s);
  EXPECT_LE(other.Slowest(1), 10ms);
  EXPECT_LT(stalled.left.size(), stalled.written.size() / 2);

  stalled.disk_stalled = false;
  stalled.symbols = 0;
  Run(10s);
  EXPECT_EQ(stalled.left.size(), stalled.written.size());
}

TEST_F(LinkTest, IsFullOnlyWhileItsRateHoldsPacketsBack) {
  Add(0);
  Run(100ms);
  EXPECT_FALSE(link.full());
  Add(1.2);
  Run(100ms);
  EXPECT_TRUE(link.full());
}

TEST_F(LinkTest, ADetachedSiteSendsNoMore) {
  Site& gone = Add(0.05);
  const Site& stays = Add(0.05);
  Run(1s);
  link.Detach(gone.transmitter);
  const uint64_t packets = gone.transmitter.counters().packets;
  Run(1s);
  EXPECT_EQ(gone.transmitter.counters().packets, packets);
  EXPECT_EQ(stays.left.size(), stays.written.size());
}

}  // namespace
}  // namespace pgdiode
