#include "receiver/import.h"

#include <gmock/gmock.h>

#include "tests/fixtures/export_fixture.h"
#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr RunId kLog = 1, kMedia = 2;
constexpr Lsn kGapStart = 1000;
constexpr uint64_t kQuota = 2 << 20;

// A mirror's side of the channel.
struct TestMirror {
  std::string name;
  Lsn position = kGapStart;
  bool reads = true;

  // Asks once, as a running mirror does ten times a second.
  void Ask(ReceiverRig& rig) {
    const Catalog catalog = rig.receiver->Describe({name}, rig.now);
    FetchRequest request{
        kLog, position, UINT64_MAX, 0s, {{name, {rig.wall(), kSystem, position - 8, kLog}, 1}}};
    for (const RunSummary& run : catalog.runs) {
      if (Holds(run.held, position) && (run.run == kLog || catalog.roll.Vouched(run.run)))
        request.run = run.run;
    }
    Spool::Cursor cursor;
    const std::vector<Frame> frames = rig.receiver->Fetch(request, cursor).value();
    if (reads && !frames.empty()) position = frames.back().header().end;
  }
};

// The receiver is full of the WAL after a gap, which is larger than its quota.
class FullReceiverTest : public ::testing::Test, public ReceiverRig {
 protected:
  FullReceiverTest() : ReceiverRig(kQuota) {
    TestRun media{.run = kMedia, .position = kGapStart, .time = kNoon + 1h};
    while (OfferOf(gap).bytes < kQuota) std::ranges::copy(media.Segment(8, 20), std::back_inserter(gap));
    log.position = gap_end = media.position;
    while (receiver->spool().bytes() < kQuota / 100 * 93) Write();
  }

  // The plant writes a segment. Its sender holds no other.
  void Write() {
    at_sender = log.position;
    Send(log.Segment(1, 2));
    Hear();
  }
  void Hear() {
    Beacon beacon = TestBeacon(kLog, ++beacons, wall(), log.position);
    beacon.plant->held = Intervals(Interval(at_sender, UINT64_MAX));
    Send(beacon);
  }

  // Runs an import of `frames` beside the mirrors that run, to its end.
  Result<> Run(
      const std::vector<Frame>& frames, const std::function<void()>& each_step = [] {}) {
    const auto read = [&](const FetchRequest& request) { return FramesFor(request, frames); };
    Import import(
        *receiver, OfferOf(frames), read, [&](auto fresh) { logged += fresh.size(); }, now);
    while (!TRY(import.Step(now))) {
      Pass(import.pause());
      for (TestMirror& mirror : running) mirror.Ask(*this);
      each_step();
      EXPECT_LE(receiver->spool().bytes(), kQuota);
    }
    return {};
  }

  std::vector<Frame> gap;
  Lsn gap_end = 0;
  TestRun log{.run = kLog};
  Lsn at_sender = 0;
  uint64_t beacons = 0;
  std::vector<TestMirror> running = {{"north-1"}};
  size_t logged = 0;
};

using ImportTest = FullReceiverTest;

TEST_F(ImportTest, MirrorsReadAnExportThatDoesNotFitAndNothingIsEvicted) {
  running.push_back({"north-2", gap[gap.size() / 2].header().start});
  ASSERT_TRUE(Run(gap));
  for (const TestMirror& mirror : running) EXPECT_EQ(mirror.position, log.position);
  EXPECT_EQ(receiver->retention().EvictedTo(), 0);
  EXPECT_EQ(logged, gap.size());
  EXPECT_FALSE(Serves(gap[0]));
}

TEST_F(ImportTest, ThePlantMayWriteAFortiethOfTheQuotaMeanwhile) {
  const uint64_t before = receiver->spool().bytes();
  ASSERT_TRUE(Run(gap, [&] {
    if (receiver->spool().bytes() < before + kQuota / 40) Write();
  }));
  EXPECT_GE(receiver->spool().bytes(), before + kQuota / 40);
  EXPECT_EQ(running[0].position, log.position);
}

TEST_F(ImportTest, WhatAMirrorIsGivenFromAnExportIsOnRecord) {
  running[0].reads = false;
  std::optional<Lsn> served;
  std::ignore = Run(gap, [&] {
    if (!served) served = receiver->Describe({"north-1"}, now).testimony->first_hand->served.lsn;
  });
  EXPECT_EQ(served, FramesFor({kMedia, kGapStart}, gap).back().header().end);
}

TEST_F(ImportTest, ItWaitsTenMinutesForAMirrorThatRunsAndTakesNothing) {
  running[0].reads = false;
  EXPECT_THAT(Run(gap).error().Text(), HasSubstr("go on with --from " + FormatLsn(kGapStart)));
  EXPECT_GT(now - kStart, 10min);
}

TEST_F(ImportTest, ItServesTheOthersAndFailsForAStoppedMirrorEvenAfterARestart) {
  TestMirror{"stopped"}.Ask(*this);
  Pass(1h);
  EXPECT_THAT(Run(gap).error().message, StartsWith(R"(mirror "stopped" is not reading it)"));
  EXPECT_EQ(running[0].position, log.position);
  Restart();
  Hear();
  EXPECT_THAT(Run(gap).error().message, StartsWith(R"(mirror "stopped" is not reading it)"));
}

TEST_F(ImportTest, ItFailsForAMirrorAtTheGapHoweverLongThatHasBeenSilent) {
  TestMirror{"away"}.Ask(*this);
  Pass(8 * 24h);
  EXPECT_THAT(Run(gap).error().message, StartsWith(R"(mirror "away" is not reading it)"));
  Restart();
  Hear();
  EXPECT_THAT(Run(gap).error().message, StartsWith(R"(mirror "away" is not reading it)"));
}

TEST(KnownMirrorsTest, OneThatHasBeenSilentForAWeekCountsOnlyForTheWalThatItNeedsNext) {
  constexpr Lsn kAt = 1 << 30;
  KnownMirrors peer;
  peer.NoteDescribe({.mirror = "retired", .mirrors = {{"retired", kAt}}}, kStart);
  const Instant now = kStart + 8 * 24h;
  KnownMirrors known;
  known.NoteDescribe({.mirrors = peer.Own(now)}, now);
  for (const KnownMirrors* mirrors : {&peer, &known}) {
    EXPECT_EQ(mirrors->For(Interval(kAt, 2 * kAt), now).size(), 1);
    EXPECT_EQ(mirrors->For(Interval(2 * kAt, 3 * kAt), now).size(), 0);
    EXPECT_EQ(mirrors->For(Interval(0, kAt), now).size(), 0);
  }
}

TEST_F(ImportTest, ItFailsForAPeersMirrorUntilThatHasTakenTheWal) {
  receiver->Describe({.mirrors = {{"far", kGapStart, 1h}}}, now);
  EXPECT_THAT(Run(gap).error().message, StartsWith(R"(mirror "far" is not reading it)"));
  receiver->Describe({.mirrors = {{"far", log.position}}}, now);
  EXPECT_TRUE(Run(gap));
}

TEST_F(ImportTest, AMirrorThatHasGoneBackCountsFromThereWhateverAStoppedPeerLastSaid) {
  TestMirror{"restored", log.position}.Ask(*this);
  receiver->Describe({.mirrors = {{"restored", log.position}}}, now);
  Pass(1min);
  receiver->Describe({.mirror = "restored", .mirrors = {{"restored", kGapStart}}}, now);
  const Result<> imported = Run(gap);
  ASSERT_FALSE(imported);
  EXPECT_THAT(imported.error().message, StartsWith(R"(mirror "restored" is not reading it)"));
}

TEST_F(ImportTest, ItFailsWhileAPeerHasNeverAnswered) {
  Upstreams::Source peer(receiver->upstreams(), "peer:1", [](const FetchRequest&) { return Fail("down"); });
  EXPECT_THAT(Run(gap).error().message, StartsWith("peer peer:1 has not answered"));
  ASSERT_TRUE(peer.Hear(Catalog{}));
  EXPECT_TRUE(Run(gap));
}

TEST_F(ImportTest, ItFailsIfNobodyTakesWhatIsNotKept) {
  running.clear();
  EXPECT_THAT(Run(gap).error().message, StartsWith("no mirror is known to have read it"));
}

TEST_F(ImportTest, WalThatAllMirrorsHavePassedIsSafeOnlyOnceAVaultHasReadIt) {
  running.front().position = log.position;
  running.front().Ask(*this);
  EXPECT_THAT(Run(gap).error().message, StartsWith("no mirror needs it, no vault has read the WAL from"));

  Lsn vault = kGapStart;
  const Instant busy_until = now + 10s;
  EXPECT_TRUE(Run(gap, [&] {
    Spool::Cursor cursor;
    if (now > busy_until && vault < gap_end)
      vault = receiver->Fetch({kMedia, vault}, cursor)->back().header().end;
  }));
  EXPECT_EQ(vault, gap_end);
}

TEST_F(ImportTest, AGapBeforeOrAfterTheExportIsNamed) {
  const Lsn second = gap[1].header().start;
  EXPECT_EQ(Run({gap.begin() + 1, gap.end()}).error().message,
            fmt::format("WAL from {} to {} is still missing", FormatLsn(kGapStart), FormatLsn(second)));
  const Lsn last = gap.back().header().start;
  EXPECT_EQ(Run({gap.begin(), gap.end() - 1}).error().message,
            fmt::format("WAL from {} to {} is still missing", FormatLsn(last), FormatLsn(gap_end)));
  EXPECT_EQ(running[0].position, last);
  EXPECT_LT(now - kStart, 1min);
}

TEST_F(ImportTest, AReceiverWithRoomKeepsItAndWaitsForNoMirror) {
  settings.quota = 4 * kQuota;
  Restart();
  Hear();
  TestMirror{"stopped"}.Ask(*this);
  const auto read = [&](const FetchRequest& request) { return FramesFor(request, gap); };
  auto import = std::make_unique<Import>(
      *receiver, OfferOf(gap), read, [](auto) {}, now);
  while (!import->Step(now).value()) ASSERT_EQ(import->pause(), 0s);
  import.reset();
  disk.CutPower();
  Restart();
  EXPECT_TRUE(std::ranges::all_of(gap, [&](const Frame& frame) { return Serves(frame); }));
  EXPECT_TRUE(receiver->roll().Vouched(kMedia));
}

TEST_F(ImportTest, AForgedFrameIsNotPassedOnAndEndsTheImport) {
  const FrameHeader header = gap[9].header();
  gap[9] = Frame::Sign(header, FrameBody(gap[9]), Impostor());
  EXPECT_THAT(Run(gap).error().message, StartsWith("a frame is not signed"));
  EXPECT_LE(running[0].position, header.start);
}

// A peer holds the gap, and the live log's next frame too.
class ForwardingTest : public FullReceiverTest {
 protected:
  ForwardingTest() {
    at_peer.push_back(TestRun(log).Next(1));
    Catalog catalog{.runs = OfferOf(at_peer).runs};
    catalog.roll.Vouch(kMedia);
    receiver->Wanted(peer.Hear(catalog).value(), now, wall());
  }

  std::vector<Frame> at_peer = gap;
  std::vector<FetchRequest> asked;
  Upstreams::Source peer{receiver->upstreams(), "peer:1", [this](const FetchRequest& request) {
                           return FramesFor(asked.emplace_back(request), at_peer);
                         }};
};

TEST_F(ForwardingTest, MirrorsThatAreApartReadAPeersWalThroughAFullReceiver) {
  running.push_back({"north-2", gap[gap.size() / 2].header().start});
  const uint64_t before = receiver->spool().bytes();
  for (size_t round = 0; round < gap.size(); ++round) {
    for (TestMirror& mirror : running) mirror.Ask(*this);
  }
  // The live log is not forwarded, and no statement is.
  for (const TestMirror& mirror : running) EXPECT_EQ(mirror.position, log.position);
  for (const FetchRequest& request : asked) EXPECT_TRUE(request.forwarded && !request.statement);
  EXPECT_EQ(receiver->spool().bytes(), before);
}

TEST_F(ForwardingTest, OnePeerIsNeitherOfferedNorGivenTheWalOfAnother) {
  EXPECT_TRUE(receiver->Describe({"north-1"}, now).Find(kMedia));
  EXPECT_FALSE(receiver->Describe(receiver->AskPeer(now), now).Find(kMedia));
  Spool::Cursor cursor;
  EXPECT_TRUE(receiver->Fetch({.run = kMedia, .from = kGapStart, .forwarded = true}, cursor)->empty());
}

TEST_F(ForwardingTest, APeerThatStopsAnsweringOffersNothing) {
  EXPECT_FALSE(peer.Hear(Fail("down")));
  EXPECT_FALSE(receiver->Describe({"north-1"}, now).Find(kMedia));
}

TEST_F(ForwardingTest, APeersForgedFrameIsNotPassedOn) {
  at_peer[0] = Frame::Sign(gap[0].header(), FrameBody(gap[0]), Impostor());
  running[0].Ask(*this);
  EXPECT_EQ(running[0].position, kGapStart);
  EXPECT_EQ(receiver->counters().bad_frame, 1);
}

}  // namespace
}  // namespace pgdiode
