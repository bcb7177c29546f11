#include "pagestore/page_map_file.h"

#include <gmock/gmock.h>

#include "link/spool/state_file.h"
#include "pagestore/block_reader.h"
#include "pagestore/control_file.h"
#include "pagestore/flat_manifest.h"
#include "pagestore/page.h"
#include "tests/fakes/memory_disk.h"

namespace pgdiode {
namespace {

const Path kPgdata = "/pgdata";
const Path kPath = kPgdata / kPageMapName;
const Path kOldPath = kPgdata / "pgdiode.manifest";
constexpr size_t kFewBlocks = 3;

// As 0.4.0 encoded it, with the files in order.
Result<Bytes> Flat(const Manifest& manifest) {
  Bytes bytes;
  ByteWriter out(bytes);
  manifest.EncodeHead(out);
  std::vector<std::string> paths = manifest.Paths();
  std::ranges::sort(paths);
  for (const std::string& path : paths) manifest.EncodeEntry(out, path, Expectation::Encoding::kFlat);
  TRY(manifest.blocks().Check());
  return bytes;
}

// A manifest that keeps few blocks in memory, and a model that gets the same WAL and has no file.
struct Rig {
  explicit Rig(uint64_t seed) : disk(seed), random(seed) {
    CHECK(disk.MakeDirectories(kPgdata) && file.Create(manifest));
    Log(20);
    CHECK(file.Save(manifest));
  }

  void Log(int records) {
    while (records-- > 0) {
      const std::string table = fmt::format("base/{}/{}", 1 + random() % 2, 7 + random() % 2);
      const auto number = static_cast<uint32_t>(random() % (random() % 2 == 0 ? 70 : 5000));
      const std::array<Effect, 5> others = {effect::Truncation{table, number}, effect::Drop{table},
                                            effect::Directory{"base/2", "base/1"},
                                            effect::Cells{"pg_xact/0000", number, 3, 0x0F, AsBytes("abc")},
                                            effect::Page{table, number, effect::Page::kMadeVisible}};
      const size_t kind = random() % 20;
      const Effect effect =
          kind < others.size() ? others[kind] : effect::Page{.path = table, .index = number, .whole = true};
      const Lsn end = model.position() + 8;
      for (Manifest* each : {&manifest, &model}) {
        int tries = 0;
        do {
          ASSERT_LT(++tries, 20);
          each->Apply(effect, end);
        } while (!each->blocks().Check());
        each->Advance(end);
      }
    }
  }
  Result<Bytes> Stored() { return Flat(TRY(PageMapFile(disk, kPgdata).Load())); }

  MemoryDisk disk;
  std::mt19937_64 random;
  PageMapFile file{disk, kPgdata};
  Manifest manifest{{}, BlockCache::Make(kFewBlocks)};
  Manifest model;
};

TEST(PageMapFileTest, AfterFailuresAndAPowerCutItHasTheLastSaveOrALaterAttempt) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Rig rig(seed);
    std::set<Bytes> allowed = {Flat(rig.model).value()};
    const double chance = seed % 2 == 0 ? 0 : 0.05;
    for (int round = 0; round < 5; ++round) {
      rig.disk.SetFaults({.read = chance, .write = chance, .sync = chance});
      rig.Log(15);
      if (round == 4) rig.disk.SetFaults({.dies_after = seed / 2 % 16});
      if (rig.file.Save(rig.manifest)) allowed.clear();
      allowed.insert(Flat(rig.model).value());
    }
    rig.disk.CutPower();
    rig.disk.SetFaults({});
    ASSERT_TRUE(allowed.contains(rig.Stored().value_or(Bytes()))) << seed;
  }
}

TEST(PageMapFileTest, TheSaveThatWasLoadedStaysWholeUntilTheNext) {
  Rig rig(4);
  rig.manifest.Edit("base/3/1").tags.Set(rig.manifest.blocks(), 100, 5);
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  const Bytes saved = rig.Stored().value();
  Manifest loaded = PageMapFile(rig.disk, kPgdata).Load().value();
  for (uint32_t page = 100; page < kPagesPerSegment; page += 2048)
    loaded.Edit("base/3/1").tags.Set(loaded.blocks(), page, 6);
  ASSERT_TRUE(loaded.blocks().Flush());
  EXPECT_EQ(rig.Stored().value_or(Bytes()), saved);
}

TEST(PageMapFileTest, SoDoesOneWhoseCatalogHasMoreBlocksThanTheRootCanName) {
  Rig rig(4);
  for (int table = 0; table < 50'000; ++table) rig.manifest.Edit(fmt::format("base/3/{}", table));
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  const Bytes saved = rig.Stored().value();
  PageMapFile file(rig.disk, kPgdata);
  Manifest loaded = file.Load().value();
  for (uint32_t page = 100; page < kPagesPerSegment; page += 2048)
    loaded.Edit("base/3/1").tags.Set(loaded.blocks(), page, 6);
  ASSERT_TRUE(loaded.blocks().Flush());
  EXPECT_TRUE(rig.Stored().value_or(Bytes()) == saved);
}

TEST(PageMapFileTest, AFailedReadChangesNothingAndIsDamageOnlyIfItLasts) {
  Rig rig(9);
  for (Manifest* each : {&rig.manifest, &rig.model}) each->Edit("base/3/1").tags.Set(each->blocks(), 100, 5);
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  rig.manifest.blocks().DropUnchanged();
  const effect::Page vacuum{"base/3/1", 100, effect::Page::kMadeVisible};
  const Lsn end = rig.model.position() + 8;

  rig.disk.SetFaults({.read = 1});
  for (int attempt = 1; attempt <= 5; ++attempt) {
    rig.manifest.Apply(vacuum, end);
    const Result<> read = rig.manifest.blocks().Check();
    ASSERT_FALSE(read);
    EXPECT_EQ(read.error().code == kDamaged, attempt == 5);
  }
  rig.disk.SetFaults({});
  for (Manifest* each : {&rig.manifest, &rig.model}) each->Apply(vacuum, end);
  EXPECT_EQ(Flat(rig.manifest).value(), Flat(rig.model).value());
}

TEST(PageMapFileTest, AFullDiskFailsTheSaveAndLosesNothing) {
  Rig rig(1);
  rig.disk.SetFaults({.capacity = 0});
  rig.Log(300);
  for (uint32_t page = 0; page < kPagesPerSegment; page += 2048) {
    for (Manifest* each : {&rig.manifest, &rig.model})
      each->Edit("base/3/1").tags.Set(each->blocks(), page, 5);
  }
  EXPECT_EQ(rig.file.Save(rig.manifest).error().code, kDiskFull);
  EXPECT_EQ(Flat(rig.manifest).value(), Flat(rig.model).value());
  rig.disk.SetFaults({});
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  EXPECT_EQ(rig.Stored().value(), Flat(rig.model).value());
}

TEST(PageMapFileTest, ASaveTakesItsNameBackFromAnotherFile) {
  Rig rig(3);
  ASSERT_TRUE(rig.disk.ReplaceFile(kPath, rig.disk.ReadFile(kPath).value()));
  for (int save = 0; save < 2; ++save) {
    rig.Log(100);
    ASSERT_TRUE(rig.file.Save(rig.manifest));
    EXPECT_EQ(rig.Stored().value(), Flat(rig.model).value());
  }
}

TEST(PageMapFileTest, ARottenOrStaleBlockIsDetectedOrUnused) {
  Rig rig(2);
  std::string older = rig.disk.ReadFile(kPath).value();
  rig.Log(100);
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  const std::string sound = rig.disk.ReadFile(kPath).value();
  older.resize(sound.size());
  int detected = 0;
  for (size_t at = 0; at < sound.size(); at += BlockRef::kBytes) {
    std::array damaged = {sound, sound, sound.substr(0, at)};
    damaged[0][at + 20] ^= 1;
    damaged[1].replace(at, BlockRef::kBytes, older, at, BlockRef::kBytes);
    for (const std::string& content : damaged) {
      ASSERT_TRUE(rig.disk.ReplaceFile(kPath, content));
      const Result<Bytes> stored = rig.Stored();
      ASSERT_TRUE(stored ? *stored == Flat(rig.model).value() : stored.error().code == kDamaged) << at;
      // Either copy of the root is enough.
      EXPECT_TRUE(stored || at >= 2 * BlockRef::kBytes || content.size() == at);
      detected += !stored;
    }
  }
  EXPECT_GT(detected, 10);
}

TEST(PageMapFileTest, NeitherALoadNorASaveTouchesTheTagsThatHaveNotChanged) {
  Rig rig(3);
  // So many files that the places of the catalog's blocks do not fit in the root.
  for (int file = 0; file < 50'000; ++file) rig.manifest.Edit(fmt::format("base/4/{}", file));
  const std::vector<PageTag> tags(kPagesPerSegment, 9);
  for (int file = 0; file < 100; ++file)
    rig.manifest.Edit(fmt::format("base/3/{}", file)).tags = {rig.manifest.blocks(), tags};
  ASSERT_TRUE(rig.file.Save(rig.manifest) && rig.file.Save(rig.manifest));

  const uint64_t read = rig.disk.bytes_read();
  rig.manifest = rig.file.Load().value();
  EXPECT_LT(rig.disk.bytes_read() - read, 3 << 20) << "of 28 MB";
  rig.manifest.Edit("base/3/50").tags.Set(rig.manifest.blocks(), 70'000, 10);
  rig.disk.SetFaults({.dies_after = 16});
  ASSERT_TRUE(rig.file.Save(rig.manifest));
  rig.disk.SetFaults({});
  EXPECT_EQ(rig.file.Load().value().Find("base/3/50")->tags[70'000], 10);
}

TEST(PageMapFileTest, FreedBlocksAreUsedAgainAndTheCatalogIsCompacted) {
  Rig rig(4);
  for (int round = 0; round < 400; ++round) {
    rig.Log(5);
    for (Manifest* each : {&rig.manifest, &rig.model}) each->Edit(std::string(20'000, 'x'));
    ASSERT_TRUE(rig.file.Save(rig.manifest));
    if (round % 30 == 0) rig.manifest = rig.file.Load(BlockCache::Make(kFewBlocks)).value();
  }
  EXPECT_LT(rig.disk.used(), 2 << 20);
  EXPECT_EQ(rig.Stored().value(), Flat(rig.model).value());
}

TEST(PageMapFileTest, AnOldManifestIsConvertedThroughAPowerCutAtAnyPoint) {
  for (uint64_t seed = 0, converted = 0; converted < 4; ++seed) {
    Rig rig(5);
    Bytes old = WrapRecord(Flat(rig.model).value());
    rig.model.Edit("base/9/9").tags.Set(rig.model.blocks(), 3000, 7);
    ByteWriter(old).Raw(WrapRecord(Flat(rig.model).value()));
    ByteWriter(old).Raw(Bytes(old.begin(), old.begin() + 100));  // A torn record.

    MemoryDisk disk(seed);
    // A mirror of 0.4.0 may have got a page map with a sibling's files.
    ASSERT_TRUE(disk.MakeDirectories(kPgdata) && disk.ReplaceFile(kOldPath, AsText(old)) &&
                disk.ReplaceFile(kPath, rig.disk.ReadFile(kPath).value()));
    disk.SetFaults({.dies_after = seed / 4});
    converted += PageMapFile(disk, kPgdata).Load().has_value();
    disk.CutPower();
    disk.SetFaults({});
    for (int start = 0; start < 2; ++start)
      ASSERT_EQ(Flat(PageMapFile(disk, kPgdata).Load().value()).value(), Flat(rig.model).value()) << seed;
    ASSERT_FALSE(disk.Exists(kOldPath));
  }
}

TEST(PageMapFileTest, ADamagedOldManifestIsNotConverted) {
  Rig rig(6);
  ASSERT_TRUE(SaveState(rig.disk, kOldPath, Flat(rig.model).value()) && rig.disk.FlipBit(kOldPath, 200));
  EXPECT_EQ(rig.Stored().error().message, "pgdiode.manifest is damaged, so nothing can be checked");
}

TEST(PageMapFileTest, ALaterVersionIsNotTakenForDamage) {
  Rig rig(7);
  ASSERT_TRUE(SaveState(rig.disk, kPath, Bytes{3}));
  const Error error = rig.Stored().error();
  EXPECT_EQ(error.message,
            "/pgdata/pgdiode.pagemap is a page map of version 3, and this release reads version 2");
  EXPECT_NE(error.code, kDamaged);
}

TEST(PageMapFileTest, ASiblingGetsTheManifestAsItWasAtTheExport) {
  Rig rig(8);
  for (int file = 0; file < 10; ++file)
    rig.manifest.Edit(fmt::format("base/3/{}", file))
        .tags.Set(rig.manifest.blocks(), kPagesPerSegment - 1, 9);
  const Bytes exported = Flat(rig.manifest).value();
  const ByteSource source = ExportFlat(rig.manifest, rig.disk, kPgdata).value();
  rig.Log(50);
  Manifest imported;
  ASSERT_TRUE(ImportFlat(source, imported));
  EXPECT_EQ(Flat(imported).value(), exported);
}

TEST(BlockReaderTest, HasTheSameCrcAsTheMirror) {
  for (std::string bytes; bytes.size() < 40; bytes += static_cast<char>(bytes.size() * 37))
    EXPECT_EQ(InlineCrc32c(bytes), Crc32c(AsBytes(bytes)));
}

}  // namespace
}  // namespace pgdiode
