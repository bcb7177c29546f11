#include "mirror/proof/verdict.h"

#include <gtest/gtest.h>

#include "mirror/proof/disputes.h"

namespace pgdiode {
namespace {

constexpr Lineage kBuilt{.copy = 7, .built_at = 1500};
constexpr Lineage kHeir{.copy = 7, .built_at = 2500, .inherited = true};

Evidence Holding(uint8_t content, const Lineage& lineage = kBuilt, Lsn lsn = 2000) {
  return {.lineage = lineage,
          .history = {{1, 9000}},
          .reading = {.complete_to = 8000, .pages = {PageReading{lsn, {content}, false, true}}}};
}

std::string Outcome(const Witnesses& witnesses, const Standing& standing = {},
                    const Evidence& ours = Holding(1)) {
  const Verdict verdict = Weigh(ours, witnesses, standing);
  return std::string(verdict.ours_wrong.empty() ? "" : "ours") + (verdict.in_doubt.empty() ? "" : "doubt") +
         (verdict.plant_wrong.empty() ? "" : "plant");
}

TEST(VerdictTest, AMirrorYieldsOnlyToTwoThatAgree) {
  EXPECT_EQ(Outcome({.siblings = {{0, Holding(2)}, {1, Holding(2)}}}), "ours");
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(2)}}}), "ours");
  EXPECT_EQ(Outcome({.siblings = {{0, Holding(2)}}}), "doubt");
  EXPECT_EQ(Outcome({.siblings = {{0, Holding(2)}, {1, Holding(3)}}}), "doubt");
  EXPECT_EQ(Outcome({Holding(2)}), "doubt") << "its siblings are down";
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(2)}, {1, Holding(1)}}}), "doubt");
  EXPECT_EQ(Outcome({.siblings = {{0, Holding(2)}, {1, Holding(1)}}}), "");
  EXPECT_EQ(Outcome({Holding(1), {{0, Holding(2)}}}), "");
}

TEST(VerdictTest, MirrorsThatAgreeAgainstThePlantReportIt) {
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(1)}}}), "plant");
}

TEST(VerdictTest, APageInDoubtExplainsTheDigestOfItsGroup) {
  const auto two_pages = [](uint8_t first, uint8_t second, bool grouped = false) {
    Evidence evidence = Holding(first);
    evidence.reading.pages.push_back(Holding(second).reading.pages[0]);
    for (auto& page : evidence.reading.pages) page->grouped = grouped;
    return Evidence::Parse(evidence.Encode()).value();
  };
  EXPECT_EQ(Outcome({two_pages(9, 9, true), {{0, two_pages(2, 1)}}}, {}, two_pages(1, 1)), "doubt");
  EXPECT_EQ(Outcome({two_pages(9, 9, true), {{0, two_pages(1, 1)}}}, {}, two_pages(1, 1)), "plant");
}

TEST(VerdictTest, APatchThatIsSilentOnAPageDoesNotClearIt) {
  Disputes disputes;
  const Piece piece{"base/5/100"};
  disputes.Hear(piece, Holding(1), {Holding(2)}, {}, {});
  Evidence silent = Holding(2);
  silent.reading.pages[0].reset();
  EXPECT_FALSE(disputes.Hear(piece, Holding(1), {silent}, {}, {}).in_doubt.empty());
  EXPECT_TRUE(disputes.Hear(piece, Holding(1), {Holding(1)}, {}, {}).in_doubt.empty());
}

TEST(VerdictTest, AMirrorWithNoSiblingsYieldsToThePlant) {
  EXPECT_EQ(Outcome({Holding(2)}, {.alone = true}), "ours");
  EXPECT_EQ(Outcome({Holding(1)}, {.alone = true}), "");
}

TEST(VerdictTest, NoPageCostsTwoDatabases) {
  EXPECT_EQ(Outcome({Holding(2)}, {.alone = true, .yielded_at = 2000}), "doubt");
  EXPECT_EQ(Outcome({Holding(2)}, {.alone = true, .yielded_at = 1999}), "ours");
}

TEST(VerdictTest, AnInheritedPageIsNoSecondWitness) {
  EXPECT_EQ(Outcome({.siblings = {{0, Holding(2)}, {1, Holding(2, kHeir)}}}), "doubt");
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(1, kHeir)}}}), "doubt");

  Witnesses later{.siblings = {{0, Holding(2, kBuilt, 3000)}, {1, Holding(2, kHeir, 3000)}}};
  EXPECT_EQ(Outcome(later, {}, Holding(1, kBuilt, 3000)), "ours") << "each replayed it for itself";
  later.siblings[1].reading.pages[0]->all_visible = true;
  EXPECT_EQ(Outcome(later, {}, Holding(1, kBuilt, 3000)), "doubt");
  later.siblings[1].reading.pages[0]->replayed = true;
  later.siblings[1] = Evidence::Parse(later.siblings[1].Encode()).value();
  EXPECT_EQ(Outcome(later, {}, Holding(1, kBuilt, 3000)), "ours") << "the heir's copy lacked it";
}

TEST(VerdictTest, ThePlantsDiskVotesOnceHoweverManyHaveCopiedItSince) {
  constexpr Lineage kReseeded{.copy = 8, .built_at = 2500};
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(2, kReseeded)}}}), "doubt");
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(2, kReseeded)}, {1, Holding(2, kReseeded)}}}), "doubt");
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(1)}}}, {}, Holding(2, kReseeded)), "doubt");
  EXPECT_EQ(Outcome({Holding(2), {{0, Holding(1)}, {1, Holding(1)}}}, {}, Holding(2, kReseeded)), "ours");
}

TEST(VerdictTest, ACopyDoesNotExplainADifferenceFromOneThatIsAsLate) {
  constexpr Lineage kFirst{.copy = 7, .built_at = 2200};
  constexpr Lineage kSecond{.copy = 8, .built_at = 2500};
  const Witnesses both{.siblings = {{0, Holding(2, kFirst)}, {1, Holding(2, kFirst)}}};
  EXPECT_EQ(Outcome(both, {}, Holding(1, kFirst)), "ours");
  EXPECT_EQ(Outcome(both, {}, Holding(1, kSecond)), "ours");
  EXPECT_EQ(Outcome({Holding(1), {{0, Holding(2, kFirst)}}}, {}, Holding(2, kFirst)), "plant");
}

TEST(VerdictTest, ThePlantsLsnTellsWhetherAVacuumedPageCameFromACopy) {
  Evidence younger = Holding(2, {.copy = 8, .built_at = 1800});
  younger.reading.pages[0]->all_visible = true;
  EXPECT_EQ(Outcome({.siblings = {{0, younger}, {1, younger}}}), "doubt");
  EXPECT_EQ(Outcome({Holding(2), {{0, younger}}}), "ours");
}

TEST(VerdictTest, ASiblingVotesOnceHoweverOftenItIsListed) {
  Evidence named = Holding(2);
  named.mirror = "north-2";
  const Evidence heard = Evidence::Parse(named.Encode()).value();
  EXPECT_EQ(Outcome({.siblings = {{0, heard}, {1, heard}}}), "doubt");
}

TEST(VerdictTest, WitnessesOfAnotherHistoryHaveNoVote) {
  Evidence forked = Holding(2);
  forked.history = {{1, 1900}, {2, 9000}};
  EXPECT_EQ(Outcome({forked, {{0, forked}, {1, forked}}}), "");
}

TEST(WitnessTest, TwoBranchesAreOneHistoryAsFarAsBothFollowedARun) {
  const Branch one{.legs = {{1, 0}, {2, 500}, {3, 2000}}, .tip = {{1, 900}}};
  EXPECT_EQ(EndsOfRuns(one), (RunEnds{{1, 500}, {2, 900}}));
  EXPECT_EQ(SharedTo(EndsOfRuns(one), {{1, 700}, {4, 990}}), 500);
  EXPECT_EQ(SharedTo(EndsOfRuns(one), {{2, 800}}), 800);
  EXPECT_EQ(SharedTo(EndsOfRuns(one), {{3, 3000}}), 0);
}

TEST(WitnessTest, EvidenceThatIsCutShortIsRefused) {
  const Bytes bytes = Holding(5, kHeir).Encode();
  EXPECT_EQ(Evidence::Parse(bytes).value().lineage, kHeir);
  EXPECT_EQ(Compare(Holding(5), *Evidence::Parse(bytes)).same.size(), 1);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(Evidence::Parse(ByteView(bytes).first(size)));
}

TEST(DisputesTest, ThePlantsWordStandsForAsLongAsASiblingDiffers) {
  const Piece piece{"base/5/16384"};
  Disputes disputes;
  disputes.Hear(piece, Holding(1), {Holding(1), {{0, Holding(2)}}}, {}, {});
  EXPECT_TRUE(disputes.Hear(piece, Holding(1), {.siblings = {{0, Holding(2)}}}, {}, {}).empty());
  disputes.Hear(piece, Holding(1), {.siblings = {{0, Holding(1)}}}, {}, {});
  EXPECT_FALSE(disputes.Has(piece));
}

Evidence Changed(Lsn lsn, Lsn images_from) {
  Evidence evidence = Holding(5, kBuilt, lsn);
  evidence.reading.images_from = images_from;
  return evidence;
}

TEST(DisputesTest, OnlyAnImageMendsAPageInDoubt) {
  const Piece piece{"base/5/16384"};
  const auto stays = [&](Lsn doubted_lsn, const Evidence& now) {
    Disputes disputes;
    disputes.Hear(piece, Holding(1, kBuilt, doubted_lsn), {Holding(2, kBuilt, doubted_lsn)}, {}, {});
    EXPECT_TRUE(disputes.Has(piece));
    return !disputes.Hear(piece, now, {}, {}, {}).in_doubt.empty();
  };
  EXPECT_FALSE(stays(2000, Changed(8500, 0)));
  EXPECT_TRUE(stays(2000, Changed(8500, 8500))) << "full_page_writes is off";
  EXPECT_TRUE(stays(8200, Changed(8500, 0))) << "no checkpoint lies between the two";
  Evidence later = Changed(8500, 0);
  later.reading.complete_to = 8300;
  EXPECT_FALSE(stays(8200, later));
  later.reading.pages[0]->all_visible = true;
  EXPECT_TRUE(stays(8200, later)) << "only the vacuum may have come after the checkpoint";
}

TEST(DisputesTest, APageThatReplayHasBuiltUponIsInDoubtUntilItIsComparedAgain) {
  const Piece piece{"base/5/16384"};
  Disputes disputes;
  disputes.Hear(piece, Holding(1), {.siblings = {{0, Holding(2)}}}, {}, {});
  const Evidence ours = Changed(8500, 8500);
  disputes.Hear(piece, ours, {}, {}, {});
  disputes = Disputes::Parse(disputes.Encode());
  const Verdict verdict = disputes.Hear(piece, ours, {.siblings = {{0, Holding(6, kBuilt, 8600)}}}, {}, {});
  EXPECT_FALSE(verdict.in_doubt.empty());
  EXPECT_TRUE(verdict.ours_wrong.empty());
  for (const Witnesses& clears :
       {Witnesses{ours}, {.siblings = {{0, ours}}}, {.siblings = {{0, {.retracted = true}}}}})
    EXPECT_TRUE(Disputes(disputes).Hear(piece, ours, clears, {}, {}).empty());
}

TEST(DisputesTest, APageWhoseWitnessesAreForgottenNeedsThePlantOrAnImage) {
  const Piece piece{"base/5/16384", 128};
  const WithheldPages listed{{piece.path, Intervals(Interval(128, 129))}};
  Disputes disputes;
  disputes.Adopt(piece.path, listed.at(piece.path));
  for (const Witnesses& too_few : {Witnesses{}, {.siblings = {{0, Holding(1)}}}, {}}) {
    disputes = Disputes::Parse(disputes.Encode());
    disputes.Hear(piece, Holding(1), too_few, {}, {});
    EXPECT_EQ(disputes.Doubted(), listed);
  }
  EXPECT_TRUE(Disputes(disputes).Hear(piece, Holding(1), {Holding(1)}, {}, {}).empty());
  EXPECT_TRUE(Disputes(disputes).Hear(piece, Changed(8500, 0), {}, {}, {}).empty());
  EXPECT_FALSE(disputes.Hear(piece, Holding(1), {Holding(2), {{0, Holding(2)}}}, {}, {}).ours_wrong.empty());
}

TEST(DisputesTest, ACopyInheritsWhatWasSaidOfItsOriginalAndOutlivesIt) {
  const Piece original{"base/5/16384", 128};
  const Piece copy{"base/6/16384", 128};
  const Intervals page(Interval(128, 129));
  Disputes disputes;
  disputes.Hear(original, Holding(1), {.siblings = {{0, Holding(2)}}}, {}, {});
  disputes.Inherit("base/6/16385", page);
  disputes.Inherit("base/7/16384", Intervals(Interval(0, 1)));
  disputes.Inherit(copy.path, page);
  disputes.Hear(original, {}, {}, {}, {});  // Its file is gone.
  disputes.Hear(copy, Holding(1), {}, {}, {});
  EXPECT_EQ(disputes.Doubted(), (WithheldPages{{copy.path, page}}));
  EXPECT_TRUE(disputes.Hear(copy, Holding(1), {.siblings = {{0, Holding(1)}}}, {}, {}).empty());
}

TEST(DisputesTest, WhatASiblingSaidStandsUntilItIsRetracted) {
  const Piece piece{"base/5/16384", 128};
  const Instant now = Instant() + 1h;
  Disputes disputes;
  disputes.Open(piece);
  EXPECT_TRUE(disputes.Due(now).value().hearsay);
  disputes.Hear(piece, Holding(1), {.siblings = {{0, Holding(2)}}}, {}, now);
  EXPECT_FALSE(disputes.Due(now));
  EXPECT_FALSE(disputes.Due(now + 1min).value().hearsay);
  disputes = Disputes::Parse(disputes.Encode());
  EXPECT_EQ(disputes.Doubted(), (WithheldPages{{piece.path, Intervals(Interval(128, 129))}}));
  disputes.Hear(piece, Holding(1), {}, {}, now);
  Evidence vacuumed = Holding(1, kBuilt, 8200);
  vacuumed.reading.pages[0]->all_visible = true;
  disputes.Hear(piece, vacuumed, {}, {}, now);
  disputes.Hear(piece, vacuumed, {.siblings = {{0, Holding(3, kBuilt, 8500)}}}, {}, now);
  EXPECT_EQ(disputes.InDoubt(), "page 128 of base/5/16384");
  disputes.Hear(piece, Holding(1), {.siblings = {{0, {.retracted = true}}}}, {}, now);
  EXPECT_FALSE(disputes.Has(piece));
}

}  // namespace
}  // namespace pgdiode
