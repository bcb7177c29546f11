#include "link/wire/frame.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(FrameTest, KeepsItsHeaderNotesAndContentThroughPadding) {
  const FrameNotes notes{"history", "inventory", 1 << 24, 8192, 5, 6};
  const Bytes content = Noise(3000, 1);
  const LogPoint point{4, 3100, {{1}, {2}}};
  const Frame sent = TestRun{.run = 8, .position = 100, .mark = 77}.Next(content, notes, point);

  const Frame frame = Frame::Parse(sent.Padded()).value();
  EXPECT_TRUE(frame.SignedBy(PlantVerifier()));
  const FrameHeader& header = frame.header();
  EXPECT_EQ(header.place, (SymbolRange{{8, 0}, 0, 6, kMinSymbolSize}));
  EXPECT_EQ(header.point(), point);
  EXPECT_EQ(std::tie(header.system_id, header.start, header.mark, header.time),
            std::tuple(kSystem, 100, 77, kNoon));
  EXPECT_EQ(frame.Open()->notes, notes);
  EXPECT_EQ(frame.Open()->content, content);
}

TEST(FrameTest, TheChecksumFindsDamageAndTheSignatureFindsForgery) {
  const Bytes sound = Copy(TestRun().Next(1).bytes());
  for (size_t at = 0; at < sound.size(); ++at) {
    EXPECT_FALSE(Frame::Parse(ByteView(sound).first(at))) << at;
    Bytes changed = sound;
    changed[at] ^= 1;
    EXPECT_FALSE(Frame::Parse(changed)) << at;
    FixChecksum(changed);
    const auto frame = Frame::Parse(changed);
    EXPECT_EQ(frame && frame->SignedBy(PlantVerifier()), changed == sound) << at;
  }
}

TEST(FrameTest, AnotherKeyOrHistorianIsRefused) {
  EXPECT_FALSE(TestRun{.signer = Impostor()}.Next(1).SignedBy(PlantVerifier()));
  EXPECT_FALSE(TestRun().Next(1).SignedBy({"h2", PlantSigner().public_key()}));
}

TEST(FrameTest, ALaterVersionIsRefused) {
  Bytes bytes = Copy(TestRun().Next(1).bytes());
  ++bytes[0];
  FixChecksum(bytes);
  EXPECT_FALSE(Frame::Parse(bytes));
}

TEST(FrameTest, ContentMustFillItsPositions) {
  const FrameBody body({}, Bytes(100));
  const Frame frame = Frame::Sign({.place = {{1, 0}, 0, 1, kMinSymbolSize}, .end = 99}, body, PlantSigner());
  EXPECT_TRUE(frame.Open().error().message.starts_with("the packed WAL at 0/0 is malformed"));
}

TEST(FrameTest, NotesThatExpandWithoutLimitAreRefused) {
  const Frame frame = TestRun().Next(1, {std::string(2 << 20, 'x')});
  EXPECT_EQ(frame.Open().error().message, "a frame's notes have an impossible size");
}

RC_GTEST_PROP(LogDigestTest, DoesNotDependOnCuts, (const std::vector<uint8_t>& cuts)) {
  constexpr size_t kSegment = 64;
  const Bytes wal = Noise(256 * cuts.size(), 1);
  const auto hash = [&](size_t from, size_t to) {
    Sha256 sha;
    sha.Add(ByteView(wal).subspan(from, to - from));
    LogDigest::Hash half{};
    std::copy_n(sha.value().begin(), half.size(), half.begin());
    return half;
  };
  const LogDigest::Hash before{9};
  LogHasher hasher({.segment_bytes = kSegment}, 0, before);
  for (const size_t cut : cuts) {
    hasher.Add(ByteView(wal).subspan(hasher.position(), cut));
    const size_t end = hasher.position();
    const size_t start = end == 0 ? 0 : (end - 1) / kSegment * kSegment;
    RC_ASSERT(hasher.digest().current == hash(start, end));
    RC_ASSERT(hasher.digest().previous == (start == 0 ? before : hash(start - kSegment, start)));
  }
}

}  // namespace
}  // namespace pgdiode
