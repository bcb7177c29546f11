// Records of PostgreSQL 19, made here so that they are tested where there is no such server.
#include "pagestore/effects.h"

#include <gmock/gmock.h>

#include "pagestore/file_name.h"
#include "pgformat/headers.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

Bytes Native(auto... values) {
  Bytes bytes;
  (ByteWriter(bytes).Raw({reinterpret_cast<const uint8_t*>(&values), sizeof values}), ...);
  return bytes;
}

std::string Describe(const Effect& effect) {
  if (const auto* page = std::get_if<effect::Page>(&effect)) {
    const std::string how = page->how == effect::Page::kMadeVisible ? "header" : "rows";
    return page->all_visible ? fmt::format("{}, all_visible={}", how, *page->all_visible) : how;
  }
  if (const auto* cells = std::get_if<effect::Cells>(&effect))
    return fmt::format("{} {}+{}{}", cells->path, cells->offset, cells->size, cells->early ? " early" : "");
  const auto& expiry = std::get<effect::Expiry>(effect);
  return fmt::format("{} loses {} up to {}", expiry.directory, expiry.from, expiry.to);
}

// A record of RM_HEAP2_ID names one page of a table.
std::vector<std::string> EffectsOf(int major, uint8_t rmid, uint8_t info, const Bytes& main_data) {
  Bytes record = Native(RecordHeader{.info = info, .rmid = rmid});
  ByteWriter out(record);
  if (rmid == pg::kRmHeap2Id) out.Raw(Native(0, pg::RelFileLocator{1663, 5, 16384}, 7));
  out.U8(pg::kXlrBlockIdDataShort);
  out.U8(main_data.size());
  out.Raw(main_data);
  std::vector<std::string> effects;
  if (!EffectReader(major, 1).Read(record,
                                   [&](const Effect& effect) { effects.push_back(Describe(effect)); }))
    return {"malformed"};
  return effects;
}

TEST(Effects, PruningMakesAPageAllVisibleFrom19On) {
  const auto prune = [](int major, uint16_t flags) {
    return EffectsOf(major, pg::kRmHeap2Id, pg::kXlogHeap2PruneOnAccess, Native(flags));
  };
  EXPECT_THAT(prune(19, pg::kXlhpVmAllVisible), ElementsAre("header, all_visible=true"));
  EXPECT_THAT(prune(19, pg::kXlhpVmAllVisible | pg::kXlhpHasFreezePlans),
              ElementsAre("rows, all_visible=true"));
  EXPECT_THAT(prune(19, pg::kXlhpHasDeadItems), ElementsAre("rows"));
  EXPECT_THAT(prune(18, pg::kXlhpVmAllVisible), ElementsAre("rows"));
}

TEST(Effects, CopyFreezeMakesAPageAllVisible) {
  EXPECT_THAT(EffectsOf(19, pg::kRmHeap2Id, pg::kXlogHeap2MultiInsert, {pg::kXlhInsertAllFrozenSet, 0, 1, 0}),
              ElementsAre("rows, all_visible=true"));
}

TEST(Effects, MultixactOffsetsHave64BitsFrom19On) {
  constexpr uint64_t kOffset = uint64_t{0x20000} * pg::kSlruPagesPerSegment * pg::kMultixactMembersPerPage;
  static_assert(kOffset > UINT32_MAX);
  EXPECT_THAT(
      EffectsOf(19, pg::kRmMultixactId, pg::kXlogMultixactCreateId, Native(32767, 0, kOffset, 1, 900, 1)),
      ElementsAre("pg_multixact/offsets/0000 262136+8", "pg_multixact/members/000000000020000 4+4",
                  "pg_multixact/members/000000000020000 0+1", "pg_multixact/offsets/0001 0+8"));
  EXPECT_EQ(FileName::Of("pg_multixact/members/000000000020000").kind, FileName::kLog);
  EXPECT_THAT(
      EffectsOf(19, pg::kRmMultixactId, pg::kXlogMultixactTruncateId, Native(5, 65536, kOffset)),
      ElementsAre("pg_multixact/offsets loses 65538 up to 2", "pg_multixact/members loses 0 up to 131072"));
  EXPECT_THAT(EffectsOf(19, pg::kRmMultixactId, pg::kXlogMultixactCreateId, Native(1, 0, kOffset, 2, 900, 1)),
              ElementsAre("malformed"));
}

TEST(Effects, MultixactOffsetsWrapAroundBefore19) {
  EXPECT_THAT(
      EffectsOf(18, pg::kRmMultixactId, pg::kXlogMultixactCreateId, Native(1, UINT32_MAX, 2, 900, 1, 901, 1)),
      ElementsAre("pg_multixact/offsets/0000 4+4", "pg_multixact/members/14078 46136+4",
                  "pg_multixact/members/14078 46123+1", "pg_multixact/members/0000 4+4",
                  "pg_multixact/members/0000 0+1", "pg_multixact/offsets/0000 8+4 early"));
}

}  // namespace
}  // namespace pgdiode
