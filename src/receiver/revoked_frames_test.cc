// Frames that a receiver had stored when it learnt of their key's revocation.
#include <gmock/gmock.h>

#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

class RevokedFramesTest : public ::testing::Test, public ReceiverRig {
 protected:
  RevokedFramesTest() {
    frames = run.Segment(20, 2);
    run.signer = PlantSigner();
    std::ranges::copy(run.Segment(7, 2), std::back_inserter(frames));
    receiver = Receiver::Open(disk, settings, LinkKey(), verifier, now).value();
    Send(TestBeacon(1, 1, kNoon, frames.back().header().end));
  }

  Verifier Keys(std::optional<Extent> revoked_at) const {
    return {"h1", {{old_key.public_key(), revoked_at}, {PlantSigner().public_key()}}};
  }
  void RevokeFrom(size_t frame) { verifier.Replace(Keys(Extent{kSystem, Start(frame)})); }
  Lsn Start(size_t frame) const { return frames[frame].header().start; }
  size_t Fetched(size_t from) {
    Spool::Cursor cursor;
    return receiver->Fetch({1, Start(from)}, cursor).value().size();
  }
  Intervals NotOffered() {
    return Intervals(Interval(0, frames.back().header().end)) - receiver->Describe({}, now).Find(1)->held;
  }

  const Signer old_key{"h1", TestKey(4)};
  const Verifier verifier = Keys({});
  TestRun run{.signer = old_key};
  std::vector<Frame> frames;  // Twenty under the old key, and seven under the new.
};

TEST_F(RevokedFramesTest, OneRequestWithdrawsThemAllAndNoOthers) {
  Send(std::span(frames).first(9));
  Send(std::span(frames).subspan(15));
  RevokeFrom(3);
  EXPECT_EQ(Fetched(0), 3);
  EXPECT_EQ(NotOffered(), Intervals(Interval(Start(3), Start(20))));
  EXPECT_EQ(receiver->Describe({}, now).EvictedOf(1), Start(20));
  EXPECT_EQ(Fetched(3), 0);
  EXPECT_EQ(Fetched(20), 7);
}

TEST_F(RevokedFramesTest, TheyMakeNoGapWhileThePlantHasOnlyTheRevokedKey) {
  Send(std::span(frames).first(9));
  const Beacon beacon = TestBeacon(1, 2, kNoon, frames.back().header().end);
  Send({PacketType::kBeacon, {}, 0, beacon.Sign(old_key)});
  RevokeFrom(3);
  EXPECT_EQ(Fetched(3), 0);
  EXPECT_EQ(receiver->Describe({}, now).EvictedOf(1), 0);
  Send(TestBeacon(1, 3, kNoon, frames.back().header().end));
  EXPECT_EQ(receiver->Describe({}, now).EvictedOf(1), Start(9));
}

TEST_F(RevokedFramesTest, TheyAreOfferedAgainOnceTheRevocationMovesOn) {
  Send(frames);
  RevokeFrom(3);
  EXPECT_EQ(Fetched(3), 0);
  RevokeFrom(20);
  EXPECT_EQ(NotOffered(), Intervals());
  EXPECT_EQ(receiver->Describe({}, now).EvictedOf(1), 0);
  EXPECT_EQ(Fetched(0), frames.size());
}

}  // namespace
}  // namespace pgdiode
