#include "cli/disk_set.h"

#include <gmock/gmock.h>

#include "tests/fixtures/disks_fixture.h"

namespace pgdiode {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

// Pass 1 was killed on disk "a". Pass 2 was given up. Pass 3 builds on pass 1, and goes on to "b" and "c".
class DiskSetTest : public ::testing::Test, public TestDisks {
 protected:
  DiskSetTest() {
    Write("a", 1, {.pieces = true}, 0, 3000, /*ended=*/false);
    Write("a", 2, {true, 1, 2500}, 0, 1000);
    Write("a", 3, {true, 1, 2500}, 0, 1000);
    middle = Write("b", 3, {true, 1, 2500}, 1000, 3000);
    Write("b", 3, {true, 1, 2500}, 3000, 4000);
    last = Write("c", 3, {true, 1, 2500}, 4000, 6000, true, /*ends_copy=*/true);
  }

  static void Damage(const Path& part) {
    const auto file = RealDisk().Open(part, Disk::Mode::kWrite).value();
    CHECK(file->Write(file->Size().value() - 100, Bytes(8)));
  }

  Path middle;
  Path last;
};

TEST_F(DiskSetTest, ItOffersWhatTheLastPassBuildsOnWhateverTheOrderOfTheDisks) {
  DiskSet disks = Open({"c", "a", "b"}).value();
  const std::vector<RunSummary>& passes = disks.offer().runs;
  ASSERT_EQ(passes.size(), 2);
  EXPECT_EQ(std::pair(passes[0].run, passes[0].held), std::pair(RunId{1}, Intervals(Interval(0, 2500))));
  EXPECT_TRUE(passes[1].run == 3 && passes[1].CompleteCopy());
  EXPECT_EQ(disks.Read({3, 2500}).value().front().header().start, 2000);
  EXPECT_EQ(disks.Read({3, 1000}).value().back().header().end, 3000);
}

TEST_F(DiskSetTest, AMissingDiskOrFileIsNamed) {
  EXPECT_THAT(Open({"a", "c"}).error().message, HasSubstr("disk 2 of base copy 0000000000000001 is missing"));
  EXPECT_THAT(Open({"c"})->Read({1, 0}).error().message, HasSubstr("disk 1 of base copy"));
  ASSERT_TRUE(RealDisk().Remove(middle));
  EXPECT_THAT(Open({"a", "b"}).error().message,
              AllOf(HasSubstr("disk 2 of"), HasSubstr("a file is missing")));
  EXPECT_THAT(Open({"a", "keys"}).error().message, HasSubstr("keys"));
}

TEST_F(DiskSetTest, ADiskThatTheExportWentBackToIsTakenByItsFiles) {
  const Path moved = site.path() / "a" / last.filename();
  ASSERT_TRUE(RealDisk().Rename(last, moved));
  EXPECT_THAT(Open({"a"}).error().hint, AllOf(HasSubstr("holds disks 1 and 3"), HasSubstr("a/*-disk1-*")));
  EXPECT_EQ(Open({moved})->last().disk, 3);
  EXPECT_TRUE(Open({"a", "b"})->offer().runs.back().CompleteCopy());
}

TEST_F(DiskSetTest, ADamagedDiskIsNamed) {
  Damage(middle);
  EXPECT_THAT(Open({"b"})->Read({3, 1000}).error().message, AllOf(HasSubstr("disk 2 of"), HasSubstr(middle)));
  Damage(last);
  EXPECT_THAT(Open({"c"}).error().message, AllOf(HasSubstr("disk 3 of"), HasSubstr(last)));
}

TEST_F(DiskSetTest, ADiskOfAnotherCopyOrHistorianOrKeyIsNamed) {
  label = {};
  const Path other = Write("d", 9, {.pieces = true}, 0, 1000);
  EXPECT_THAT(Open({"c", "d"}).error().message, HasSubstr(last));
  signer = Impostor();
  const Path forged = Write("e", 9, {.pieces = true}, 1000, 2000);
  EXPECT_THAT(Open({"e"}).error().message, HasSubstr(forged.string() + " is not signed"));
  historian = "h2";
  const Path foreign = Write("f", 9, {.pieces = true}, 2000, 3000);
  EXPECT_THAT(Open({"f"}).error().message, HasSubstr(foreign.string() + " is of historian"));
}

}  // namespace
}  // namespace pgdiode
