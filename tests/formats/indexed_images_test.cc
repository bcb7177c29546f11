#include <gmock/gmock.h>

#include "pagestore/image_journal.h"
#include "tests/fakes/memory_disk.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

TEST(IndexedImagesTest, ThoseWithAnIndexComeLastAndInOrder) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/pg_wal"));
  ASSERT_TRUE(disk.ReplaceFile("/pg_wal/pgdiode.images.0000000000000064",
                               RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / "indexed.images").value()));
  std::vector<std::pair<uint32_t, Lsn>> images;
  EXPECT_TRUE(ImageJournals::Scan(disk, "/", 100).ForEachImage(UINT64_MAX, [&](PriorImage& image) {
    images.emplace_back(image.place.block, page_layout::LsnOf(image.page.data()));
    return Result<>();
  }));
  EXPECT_THAT(images,
              ElementsAre(Pair(7, 90), Pair(5, 90), Pair(1, 105), Pair(2, 80), Pair(3, 90), Pair(9, 80)));
}

}  // namespace
}  // namespace pgdiode
