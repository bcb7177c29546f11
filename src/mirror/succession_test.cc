#include "mirror/succession.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(SuccessionTest, ADatabaseInServiceIsNeverTakenForAStagedOneWhileTheOldOneLingers) {
  const Health live{State::kLive};
  for (const MirrorNotes& notes : {MirrorNotes{}, {.reseeding = true}, {.replaceable = true}})
    EXPECT_EQ(NextInSuccession(notes, 2, true, live, std::nullopt, true), Succession::kRemoveReplaced);
  EXPECT_EQ(NextInSuccession({}, 2, false, live, std::nullopt, true), Succession::kCancelStaged);
}

}  // namespace
}  // namespace pgdiode
