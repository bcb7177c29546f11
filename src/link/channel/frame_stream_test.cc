#include "link/channel/frame_stream.h"

#include <gtest/gtest.h>

#include "link/channel/client.h"
#include "link/channel/server.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using Mode = FetchRequest::Mode;

// Both streams lead to one server. A stream that is not stepped is like one whose receiver is frozen.
class FrameStreamTest : public testing::Test {
 protected:
  FrameStreamTest() {
    server = ChannelServer::Start(address, key, std::bind_front(&FrameStreamTest::Answer, this)).value();
    address.port = server->port();
  }

  Result<> Answer(const Request& request, Channel& channel, Spool::Cursor& /*cursor*/,
                  const std::stop_token& stop) {
    FetchRequest fetch = std::get<FetchRequest>(request);
    if (old_release) fetch.mode = Mode::kPlain;
    const auto read = [&](const FetchRequest& wanted) -> Result<std::vector<Frame>> {
      std::vector<Frame> frames = held.Get();
      std::erase_if(frames, [&](const Frame& frame) {
        return frame.header().end <= std::max(wanted.from, wanted.sent_to) ||
               frame.header().start >= wanted.until;
      });
      return frames;
    };
    const auto reach = [&](RunId, uint64_t) { return held.Get().back().header().end; };
    return ServeFetch(fetch, channel, {read, reach, stored, at_end}, stop);
  }

  void Add(size_t frames, uint32_t symbols = 2) {
    held.With([&](auto& all) { std::ranges::move(run.Several(frames, symbols), std::back_inserter(all)); });
    stored.Notify();
  }
  // Returns how many frames came.
  size_t Step(FrameStream& stream, bool usable = true) {
    size_t count = 0;
    stream.Step([&] { return FetchRequest{.run = 1, .from = tip, .wait = 100ms}; },
                [&](const FetchRequest&, const Result<std::vector<Frame>>& frames) {
                  count = frames.value().size();
                  if (count > 0 && usable) tip = std::max(tip, frames->back().header().end);
                  return true;
                });
    return count;
  }
  size_t CatchUp(FrameStream& stream) {
    size_t count = 0;
    for (int steps = 0; tip < run.position && steps < 1000; ++steps) count += Step(stream);
    return count;
  }

  const KeyRing key = TestKey(4);
  Endpoint address{"127.0.0.1", 0};
  TestRun run;
  Guarded<std::vector<Frame>> held;
  Signal stored;
  std::function<bool(RunId, uint64_t)> at_end = [](RunId, uint64_t) { return false; };
  std::atomic<bool> old_release = false;
  std::unique_ptr<ChannelServer> server;
  Lead lead;
  uint64_t tip = 0;
};

TEST_F(FrameStreamTest, OnlyTheLeaderSendsFramesUntilItFallsSilent) {
  FrameStream first(address, key, lead, 0, {});
  FrameStream second(address, key, lead, 1, {});
  EXPECT_EQ(Step(first), 0);
  for (int round = 0; round < 3; ++round) {
    Add(5);
    EXPECT_EQ(Step(second), 0);
    EXPECT_EQ(CatchUp(first), 5);
  }
  Add(5);
  EXPECT_EQ(CatchUp(second), 5);
  EXPECT_TRUE(lead.Leads(1, 1));
}

TEST_F(FrameStreamTest, ALeaderWhoseFramesAreOfNoUseGivesWay) {
  FrameStream first(address, key, lead, 0, {});
  Add(1);
  EXPECT_EQ(Step(first, false), 1);
  while (!first.idle()) Step(first);
  EXPECT_EQ(Step(first), 0);
  EXPECT_FALSE(lead.Leads(0, 1));
}

TEST_F(FrameStreamTest, ABacklogComesInParts) {
  FrameStream stream(address, key, lead, 0, {});
  Add(40, (32 << 10) / kMinSymbolSize);
  const size_t first_part = Step(stream);
  EXPECT_LT(first_part, 10);
  EXPECT_EQ(first_part + CatchUp(stream), 40);
}

TEST_F(FrameStreamTest, AnOnwardLeaseLeavesOutWhatIsOnItsWay) {
  Add(3);
  const auto channel = Channel::Connect(address, key, {}).value();
  const auto ask = [&](Mode mode) {
    EXPECT_TRUE(channel->Send(EncodeRequest(FetchRequest{.run = 1, .mode = mode})));
    return ReplyPart::Parse(channel->Receive().value()).value().second.size();
  };
  EXPECT_EQ(ask(Mode::kLease), 3);
  EXPECT_EQ(ask(Mode::kOnward), 0);
  Add(2);
  EXPECT_EQ(ask(Mode::kOnward), 2);
  EXPECT_EQ(ask(Mode::kLease), 5);
}

TEST_F(FrameStreamTest, AWaitLingersOnlyWhileNothingLiesAheadAndThenServesNothing) {
  std::atomic<int> looks = 0;
  // The second look finds that it has ended, the third stores a frame, and the fourth finds that.
  at_end = [&](RunId, uint64_t) {
    const int look = ++looks;
    if (look == 1) stored.Notify();
    if (look == 3) Add(1);
    return look != 2 && look != 4;
  };
  const auto channel = Channel::Connect(address, key, {}).value();
  const auto ask = [&](uint64_t from, Duration linger) {
    EXPECT_TRUE(channel->Send(
        EncodeRequest(FetchRequest{.run = 1, .from = from, .mode = Mode::kLease, .linger = linger})));
    return ReplyPart::Parse(channel->Receive().value()).value();
  };
  EXPECT_TRUE(ask(0, 1s).second.empty());
  ASSERT_EQ(looks, 2);
  EXPECT_TRUE(ask(0, 1s).second.empty());
  const std::vector<Frame> frames = ask(0, 1s).second;
  ASSERT_EQ(frames.size(), 1);
  EXPECT_GE(ask(frames[0].header().end, 50ms).first.timing->waited, 50ms);
}

TEST_F(FrameStreamTest, EitherEndMayBeOfRelease051) {
  Add(3);
  EXPECT_EQ(ReceiverClient(address, key, {}).Fetch({.run = 1}).value().size(), 3);
  old_release = true;
  FrameStream first(address, key, lead, 0, {});
  FrameStream second(address, key, lead, 1, {});
  EXPECT_EQ(Step(first), 3);
  Add(2);
  EXPECT_EQ(Step(second), 2);
}

}  // namespace
}  // namespace pgdiode
