#include "link/channel/messages.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(MessagesTest, RequestsParseWholeAndNotCutShort) {
  for (const Request& request : {Request(DescribeRequest{"north-1"}),
                                 Request(FetchRequest{1, 2, 3, 4ms, {{"north-1", {kNoon, 1, 2}, 3}}}),
                                 Request(FetchRequest{1, 2, 3, 4ms}), Request(UpkeepRequest{}),
                                 Request(DigestRequest{"base/5/16384", 128, true})}) {
    const Bytes bytes = EncodeRequest(request);
    EXPECT_EQ(EncodeRequest(ParseRequest(bytes).value()), bytes);
    for (size_t size = 1; size < bytes.size(); ++size)
      EXPECT_EQ(ParseRequest(ByteView(bytes).first(size)).error().message, "a request is malformed");
  }
}

TEST(MessagesTest, ASeedRequestOfAnOlderMirrorIsToldApart) {
  const Bytes bytes = EncodeRequest(SeedRequest{});
  EXPECT_TRUE(std::get<SeedRequest>(ParseRequest(bytes).value()).takes_unflagged_pages);
  EXPECT_FALSE(std::get<SeedRequest>(ParseRequest(ByteView(bytes).first(2)).value()).takes_unflagged_pages);
}

TEST(MessagesTest, ALaterVersionIsRefusedWithTheCure) {
  EXPECT_EQ(ParseRequest(Bytes{4, 4}).error().Text(),
            "a request has version 4, and this node speaks version 3. Hint: run the same release on all "
            "corporate-side nodes");
}

TEST(MessagesTest, AMirrorsNameIsBounded) {
  EXPECT_FALSE(ParseRequest(EncodeRequest(DescribeRequest{std::string(257, 'x')})));
  EXPECT_FALSE(ParseRequest(EncodeRequest(FetchRequest{.statement = {{std::string(257, 'x')}}})));
}

TEST(MessagesTest, APeersMirrorsFollowARequestThatIsWholeWithoutThem) {
  const Bytes plain = EncodeRequest(DescribeRequest{});
  Bytes bytes = EncodeRequest(DescribeRequest{.mirrors = {{"north-1", 7, 2s}, {"north-2", 8}}});
  EXPECT_TRUE(std::equal(plain.begin(), plain.end(), bytes.begin()));
  EXPECT_EQ(std::get<DescribeRequest>(ParseRequest(bytes).value()).mirrors.at(0).silence, 2s);
  EXPECT_EQ(EncodeRequest(ParseRequest(bytes).value()), bytes);
  bytes.pop_back();
  EXPECT_FALSE(ParseRequest(bytes));
  EXPECT_FALSE(ParseRequest(EncodeRequest(DescribeRequest{.mirrors = {{std::string(257, 'x')}}})));
}

// A receiver of 0.4.0 ignores what follows a fetch.
TEST(MessagesTest, AForwardedFetchIsMarkedAfterItsEnd) {
  const Bytes plain = EncodeRequest(FetchRequest{1, 2});
  const Bytes marked = EncodeRequest(FetchRequest{.run = 1, .from = 2, .forwarded = true});
  EXPECT_TRUE(std::equal(plain.begin(), plain.end(), marked.begin()));
  EXPECT_FALSE(std::get<FetchRequest>(ParseRequest(plain).value()).forwarded);
  EXPECT_TRUE(std::get<FetchRequest>(ParseRequest(marked).value()).forwarded);
}

TEST(MessagesTest, AnImportOffersWalOrACopyButNotBoth) {
  const Intervals held(Interval(10, 20));
  const Bytes bytes = EncodeRequest(ImportRequest{7, {{.run = 1, .held = held}}});
  EXPECT_EQ(std::get<ImportRequest>(ParseRequest(bytes).value()).runs.at(0).held, held);
  EXPECT_FALSE(ParseRequest(EncodeRequest(ImportRequest{})));
  EXPECT_FALSE(ParseRequest(EncodeRequest(ImportRequest{7, {{.run = 1}}})));
  EXPECT_FALSE(ParseRequest(EncodeRequest(ImportRequest{7, {{1, {.is_copy = true}, held}, {2, {}, held}}})));
}

TEST(MessagesTest, OneDamagedFrameSpoilsTheBatch) {
  Bytes bytes = EncodeFrames(TestRun().Several(2, 1));
  EXPECT_EQ(ParseFrames(bytes)->size(), 2);
  bytes.back() ^= 1;
  EXPECT_EQ(ParseFrames(bytes).error().message, "a frame is damaged");
}

TEST(MessagesTest, ACatalogWithManyHolesKeepsBothEndsAndClaimsNothingMore) {
  RunSummary run{1};
  for (uint64_t at = 0; at < 10'000; at += 2) run.held.add(Interval(at, at + 1));
  const Intervals told = Catalog::Parse(Catalog{.runs = {run}}.Encode())->Find(1)->held;
  EXPECT_EQ(told.iterative_size(), 256);
  EXPECT_TRUE((told - run.held).empty() && Holds(told, 0) && Holds(told, 9998));
}

TEST(MessagesTest, ABeaconKeepsItsAgeWhenPassedOn) {
  BeaconTracker tracker(PlantVerifier(), 5s);
  Catalog::Parse(Catalog{.beacons = {{TestBeacon(1, 1).Sign(PlantSigner()), 1h, 3s}}}.Encode())
      ->OfferBeacons(tracker, kStart + 1h, kNoon + 1h);
  EXPECT_EQ(tracker.latest()->at, kStart);
  EXPECT_EQ(tracker.latest()->skew, 0s);
  EXPECT_EQ(tracker.latest()->delay, 3s);
}

}  // namespace
}  // namespace pgdiode
