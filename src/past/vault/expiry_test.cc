// Expiry, power cuts and rot.
#include "past/vault/expiry.h"

#include <gmock/gmock.h>

#include "past/vault/schedule.h"
#include "past/vault/scrub.h"
#include "past/vault/signed_history.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct KeptVault {
  explicit KeptVault(uint64_t seed = 1) : disk(seed) {
    plant.Work(1, 0s);
    CHECK(plant.Record(*writer) && plant.SendCopy(period()));
  }

  const Period& period() const { return writer->period(); }
  // Each ends with a snapshot, and takes about a WAL segment.
  void Days(int days) {
    for (; days > 0; --days) {
      plant.Work(48, 30min);
      CHECK(plant.Record(*writer) && plant.TakeSnapshot(period()));
    }
  }
  Result<> Expire(Duration keep) { return expiry.Run(plant.keeper.age - keep); }
  std::unique_ptr<Vault> Open() { return Vault::Open(disk, store.directory, store.keys).value(); }
  Result<> Restore(size_t commit) {
    const auto vault = TRY(Vault::Open(disk, store.directory, store.keys));
    const RestoreAnswer answer = TRY(vault->Find({plant.commits.at(commit).time}));
    if (const auto* refusal = std::get_if<RestoreRefusal>(&answer)) return Fail(refusal->error);
    const auto& plan = std::get<RestorePlan>(answer);
    if (plan.stop <= plant.commits[commit].after || plan.stop > plant.StopAfter(commit))
      return Fail("the stop is wrong");
    return plant.Check(*vault, plan);
  }
  std::vector<std::string> Damage() const {
    std::vector<std::string> found;
    CHECK(Scrub(store, {.found = [&](const Error& error, DataId) { found.push_back(error.message); }}));
    return found;
  }

  MemoryDisk disk;
  Store store = TestStore(disk);
  TestPlant plant;
  std::unique_ptr<WalWriter> writer = plant.Begin(store, plant.wal.begin());
  Expiry expiry{store};
};

std::string Why(const Result<>& outcome) { return outcome ? "" : outcome.error().message; }

TEST(ExpiryTest, TheWholeWindowStaysAndTheVaultStopsGrowing) {
  KeptVault vault;
  std::vector<uint64_t> sizes;
  for (int round = 0; round < 8; ++round) {
    vault.Days(3);
    vault.plant.SendCopy(vault.period()).value();
    ASSERT_TRUE(vault.Expire(60h));
    sizes.push_back(PeriodBytes(vault.period()).value());
    ASSERT_EQ(Why(vault.Restore(vault.plant.commits.size() - 1 - 120)), "");
  }
  EXPECT_THAT(Why(vault.Restore(vault.plant.commits.size() - 2 - 144)), HasSubstr("before the oldest"));
  EXPECT_LT(sizes.back(), sizes[1] * 3 / 2);
  EXPECT_THAT(vault.Damage(), IsEmpty());
}

TEST(ExpiryTest, TheNewestSignedCopyKeepsAllWalAfterIt) {
  KeptVault vault;
  vault.Days(6);
  ASSERT_TRUE(vault.Expire(24h));
  EXPECT_EQ(vault.period().Snapshots()->size(), 3);
  EXPECT_EQ(Why(vault.Restore(100)), "");
}

TEST(ExpiryTest, APinnedCopyStaysWithAllWalSince) {
  KeptVault vault;
  vault.Days(2);
  const SnapshotId copy = vault.plant.SendCopy(vault.period()).value();
  Bytes expected = CopyBytes(PiecesOf(vault.plant.files), ListingOf(vault.plant.files));
  vault.Days(2);
  const WalHistory& wal = vault.plant.wal;
  ByteWriter(expected).Raw(wal.Read(wal.layout().SegmentStart(copy.start), wal.end()));
  const PinnedCopy pinned = PinnedCopy::Open(vault.period(), copy).value();
  const auto stored = PeriodWal::Open(vault.period()).value();
  vault.Days(2);
  const SnapshotId next = vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.Expire(0s));
  Bytes content;
  const auto add = [&](const Frame& frame) -> Result<> {
    ByteWriter(content).Raw(TRY(frame.Open()).content);
    return {};
  };
  ASSERT_TRUE(pinned.ForEachFrame(add));
  for (Lsn at = wal.layout().SegmentStart(copy.start); at < stored->total()->end;) {
    const Frame frame = SignedFrameHolding(*stored, at).value();
    ASSERT_TRUE(add(frame));
    at = frame.header().end;
  }
  EXPECT_TRUE(content == expected);

  const Period first = vault.period();
  vault.writer = vault.plant.Begin(vault.store, wal.end());
  vault.Days(1);
  ASSERT_TRUE(vault.Expire(0s));
  std::vector<SnapshotId> copies;
  const std::vector<Period> periods = Period::List(vault.store).value();
  for (const Period& period : periods)
    std::ranges::copy_if(period.Snapshots().value(), std::back_inserter(copies), &SnapshotId::signed_copy);
  ASSERT_FALSE(copies.empty());
  EXPECT_EQ(copies.back(), next);
  content.clear();
  ASSERT_TRUE(PinnedCopy::Open(first, next).value().ForEachFrame(add));
  EXPECT_FALSE(content.empty());
}

TEST(ExpiryTest, OneSignedCopyAWeekIsKept) {
  std::map<SnapshotId, Duration> ages;
  for (int day = 0; day < 10; ++day) ages[{1, Lsn{100} + day, 0, true}] = day * 24h;
  for (const SnapshotId& id : ExpiredSnapshots(ages, {}, -1h, [](const SnapshotId&) { return true; }))
    ages.erase(id);
  EXPECT_THAT(ages, ElementsAre(testing::Pair(testing::_, 0h), testing::Pair(testing::_, 7 * 24h),
                                testing::Pair(testing::_, 9 * 24h)));
}

TEST(ExpiryTest, NoJumpOfAClockExpiresAnything) {
  KeptVault vault;
  vault.Days(2);
  vault.plant.clock = vault.plant.keeper.wall += 10'000h;
  vault.Days(1);
  vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.Expire(96h));
  EXPECT_EQ(Why(vault.Restore(0)), "");
}

TEST(ExpiryTest, AMissingSnapshotIsNamedAndCanBePutBackUntilItWouldHaveExpired) {
  KeptVault vault;
  const Path path = vault.period().PathOf(SnapshotName(vault.period().Snapshots()->front()));
  const std::string content = vault.disk.ReadFile(path).value();
  vault.plant.Work(48, 30min);
  ASSERT_TRUE(vault.plant.Record(*vault.writer) && vault.plant.SendCopy(vault.period()));
  ASSERT_TRUE(vault.disk.Remove(path) && vault.Expire(48h));
  EXPECT_THAT(vault.Damage(), ElementsAre(HasSubstr(path.string() + " is missing")));
  EXPECT_THAT(vault.Restore(10).error().hint, HasSubstr(path.string()));
  ASSERT_TRUE(vault.disk.ReplaceFile(path, content));
  EXPECT_EQ(Why(vault.Restore(10)), "");

  ASSERT_TRUE(vault.disk.Remove(path));
  vault.Days(3);
  ASSERT_TRUE(vault.Expire(48h));
  EXPECT_THAT(vault.Damage(), IsEmpty());
}

TEST(ExpiryTest, ARunningRestorePinsItsFiles) {
  KeptVault vault;
  vault.Days(3);
  const auto plan = std::get<RestorePlan>(vault.Open()->Find({kNoon + 47h}).value());
  auto source = vault.Open()->Pin(plan).value();
  vault.Days(3);
  vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.Expire(0s));
  EXPECT_TRUE(ReadAllFiles(*source).value() == vault.plant.snapshots.at(plan.snapshot));
  EXPECT_TRUE(ReadAllWal(*source, plan.layout.SegmentStart(plan.snapshot.start)));

  source.reset();
  const auto opened = vault.Open();
  ASSERT_TRUE(vault.Expire(0s));
  EXPECT_THAT(opened->Pin(plan).error().message, HasSubstr("has just expired"));
}

TEST(ExpiryTest, AnOldPeriodStaysUntilALaterOneHasASignedCopy) {
  KeptVault vault;
  vault.Days(1);
  vault.writer = vault.plant.Begin(vault.store, vault.plant.wal.end());
  vault.Days(3);
  ASSERT_TRUE(vault.Expire(24h));
  EXPECT_EQ(Why(vault.Restore(10)), "");
  vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.Expire(25h));
  EXPECT_EQ(Period::List(vault.store)->size(), 2);
  ASSERT_TRUE(vault.Expire(24h));  // The later period's first snapshot is this old.
  EXPECT_EQ(Period::List(vault.store)->size(), 1);
}

TEST(ExpiryTest, ACopyAndThePatchesSinceStayUntilThereIsALaterCopy) {
  KeptVault vault;
  for (int gap = 0; gap < 2; ++gap) {
    vault.Days(1);
    const Lsn since = vault.plant.wal.RecordEnd();
    vault.plant.Work(200);
    vault.writer = vault.plant.Begin(vault.store, vault.plant.commits.back().after);
    ASSERT_TRUE(vault.plant.Record(*vault.writer));
    SignedCopyWriter writer(vault.period(), {{.run = 77, .since = since}}, {vault.plant.keeper.age});
    const Bytes bytes = CopyBytes({}, ListingOf(vault.plant.files));
    for (const Frame& frame :
         CopyFrames(77, {.pieces = true, .since = since}, bytes, vault.plant.NextId(vault.period(), true)))
      ASSERT_TRUE(writer.Add(frame));
    ASSERT_TRUE(vault.plant.Publish(vault.period(), *writer.stored()));
    vault.plant.Work(1);
  }
  const RestoreTarget after_patch{vault.plant.clock};
  EXPECT_EQ(vault.Open()->Spans()->back().period, 3) << "one run is on both sides of each gap";
  vault.Days(4);
  ASSERT_TRUE(vault.Expire(24h));
  const RestorePlan plan = std::get<RestorePlan>(vault.Open()->Find(after_patch).value());
  ASSERT_TRUE(plan.snapshot.patch && plan.basis);
  EXPECT_EQ(plan.basis->snapshot.period, 2);
  EXPECT_EQ(Period::List(vault.store)->size(), 3);
  EXPECT_THAT(vault.Damage(), IsEmpty());

  vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.Expire(0s));
  EXPECT_EQ(Period::List(vault.store)->size(), 1);
  EXPECT_EQ(vault.period().SnapshotsAndPatches().value(), vault.period().Snapshots().value());
}

TEST(ExpiryTest, TheOnlySignedCopyStaysWhileItIsDamagedOrMissingAndHoldsNothingElseBack) {
  for (const bool missing : {false, true}) {
    KeptVault vault;
    KeptVault sound;
    const Path path = vault.period().PathOf(SnapshotName(vault.period().Snapshots()->front()));
    const std::string content = vault.disk.ReadFile(path).value();
    for (KeptVault* each : {&vault, &sound}) each->Days(8);
    ASSERT_TRUE(missing ? vault.disk.Remove(path).has_value()
                        : vault.disk.FlipBit(path, content.size() - 20));
    ASSERT_TRUE(vault.Expire(24h) && sound.Expire(24h) && sound.expiry.readable());
    EXPECT_THAT(Why(vault.expiry.readable()), HasSubstr(path.string()));
    EXPECT_EQ(vault.period().DataFiles()->size(), sound.period().DataFiles()->size());
    ASSERT_TRUE(vault.disk.ReplaceFile(path, content) && vault.Expire(24h) && vault.expiry.readable());
    EXPECT_EQ(Why(vault.Restore(10)), "");
  }
}

TEST(ExpiryTest, ASignedCopyThatHasRottedTakesThePlaceOfNoOther) {
  KeptVault vault;
  vault.Days(1);
  const SnapshotId copy = vault.plant.SendCopy(vault.period()).value();
  vault.Days(3);
  ASSERT_TRUE(vault.Expire(24h * 5));
  const DataId frames = SnapshotSummary::Load(vault.period(), copy)->frames.at(0);
  ASSERT_TRUE(vault.expiry.Run(vault.plant.keeper.age, {frames}));
  ASSERT_TRUE(vault.disk.FlipBit(vault.period().PathOf(SnapshotName(copy)), 70) && vault.Expire(0h));
  EXPECT_EQ(Why(vault.Restore(10)), "");
}

TEST(ExpiryTest, AYoungPeriodStaysThoughItsWalCannotBeRead) {
  KeptVault vault;
  vault.plant.Work(48, 1h);
  ASSERT_TRUE(vault.plant.Record(*vault.writer) && vault.writer->Close(vault.plant.keeper));
  const std::vector<Path> wal = FilesUnder(vault.disk, vault.period().PathOf("wal"));
  vault.writer = vault.plant.Begin(vault.store, vault.plant.wal.end());
  vault.Days(1);
  vault.plant.SendCopy(vault.period()).value();
  for (const Path& file : wal) ASSERT_TRUE(vault.disk.FlipBit(file, 9));
  ASSERT_TRUE(vault.Expire(48h));
  EXPECT_EQ(Period::List(vault.store)->size(), 2);
  EXPECT_THAT(Why(vault.expiry.readable()), HasSubstr(".wal is damaged"));
}

TEST(ExpiryTest, AnAgeThatWentBackExpiresNothing) {
  KeptVault vault;
  vault.Days(5);
  vault.plant.SendCopy(vault.period()).value();
  const Duration age = std::exchange(vault.plant.keeper.age, 0s);
  vault.Days(1);
  vault.writer = vault.plant.Begin(vault.store, vault.plant.wal.end());
  vault.Days(2);
  vault.plant.SendCopy(vault.period()).value();
  ASSERT_TRUE(vault.expiry.Run(age - 24h));
  for (const size_t day : {4, 5, 7}) EXPECT_EQ(Why(vault.Restore(48 * day + 10)), "");
}

TEST(ScheduleTest, ASnapshotWaitsForItsTimeAndForEnoughWal) {
  const PastConfig config{.keep = 35 * 24h};
  EXPECT_FALSE(SnapshotIsDue(config, 14min, 1 << 30));
  EXPECT_TRUE(SnapshotIsDue(config, 15min, 1 << 30));
  EXPECT_TRUE(SnapshotIsDue(config, 1min, uint64_t{2} << 30));
  EXPECT_FALSE(SnapshotIsDue(config, 23h, 1 << 20));
  EXPECT_TRUE(SnapshotIsDue(config, 24h, 1 << 20));
  EXPECT_FALSE(SnapshotIsDue(config, 100h, 0));
}

// Does a mirror's work until the disk fails. `synced` counts the commits that were confirmed as stored.
Result<> KeepUntilFailure(KeptVault& vault, std::mt19937_64& random, size_t& synced) {
  const Period period = TRY(Period::List(vault.store)).back();
  vault.writer = TRY(WalWriter::Resume(period, kSmallFiles));
  CHECK(vault.writer != nullptr);
  vault.expiry = Expiry(vault.store);
  for (int step = 0; step < 50; ++step) {
    vault.plant.Work(1 + static_cast<int>(random() % 12), 1h);
    if (random() % 8 == 0) ++vault.plant.run.run;
    TRY(vault.plant.Record(*vault.writer));
    synced = vault.plant.commits.size();
    if (random() % 2 == 0) TRY(vault.plant.TakeSnapshot(period));
    if (random() % 5 == 0) TRY(vault.plant.SendCopy(period));
    TRY(vault.Expire(30h));
  }
  return {};
}

TEST(VaultFaultTest, KillsPowerCutsAndFailedSyncsLoseNothingThatWasStored) {
  size_t expired = 0;
  // A seed does not fix the whole course, so a few more may be needed until enough vaults have expired files.
  for (uint64_t seed = 1; seed <= 25 || (expired <= 15 && seed <= 40); ++seed) {
    std::mt19937_64 random(seed);
    KeptVault vault(seed);
    size_t synced = 1;
    for (int round = 0; round < 16; ++round) {
      SCOPED_TRACE(fmt::format("seed {}, round {}", seed, round));
      const double flaky = seed % 3 == 0 ? 0.03 : 0;
      vault.disk.SetFaults({.write = flaky, .sync = flaky, .dies_after = random() % 100});
      std::ignore = KeepUntilFailure(vault, random, synced);
      // A kill leaves what is unsynced in the kernel's cache, for a later power cut to take.
      if (random() % 3 != 0) vault.disk.CutPower();
      vault.disk.SetFaults({});
      ASSERT_THAT(vault.Damage(), IsEmpty());
      for (const size_t back : {size_t{0}, random() % 30, size_t{30}})
        ASSERT_EQ(Why(vault.Restore(synced - 1 - std::min(back, synced - 1))), "");
    }
    expired += vault.Restore(0) ? 0 : 1;
  }
  EXPECT_GT(expired, 15);
}

TEST(VaultFaultTest, EachDamagedOrMissingFileIsNamedAndNeverServed) {
  KeptVault vault;
  vault.Days(2);
  ASSERT_TRUE(vault.writer->Close(vault.plant.keeper));
  const MemoryDisk::Image sound = vault.disk.Snapshot();
  std::vector<Path> files = FilesUnder(vault.disk, vault.store.directory);
  std::erase_if(files,
                [](const Path& file) { return file.parent_path().filename() == "receipts"; });  // Empty.
  std::mt19937_64 random(1);
  size_t failed = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const Path& file = files[index];
    for (int kind = 0; kind < 8; ++kind) {
      SCOPED_TRACE(fmt::format("{}, kind {}", file.string(), kind));
      vault.disk.Restore(sound);
      const std::string content = vault.disk.ReadFile(file).value();
      const std::string other = vault.disk.ReadFile(files[(index + 1) % files.size()]).value();
      const size_t at = kind == 3 ? 9 : kind == 4 ? content.size() - 1 : random() % content.size();
      ASSERT_TRUE(kind == 0 ? vault.disk.Remove(file).has_value()
                  : kind <= 2
                      ? vault.disk.ReplaceFile(file, kind == 1 ? other : content.substr(0, at)).has_value()
                      : vault.disk.FlipBit(file, at));
      ASSERT_THAT(vault.Damage(), AllOf(testing::SizeIs(1), Each(HasSubstr(file.string()))));
      for (const size_t commit : {47, 95, 96}) {
        const std::string why = Why(vault.Restore(commit));
        failed += why.empty() ? 0 : 1;
        ASSERT_THAT(why, testing::AnyOf("", HasSubstr(file.parent_path()), HasSubstr("cannot be restored")));
      }
    }
  }
  EXPECT_GT(failed, 4 * files.size());
}

TEST(VaultFaultTest, ALaterVersionOfTheFormatIsNotTakenForDamage) {
  KeptVault vault;
  const Path path = vault.period().PathOf(WalName(0) + kUnfinished);
  Bytes header = Copy(AsBytes(vault.disk.ReadFile(path).value()).first(kFirstBlock));
  ++header[8];
  FixChecksum(header);
  ASSERT_TRUE(vault.disk.Open(path, Disk::Mode::kWrite).value()->Write(0, header));
  EXPECT_EQ(WalWriter::Resume(vault.period(), {}).error().hint, "upgrade pgdiode");
  EXPECT_TRUE(vault.disk.Exists(path));
}

}  // namespace
}  // namespace pgdiode::vault
