#include "ops/audit/logbook.h"

#include <gmock/gmock.h>

#include "tests/fakes/memory_disk.h"
#include "tests/testing/postgres_server.h"
#include "tests/testing/text_edits.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

Logbook::Contents ReadFrom(Disk& disk) { return Logbook::Parse(disk.ReadFile("/data/logbook").value()); }

TEST(LogbookTest, AnEntryContinuesAFirstOneThatWasSavedWithAByteOrderMark) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/data"));
  Logbook logbook(disk, "/data");
  logbook.Note("halt", "first");
  ASSERT_TRUE(logbook.Flush());
  ASSERT_TRUE(disk.ReplaceFile("/data/logbook", "\xEF\xBB\xBF" + disk.ReadFile("/data/logbook").value()));
  logbook.Note("halt", "second");
  ASSERT_TRUE(logbook.Flush());
  EXPECT_EQ(ReadFrom(disk).entries.size(), 2);
  EXPECT_THAT(ReadFrom(disk).altered, IsEmpty());
}

TEST(LogbookTest, WhatWasFlushedOutlivesPowerCutsAndTheChainStaysWhole) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    MemoryDisk disk(seed);
    ASSERT_TRUE(disk.MakeDirectories("/data"));
    std::vector<std::string> flushed;
    for (uint64_t life = 0; life < 12; ++life) {
      disk.SetFaults({.write = 0.2, .dies_after = (seed + life) % 7});
      Logbook logbook(disk, "/data");
      const std::string text = fmt::format("{} {}", life, std::string(700, 'x'));
      logbook.Note("halt", text);
      if (logbook.Flush()) flushed.push_back(text);
      disk.CutPower();
    }
    disk.SetFaults({});
    if (flushed.empty()) continue;
    const Logbook::Contents contents = ReadFrom(disk);
    for (const std::string& text : flushed)
      EXPECT_EQ(std::ranges::count(contents.entries, text, &Logbook::Entry::text), 1) << seed;
    EXPECT_THAT(contents.altered, IsEmpty()) << seed;
  }
}

TEST(LogbookTest, EntriesWaitForAFullDisk) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/data"));
  Logbook logbook(disk, "/data");
  disk.SetFaults({.capacity = 0});
  logbook.Note("halt", "two\nlines \xff");
  EXPECT_EQ(logbook.Flush().error().code, kDiskFull);
  disk.SetFaults({});
  logbook.Note("resume", "");
  ASSERT_TRUE(logbook.Flush());
  const auto entries = ReadFrom(disk).entries;
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].text, "two\nlines \uFFFD");
  EXPECT_EQ(entries[1].event, "resume");
}

TEST(LogbookTest, FailedTriesLeaveNeitherRepeatsNorTornLines) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    MemoryDisk disk(seed);
    ASSERT_TRUE(disk.MakeDirectories("/data"));
    Logbook logbook(disk, "/data");
    disk.SetFaults({.write = 0.3, .sync = 0.4});
    for (int i = 0; i < 20; ++i) {
      logbook.Note("halt", std::string(700, 'x'));
      std::ignore = logbook.Flush();
    }
    disk.SetFaults({});
    ASSERT_TRUE(logbook.Flush());
    disk.CutPower();
    EXPECT_EQ(ReadFrom(disk).entries.size(), 20) << seed;
    EXPECT_EQ(ReadFrom(disk).faults(), 0) << seed;
  }
}

TEST(LogbookTest, WritersOfOneFileLoseNoEntry) {
  const ScratchDirectory scratch;
  {
    Threads writers;
    for (int writer = 0; writer < 4; ++writer) {
      writers.Start("writer", [&](const std::stop_token&) {
        Logbook logbook(RealDisk(), scratch.path());
        for (int i = 0; i < 25; ++i) {
          logbook.Note("drill", std::string(4000, 'x'));
          while (!logbook.Flush()) continue;
        }
      });
    }
  }
  const Logbook::Contents contents = Logbook::Parse(RealDisk().ReadFile(scratch.path() / "logbook").value());
  EXPECT_EQ(contents.entries.size(), 100);
  EXPECT_EQ(contents.faults(), 0);
}

TEST(LogbookTest, ARetryKeepsWhatAnotherWriterHasAppended) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/data"));
  Logbook mirror(disk, "/data");
  Logbook drill(disk, "/data");
  mirror.Note("halt", std::string(4000, 'x'));
  disk.SetFaults({.write = 1});
  ASSERT_FALSE(mirror.Flush());
  disk.SetFaults({});
  drill.Note("drill", "passed");
  ASSERT_TRUE(drill.Flush());
  ASSERT_TRUE(mirror.Flush());
  EXPECT_EQ(ReadFrom(disk).entries.size(), 2);
}

TEST(LogbookTest, AChangedOrRemovedLineShows) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/data"));
  Logbook logbook(disk, "/data");
  for (const char* text : {"one", "two", "three"}) logbook.Note("override", text);
  ASSERT_TRUE(logbook.Flush());
  const std::string text = disk.ReadFile("/data/logbook").value();
  EXPECT_THAT(Logbook::Parse(text).altered, IsEmpty());
  EXPECT_THAT(Logbook::Parse(Replaced(text, "two", "2")).altered, ElementsAre(2));
  EXPECT_THAT(Logbook::Parse(text.substr(text.find('\n') + 1)).altered, ElementsAre(0));
  EXPECT_THAT(Logbook::Parse(text + "-\n{}\n").altered, ElementsAre(4, 5));
  for (size_t size = 1; size < text.size(); ++size) {
    EXPECT_THAT(Logbook::Parse(text.substr(0, size)).altered, IsEmpty()) << size;
    EXPECT_THAT(Logbook::Parse(text.substr(0, size) + std::string(9, '\0')).altered, IsEmpty()) << size;
  }
  EXPECT_NE(Logbook::Parse(Replaced(text, "three", "3")).head, Logbook::Parse(text).head);
}

}  // namespace
}  // namespace pgdiode
