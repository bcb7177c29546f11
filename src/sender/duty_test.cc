#include "sender/duty.h"

#include <gmock/gmock.h>

#include "tests/fakes/fake_plant.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using Role = Duty::Role;

constexpr Lsn kWalSegment = FakePlant::kSmallLayout.segment_bytes;
constexpr Duration kStep = 10ms;

// Two senders between a fake plant and a link that loses nothing. At first `a` works.
class DutyTest : public ::testing::Test {
 protected:
  struct Machine {
    size_t slot = 0;
    MemoryDisk disk;
    Signer signer{"h1", TestKey(2)};
    std::unique_ptr<Sender> sender;
    std::optional<Link> link;
    std::optional<Duty> duty;
    std::unique_ptr<LogSource> source;
    int session = 0;
    Lsn reads_to = UINT64_MAX;  // It gets no WAL beyond this.
    bool stream_frozen = false;
    bool logged_in = true;
    uint64_t beacons = 0;
    uint64_t wire_bytes = 0;
    std::set<RunId> visited;
  };

  DutyTest() {
    b.slot = 1;
    Start(a);
    Run(1s);
    Start(b);
    Run(1s);
    plant.SwitchSegment();
    Run(10s);
  }

  void Start(Machine& m) {
    m.sender = Sender::Open(
                   m.disk, settings, LinkKey(), m.signer, [this] { return random(); }, now)
                   .value();
    m.link.emplace(settings.budget).Attach(m.sender->transmitter());
    m.duty.emplace(*m.sender, *m.link, now);
    m.session = ++sessions;
  }
  void Stop(Machine& m) {
    notices.erase(m.session);
    m.source.reset();
    m.duty.reset();
    m.link.reset();
    m.sender.reset();
  }

  Result<> Stream(Machine& m) {
    if (m.stream_frozen) return {};
    LogShipper& log = m.sender->log();
    if (!m.source) {
      if (m.duty->role(now) == Role::kCutOff) return {};
      m.source = TRY(plant.Connect(m.slot));
      TRY(log.Attach(*m.source, kNoon));
    }
    const bool held = m.sender->ledger().log.value_or(Ledger::Log{}).furthest.lsn > m.reads_to;
    return log.Take(*m.source, TRY(held ? StreamEvent{} : log.Read(*m.source, now)), now, kNoon);
  }

  void Step(Machine& m) {
    if (m.logged_in && now.time_since_epoch() % Duty::kInterval == 0s) {
      notices[m.session] = m.duty->Notice(now);
      Roster::Reading reading{m.session};
      for (const auto& [session, notice] : notices) {
        if (session != m.session) reading.others.push_back({session, notice});
      }
      m.duty->Take(reading, now, now);
    }
    if (const auto streamed = Stream(m); !streamed) {
      m.sender->log().Detach(streamed.error(), now, kNoon);
      m.source.reset();
    }
    std::ignore = m.sender->backfill().Step([this] { return plant.ConnectForOldWal(); }, now, kNoon);
    if (now.time_since_epoch() % Sender::kTick == 0s) {
      m.sender->Maintain(now);
      m.duty->Announce(now, kNoon, {});
    }
    m.sender->transmitter().Prepare(now);
    for (Duration into{}; into < kStep; into += 1ms) {
      Datagrams out;
      m.link->Poll(now + into, out);
      for (const ByteView datagram : out.Views()) {
        const Packet packet = opener.Open(datagram).value();
        if (packet.type == PacketType::kFountain && IsSpareRun(packet.range.segment.run))
          spare_repair += packet.payload.size();
        m.wire_bytes += datagram.size() + kFramingBytes;
        if (packet.type == PacketType::kFountain) m.visited.insert(packet.range.segment.run);
        if (packet.type == PacketType::kBlend) blended += packet.payload.size();
        if (packet.type == PacketType::kBeacon) ++m.beacons;
        if (packet.type != PacketType::kFragment || packet.id != 0) continue;
        const FrameHeader header = Frame::Peek(packet.payload).value();
        shipped.add(Interval(header.start, header.end));
      }
    }
  }

  // The plant commits ten times a second.
  void Run(Duration time) {
    for (const Instant end = now + time; now < end; now += kStep) {
      if (now.time_since_epoch() % 100ms == 0s) plant.Commit();
      for (Machine* m : {&a, &b}) {
        if (m->sender) Step(*m);
      }
    }
  }

  bool Works(const Machine& m) const { return m.duty->role(now) == Role::kWorking; }
  bool IsFitSpare(const Machine& m) const {
    return m.duty->role(now) == Role::kSpare && !m.duty->unfitness();
  }
  bool ShipsAtOnce() {
    const Lsn commit = plant.Commit();
    Run(2s);
    return Holds(shipped, commit - 1);
  }
  // The link needs over 10 s for it.
  void WriteBacklog() { plant.Fill(2 << 20, 4000, 1); }

  FakePlant plant;
  SenderSettings settings{"/data", {.bytes_per_second = 250e3}, 64 << 20};
  std::mt19937_64 random{1};
  Instant now = kStart;
  std::map<int, Bytes> notices;
  int sessions = 0;
  PacketOpener opener{LinkKey()};
  Intervals shipped;
  uint64_t spare_repair = 0, blended = 0;  // Bytes.
  Machine a, b;
};

TEST_F(DutyTest, ASoundPairKeepsItsRolesThroughABacklog) {
  WriteBacklog();
  for (int step = 0; step < 300; ++step) {
    Run(100ms);
    ASSERT_TRUE(Works(a) && !a.duty->unfitness() && IsFitSpare(b)) << step;
    ASSERT_EQ(a.sender->troubles().Text(), "");
  }
  EXPECT_TRUE(ShipsAtOnce());
}

TEST_F(DutyTest, ASpareIsSilentThroughASlowLoginButNotForEver) {
  for (const Duration login : {2s, 4s}) {
    Stop(b);
    b.logged_in = false;
    Start(b);
    Run(login);
    b.logged_in = true;
    Run(3s);
    EXPECT_TRUE(Works(a) && IsFitSpare(b));
    EXPECT_EQ(b.beacons > 0, login == 4s);
  }
}

TEST_F(DutyTest, ASenderWhoseStreamFreezesIsReplacedAsSoonAsOneThatLosesPower) {
  a.stream_frozen = true;
  for (const Instant end = now + 1700ms; now < end; Run(kStep)) ASSERT_FALSE(Works(a) && Works(b));
  EXPECT_TRUE(Works(b));
  EXPECT_TRUE(ShipsAtOnce());
}

TEST_F(DutyTest, AShortSilenceOrOneThatBothHearChangesNoRoles) {
  for (const auto& [both, alone] : {std::pair(0ms, 900ms), std::pair(1200ms, 200ms)}) {
    a.stream_frozen = b.stream_frozen = true;
    Run(both);
    b.stream_frozen = false;
    Run(alone);
    a.stream_frozen = false;
    Run(3s);
    EXPECT_TRUE(Works(a) && IsFitSpare(b)) << both.count();
  }
}

TEST_F(DutyTest, EachSenderGivesUpACopyForAShortSilenceOnlyOnce) {
  // Its stream stalls while it sends a copy. Returns whether it keeps the work.
  const auto outlasts = [&](Machine& m, Duration silence) {
    EXPECT_TRUE(Works(m));
    m.sender->yard().board.With([](Board& board) { board.copy.run = 1; });
    m.stream_frozen = true;
    Run(silence);
    m.stream_frozen = false;
    Run(5s);
    m.sender->yard().board.With([](Board& board) { board.copy = {}; });
    return Works(m);
  };
  ASSERT_FALSE(outlasts(a, 2s));
  ASSERT_FALSE(outlasts(b, 2s));
  ASSERT_TRUE(outlasts(a, 2s));
  ASSERT_TRUE(outlasts(a, 9s));
  ASSERT_FALSE(outlasts(a, 12s));

  b.sender->yard().board.With([](Board& board) { board.ledger.last_copy = 2; });
  EXPECT_FALSE(outlasts(b, 2s)) << "a copy has been sent since it gave one up";
  a.stream_frozen = true;
  Run(2s);
  EXPECT_TRUE(Works(b)) << "the other was sending no copy";
}

TEST_F(DutyTest, ASenderThatHasSkippedWalGivesWayToOneThatHoldsIt) {
  for (const bool empty_disk : {false, true}) {
    auto [current, away] = Works(a) ? std::tie(a, b) : std::tie(b, a);
    Stop(away);
    plant.Fill(4 * kWalSegment);
    Run(10s);
    Stop(current);
    if (empty_disk) away.disk.Restore(MemoryDisk().Snapshot());
    const Lsn stood_at = plant.flushed();
    plant.Fill(4 * kWalSegment);
    plant.Failover(plant.flushed(), stood_at - 2 * kWalSegment);
    Start(away);
    Run(2s);
    plant.SwitchSegment();
    Run(5s);
    ASSERT_EQ(shipped.iterative_size(), 2) << "it skips";
    Stop(away);  // It must remember that.
    Start(away);
    Run(2s);
    Start(current);
    Run(15s);
    EXPECT_TRUE(Works(current) && IsFitSpare(away)) << empty_disk;
    EXPECT_EQ(shipped.iterative_size(), 1) << empty_disk;
  }
}

TEST_F(DutyTest, AnEmptyDiskGivesWayToASpareThatHasBeenAwayOnlyOnceThatHasCaughtUp) {
  Stop(b);
  b.reads_to = plant.flushed();
  WriteBacklog();
  Run(40s);
  Stop(a);
  a.disk.Restore(MemoryDisk().Snapshot());
  Start(a);
  Run(5s);
  Start(b);
  Run(10s);
  EXPECT_TRUE(Works(a));
  const Lsn sent = a.sender->ledger().log->sent;
  shipped.clear();
  b.reads_to = UINT64_MAX;
  Run(10s);
  EXPECT_TRUE(Works(b) && IsFitSpare(a));
  EXPECT_TRUE(ShipsAtOnce());
  EXPECT_GE(shipped.begin()->lower(), sent - kWalSegment) << "it repeats none of the backlog";
}

TEST_F(DutyTest, ASpareIsNotReadyUntilItHasCaughtUpAndDoesNotNeedTheLinksTimeForThat) {
  Stop(b);
  b.reads_to = plant.flushed();
  WriteBacklog();
  Run(30s);
  Start(b);
  Run(6s);
  EXPECT_THAT(b.duty->unfitness().value_or(Health{}).reason, HasSubstr("yet to read"));
  EXPECT_THAT(a.sender->troubles().Text(), HasSubstr("no other sender is ready"));
  b.reads_to = UINT64_MAX;
  Run(5s);
  EXPECT_TRUE(IsFitSpare(b));
  EXPECT_EQ(a.sender->troubles().Text(), "");
  Stop(a);
  EXPECT_TRUE(ShipsAtOnce());
}

TEST_F(DutyTest, ASenderThatRepeatsWhatTheOtherHasSentGivesWay) {
  Stop(b);
  WriteBacklog();
  WriteBacklog();
  Run(60s);
  Stop(a);
  Start(b);
  Run(2s);
  Start(a);
  Run(8s);
  EXPECT_TRUE(Works(a));
  EXPECT_TRUE(ShipsAtOnce());
}

TEST_F(DutyTest, ASenderWithAnEarlierKeyIsNotReadyAndWhatItSentIsSentAgain) {
  const Signer rotated("h1", TestKey(3), {{a.signer.public_key()}});
  a.signer.Replace(rotated);
  Run(6s);
  EXPECT_TRUE(Works(a));
  EXPECT_THAT(a.sender->troubles().Text(), HasSubstr("different keys"));
  EXPECT_THAT(b.duty->unfitness().value_or(Health{}).reason, HasSubstr("different keys"));

  Stop(a);
  const Lsn under_old_key = plant.Commit();
  Run(10s);
  ASSERT_TRUE(Works(b));
  shipped.clear();
  Start(a);
  Run(5s);
  EXPECT_TRUE(Works(a));
  EXPECT_TRUE(Holds(shipped, under_old_key - 1));

  b.signer.Replace(rotated);
  Run(2s);
  EXPECT_TRUE(IsFitSpare(b));
  EXPECT_EQ(a.sender->troubles().Text(), "");
}

TEST_F(DutyTest, ASenderWithNoWayOutGivesWayUnlessTheOtherHasNoneEither) {
  a.duty->NoteWayOut(Fail("no carrier"));
  b.duty->NoteWayOut(Fail("no carrier"));
  const RunId run = a.sender->ledger().run;
  Run(15s);
  EXPECT_EQ(a.sender->ledger().run, run);
  EXPECT_GT(b.sender->ledger().log->sent, plant.flushed() - 2000) << "its slot must not hold the outage";
  b.duty->NoteWayOut({});
  Run(2500ms);
  EXPECT_TRUE(Works(b));
  EXPECT_EQ(a.duty->unfitness().value_or(Health{}).reason, "no carrier");
}

TEST_F(DutyTest, ASenderThatCanWriteNothingGivesWayThoughEachRunBeginsWell) {
  a.disk.SetFaults({.write = 1});
  plant.Fill(200'000, 4000, 1);  // Each run reads for a while before its first write.
  Run(2500ms);
  EXPECT_TRUE(Works(b));
  EXPECT_TRUE(ShipsAtOnce());
}

TEST_F(DutyTest, ANoticeThatStandsStillIsPassedOverOnceItsSenderHasGivenItUp) {
  const auto frozen = *notices.find(a.session);
  Stop(a);
  notices.insert(frozen);
  Run(Roster::kGiveUpAfter + Duty::kLease);
  EXPECT_FALSE(Works(b));
  Run(1500ms);
  EXPECT_TRUE(Works(b));
}

TEST_F(DutyTest, AnOrderForACopyOutlivesARestartUntilTheOtherHasSentOne) {
  const auto send_copy = [&](Machine& m, RunId run) {
    m.sender->yard().board.With([&](Board& board) {
      board.copy.run = run;
      board.finished_copy = {kNoon + std::chrono::minutes(run), board.copy_requests};
      board.EnterFinishedCopy();
      board.copy = {};
    });
    Run(3s);
  };
  send_copy(a, 1);
  ASSERT_FALSE(b.sender->ledger().copy_owed);
  EXPECT_GT(b.sender->ledger().copies.needed_at, 0s) << "it must repeat that copy if it takes over";
  Stop(b);
  a.duty->RequestCopy();
  Stop(a);
  Start(b);
  Run(5s);
  Start(a);
  Run(5s);
  ASSERT_TRUE(Works(b) && b.sender->ledger().copy_owed);
  send_copy(b, 2);
  EXPECT_FALSE(a.sender->ledger().copy_owed || b.sender->ledger().copy_owed);
}

TEST_F(DutyTest, TheOthersPatchDoesNotMeetAnOrderThatItNeverHeardOf) {
  Stop(b);
  a.duty->RequestCopy();
  Run(1s);
  Stop(a);
  Start(b);
  Run(5s);
  b.sender->yard().board.With([&](Board& board) {
    board.copy.run = 1;
    board.finished_copy = {.time = kNoon, .requests = board.copy_requests, .patch = true};
    board.EnterFinishedCopy();
    board.copy = {};
  });
  ASSERT_FALSE(b.sender->ledger().copy_owed);
  Start(a);
  Run(5s);
  EXPECT_TRUE(Works(b) && b.sender->yard().board.Get().OwesWholeCopy());
}

TEST_F(DutyTest, ANewSenderGivesWayOnceToOneThatCanRepairOlderWal) {
  Stop(b);
  for (int backlog = 0; backlog < 3; ++backlog) WriteBacklog();
  Run(100s);
  Start(b);
  Run(20s);  // Its slot moves on.
  Stop(b);
  b.disk.Restore(MemoryDisk().Snapshot());
  Start(b);
  Run(10s);
  ASSERT_TRUE(Works(a) && IsFitSpare(b));
  Stop(a);
  Run(3s);
  ASSERT_TRUE(Works(b));
  Start(a);
  Run(5s);
  for (int step = 0; step < 200; ++step) {
    Run(100ms);
    ASSERT_TRUE(Works(a) && !a.duty->unfitness() && IsFitSpare(b)) << step;
  }
}

TEST_F(DutyTest, ASpareRepairsWhatItHasSentWithinItsShareAndANewOneIsSilent) {
  WriteBacklog();
  Run(20s);
  EXPECT_EQ(b.wire_bytes, 0);
  const RunId sent_run = a.sender->ledger().run;
  Stop(a);
  Run(3s);
  Start(a);
  Run(3s);
  ASSERT_TRUE(Works(b) && IsFitSpare(a));
  a.wire_bytes = 0;
  a.visited.clear();
  Run(100s);
  EXPECT_TRUE(a.visited.contains(sent_run));
  const double share = 100 * Link::kTrickle * settings.budget.bytes_per_second;
  EXPECT_NEAR(static_cast<double>(a.wire_bytes), share, 0.02 * share);
}

TEST_F(DutyTest, ASpareRepairsWhatItMissedButNotWhatItSawTheOtherSend) {
  settings.budget.bytes_per_second = 25e6;
  Stop(b);
  Run(5s);
  Start(b);
  Run(200s);
  ASSERT_TRUE(Works(a) && IsFitSpare(b));
  EXPECT_TRUE(b.visited.contains(b.sender->ledger().run));
  spare_repair = 0;
  WriteBacklog();
  Run(30s);
  EXPECT_LT(spare_repair, 1 << 20);
  Stop(a);
  Run(10s);
  EXPECT_GT(spare_repair, 2 << 20) << "it does once it works";
}

TEST_F(DutyTest, WhatTheSpareHeldIsRepairedThoughBlendsFillTheLink) {
  const auto load = [&](Duration time) {
    for (const Instant end = now + time; now < end; Run(100ms)) plant.Fill(4000, 4000, 1);
  };
  load(60s);
  Stop(a);
  load(20s);
  spare_repair = blended = 0;
  load(40s);
  EXPECT_GT(spare_repair, blended / 4);
  EXPECT_GT(blended, spare_repair / 4);
}

TEST(SenderNoticeTest, SaysRoughlyWhereACopyPays) {
  constexpr Lsn kSent = Lsn{5} << 40;
  const auto heard = [](Lsn pays_from) {
    const Bytes bytes =
        SenderNotice{.sent = kSent, .copy_pays_from = pays_from, .count = 255, .key = 77}.Encode();
    EXPECT_EQ(bytes.size(), Roster::kMaxNoticeBytes);
    EXPECT_EQ(SenderNotice::Parse(bytes)->key, 77);
    EXPECT_FALSE(SenderNotice::Parse(bytes)->skipped);
    return static_cast<double>(SenderNotice::Parse(bytes)->copy_pays_from - kSent);
  };
  EXPECT_EQ(heard(0), 0);
  EXPECT_NEAR(heard(kSent + 100'000'000'000), 100e9, 1e9);
  EXPECT_GT(heard(2 * kSent), 4e12);
}

}  // namespace
}  // namespace pgdiode
