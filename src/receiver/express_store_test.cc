#include "receiver/express_store.h"

#include <gmock/gmock.h>

#include "link/wire/express_report.h"
#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

class ExpressStoreTest : public ::testing::Test, public ReceiverRig {
 protected:
  // It takes several symbols.
  static ExpressReport Report(uint32_t number) {
    ExpressReport report{{1, number}};
    std::mt19937 random(number);
    for (Oid oid = 0; oid < 500; ++oid) report.entries[{5, Securable::kRelation, oid}].at = random();
    return report;
  }
  // Sends every `step`th symbol, the last first.
  void SendSymbols(uint32_t number, Bytes bytes, uint32_t skip = 0, uint32_t step = 1) {
    const auto count = static_cast<uint32_t>(bytes.size() / kMinSymbolSize + 1);
    bytes.resize(size_t{count} * kMinSymbolSize);
    for (uint32_t back = skip; back < count; back += step) {
      const uint32_t id = count - 1 - back;
      Send({PacketType::kExpress,
            {{1, number}, 0, count, kMinSymbolSize},
            id,
            ByteView(bytes).subspan(size_t{id} * kMinSymbolSize, kMinSymbolSize)});
    }
  }
  std::vector<RightsReport> Ask() {
    const ExpressReply reply =
        receiver->express().With([&](const ExpressStore& store) { return store.Answer({cursor_}); });
    cursor_ = reply.cursor;
    std::vector<RightsReport> reports;
    const ExpressReply parsed = ExpressReply::Parse(reply.Encode()).value();
    for (const Bytes& bytes : parsed.reports)
      reports.push_back(ExpressReport::Parse(bytes, PlantVerifier()).value().entries);
    return reports;
  }

  uint64_t cursor_ = 0;
};

TEST_F(ExpressStoreTest, WavesThatEachLostHalfMakeOneReportWhichIsGivenOnce) {
  const Bytes bytes = Report(1).Sign(PlantSigner());
  SendSymbols(1, bytes, 0, 2);
  EXPECT_TRUE(Ask().empty());
  SendSymbols(1, bytes, 1, 2);
  EXPECT_EQ(Ask(), std::vector{Report(1).entries});
  SendSymbols(1, bytes);
  EXPECT_TRUE(Ask().empty());
}

TEST_F(ExpressStoreTest, AReportThatThePlantDidNotSignIsCountedAndDropped) {
  Bytes bytes = Report(1).Sign(PlantSigner());
  bytes[100] ^= 1;
  SendSymbols(1, bytes);
  EXPECT_TRUE(Ask().empty());
  EXPECT_EQ(receiver->counters().bad_frame, 1);
}

TEST_F(ExpressStoreTest, ACursorFromBeforeARestartHidesNothing) {
  SendSymbols(1, Report(1).Sign(PlantSigner()));
  EXPECT_EQ(Ask().size(), 1);
  now += 1s;
  Restart();
  SendSymbols(2, Report(2).Sign(PlantSigner()));
  EXPECT_EQ(Ask(), std::vector{Report(2).entries});
}

TEST_F(ExpressStoreTest, OldReportsGo) {
  SendSymbols(1, Report(1).Sign(PlantSigner()));
  now += 2 * ExpressStore::kLife;
  SendSymbols(2, Report(2).Sign(PlantSigner()));
  EXPECT_EQ(Ask(), std::vector{Report(2).entries});
}

}  // namespace
}  // namespace pgdiode
