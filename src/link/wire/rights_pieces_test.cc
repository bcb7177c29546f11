#include "link/wire/rights_pieces.h"

#include <gtest/gtest.h>

#include <random>

#include "codec/packing/aside.h"
#include "codec/packing/pack_wal.h"

namespace pgdiode {
namespace {

TEST(RightsPiecesTest, AReportOfAnySizeCrossesWholeOrNotAtAll) {
  std::mt19937 random(1);
  RightsReport report{{kEndOfReport, {.at = 9}}};
  for (int i = 0; i < 10'000; ++i)
    report[{5, Securable::kRelation, 100}].rights.insert({Right::kUse, 0, static_cast<Oid>(random())});
  const std::deque<Bytes> pieces = CutIntoPieces(report);
  ASSERT_GE(pieces.size(), 3);

  RightsAssembler assembler;
  for (size_t lost = 0; lost <= pieces.size(); ++lost) {
    std::optional<RightsReport> whole;
    for (size_t i = 0; i < pieces.size(); ++i) {
      EXPECT_EQ(assembler.Add({}), std::nullopt);  // Most frames carry none.
      if (i != lost) whole = assembler.Add(pieces[i]);
    }
    EXPECT_EQ(whole, lost < pieces.size() ? std::nullopt : std::optional(report));
  }
}

TEST(RightsPiecesTest, OneWhoKnowsNothingOfThemUnpacksTheSameNotes) {
  Bytes packed = PackPlain(AsBytes("notes"));
  EXPECT_TRUE(FindAside(packed).empty());
  AppendAside(packed, AsBytes("piece"));
  EXPECT_EQ(AsText(UnpackWal(packed, 0, 5).value()), "notes");
  EXPECT_EQ(AsText(FindAside(packed)), "piece");
}

}  // namespace
}  // namespace pgdiode
