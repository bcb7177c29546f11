#include "link/channel/catalog_stream.h"

#include <gtest/gtest.h>

#include "link/channel/server.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

// Each catalog has its number in `borrowed_bytes`.
class CatalogStreamTest : public testing::Test {
 protected:
  Result<> Answer(const Request& request, Channel& channel, Spool::Cursor& /*cursor*/,
                  const std::stop_token& stop) {
    const auto describe = [&] {
      return made.With([](std::vector<Instant>& times) {
        times.push_back(Now());
        return Catalog{.borrowed_bytes = times.size()};
      });
    };
    const auto* watch = std::get_if<WatchRequest>(&request);
    if (!watch) return channel.Send(describe().Encode());
    ++watches;
    if (old_release) return Fail(kMalformedRequest);
    if (boasts) return channel.Send(WatchPart{.waited = 1h}.Encode());
    return ServeWatch(*watch, channel, describe, news, stop);
  }

  // Returns the catalog's number.
  uint64_t Next(bool pushed) {
    const auto [asked, catalog] = stream.Next([] { return DescribeRequest(); }, pushed);
    EXPECT_LE(asked, made.Get().at(catalog.value().borrowed_bytes - 1));
    last_asked = asked;
    return catalog->borrowed_bytes;
  }

  const KeyRing key = TestKey(4);
  Signal news;
  Guarded<std::vector<Instant>> made;
  std::atomic<int> watches = 0;
  std::atomic<bool> old_release = false;
  std::atomic<bool> boasts = false;
  Instant last_asked;
  std::unique_ptr<ChannelServer> server =
      ChannelServer::Start({"127.0.0.1", 0}, key, std::bind_front(&CatalogStreamTest::Answer, this)).value();
  CatalogStream stream{{"127.0.0.1", server->port()}, key, {}};
};

TEST_F(CatalogStreamTest, CatalogsComeInOrderWithOrWithoutNewsAndAreNeverDatedLate) {
  for (uint64_t number = 1; watches < 2; ++number) {
    if (number % 2 == 0) news.Notify();
    const Instant before = last_asked;
    ASSERT_EQ(Next(true), number);
    EXPECT_TRUE(stream.pushing());
    EXPECT_GT(last_asked, before);
  }
}

TEST_F(CatalogStreamTest, APlainQuestionGetsNoCatalogThatWasPushedBeforeIt) {
  Next(true);
  const Instant before = Now();
  const uint64_t number = Next(false);
  EXPECT_FALSE(stream.pushing());
  EXPECT_GE(made.Get().at(number - 1), before);
}

TEST_F(CatalogStreamTest, AReceiverOf051IsAskedToPushOnlyOnce) {
  old_release = true;
  for (uint64_t number = 1; number <= 3; ++number) {
    EXPECT_EQ(Next(true), number);
    EXPECT_FALSE(stream.pushing());
  }
  EXPECT_EQ(watches, 1);
}

TEST_F(CatalogStreamTest, NoCatalogIsDatedInTheFuture) {
  boasts = true;
  const Instant asked = stream.Next([] { return DescribeRequest(); }, true).asked;
  EXPECT_LE(asked, Now());
}

TEST_F(CatalogStreamTest, AReceiverThatHasGoneIsAFailure) {
  Next(true);
  server.reset();
  while (stream.Next([] { return DescribeRequest(); }, true).catalog) {
  }
  EXPECT_FALSE(stream.pushing());
}

}  // namespace
}  // namespace pgdiode
