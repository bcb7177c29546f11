#include "mirror/pull.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

// Its sink has no room for frames.
class PullTest : public testing::Test, public FrameSink {
 protected:
  PullTest() { pull_.Take(From(100), std::vector{TestRun{}.Next(1)}); }

  static FetchRequest From(uint64_t position) { return {.run = 1, .from = position}; }
  std::optional<FetchRequest> Next(const Catalog& /*catalog*/, const LiveRuns& /*runs*/) override {
    return {};
  }
  Result<> Offer(const std::vector<Frame>& frames) override {
    return frames.empty() ? Result<>() : Fail("full");
  }

  Sources sources_{{"a"}, PlantVerifier(), {}};
  Troubles troubles_;
  Pull pull_{sources_, troubles_, "a", 0, *this};
};

TEST_F(PullTest, ItsTroubleEndsOnceTheFramesHaveComeFromAnotherReceiver) {
  pull_.Take(From(100), std::vector<Frame>());
  EXPECT_EQ(troubles_.Text(), "frames from a: full");
  pull_.Take(From(108), std::vector<Frame>());
  EXPECT_EQ(troubles_.Text(), "");
}

TEST_F(PullTest, ItEndsNoTroubleOfAnotherSinks) {
  Pull other(sources_, troubles_, "a", 0, *this);
  other.Take(From(108), std::vector<Frame>());
  other.ForgetFailure();
  EXPECT_EQ(troubles_.Text(), "frames from a: full");
  pull_.ForgetFailure();
  EXPECT_EQ(troubles_.Text(), "");
}

}  // namespace
}  // namespace pgdiode
