#include "receiver/testimonies.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(TestimoniesTest, EachStatementReplacesTheLastAndWhatWasServedAfterIt) {
  const std::vector<Frame> frames = TestRun().Several(2, 1);
  const FrameHeader& last = frames.back().header();
  Testimonies testimonies;
  testimonies.Note({"north-1", {kNoon, kSystem, 0, 77}}, frames);
  const Shown served = testimonies.About("north-1").value().first_hand.value().served;
  EXPECT_EQ(std::pair(served.run, served.lsn), std::pair(last.place.segment.run, last.end));

  testimonies.Note({"north-1", {kNoon + 1s, kSystem, 5, 77}}, {});
  EXPECT_EQ(testimonies.About("north-1").value().first_hand.value().served.lsn, 5);

  testimonies.Note({"north-1", {kNoon + 2s, kSystem, 5, 77}}, {}, 78, 900);
  const Shown own = testimonies.About("north-1").value().first_hand.value().served;
  EXPECT_EQ(std::pair(own.run, own.lsn), std::pair(RunId{78}, Lsn{900}));
}

TEST(TestimoniesTest, AStatementOutOfOrderEndsTheReceiversWord) {
  Testimonies testimonies;
  testimonies.Note({"north-1", {kNoon, kSystem, 200, 1}}, {});
  testimonies.Note({"north-1", {kNoon - 1s, kSystem, 100, 1}}, {});
  EXPECT_EQ(testimonies.About("north-1").value().shown.lsn, 200);
  EXPECT_FALSE(testimonies.About("north-1").value().first_hand);
}

TEST(TestimoniesTest, AMirrorThatHasLostItsDatabaseHoldsNoWalBackButIsStillBoundByWhatItShowed) {
  Testimonies testimonies;
  testimonies.Note({"north-1", {kNoon, kSystem, 200, 1}}, {});
  testimonies.NoteNeed("north-1", true);
  EXPECT_TRUE(testimonies.Statements().empty());
  EXPECT_EQ(testimonies.About("north-1").value().shown.lsn, 200);
  testimonies.Note({"north-1", {kNoon + 1s, kSystem, 300, 1}}, {});
  testimonies.NoteNeed("north-1", false);
  EXPECT_EQ(testimonies.Statements().at(0).lsn, 300);
}

TEST(TestimoniesTest, TheNumberOfMirrorsIsBounded) {
  Testimonies testimonies;
  for (size_t i = 0; i <= Testimonies::kMaxMirrors; ++i) testimonies.Note({std::to_string(i), {kNoon}}, {});
  EXPECT_TRUE(testimonies.About(std::to_string(Testimonies::kMaxMirrors - 1)));
  EXPECT_FALSE(testimonies.About(std::to_string(Testimonies::kMaxMirrors)));
}

}  // namespace
}  // namespace pgdiode
