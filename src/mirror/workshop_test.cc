#include "mirror/workshop.h"

#include <gtest/gtest.h>

#include "link/channel/prospect.h"
#include "mirror/copy_fetcher.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

// Pass 2 builds on 100 bytes of pass 1, and pass 3 on 50 of pass 2.
RunSummary Pass(RunId run, uint64_t held) {
  const CopyBasis basis{true, run - 1, run == 1 ? 0 : 100 / (run - 1)};
  return {run, {.is_copy = true, .log_start = run * 1000, .basis = basis}, Intervals(Interval(0, held))};
}

// Each pass that is begun, with the position in it.
std::vector<std::pair<RunId, uint64_t>> Reaches(const std::vector<RunSummary>& passes) {
  std::vector<std::pair<RunId, uint64_t>> reaches;
  reaches.reserve(passes.size());
  for (const RunSummary& pass : passes) reaches.emplace_back(pass.run, ReachFrom(pass.held, 0));
  return reaches;
}

const std::vector<RunSummary> kRuns = {Pass(1, 120), Pass(2, 60), Pass(3, 10)};

TEST(WorkshopTest, ItFetchesFromThePassThatItStoppedIn) {
  EXPECT_EQ(Reaches(PassesToFetch(kRuns[2], kRuns, {})), Reaches({Pass(1, 0), Pass(2, 0), Pass(3, 0)}));
  EXPECT_EQ(Reaches(PassesToFetch(kRuns[2], {kRuns[1], kRuns[2]}, {Pass(1, 100), Pass(2, 30)})),
            Reaches({Pass(2, 30), Pass(3, 0)}));
  EXPECT_TRUE(PassesToFetch(kRuns[2], {kRuns[1], kRuns[2]}, {}).empty());
}

TEST(WorkshopTest, AnEarlierPassCannotEndWhatALaterOneHasWrittenTo) {
  EXPECT_EQ(Reaches(PassesToFetch(kRuns[0], kRuns, {Pass(1, 100), Pass(2, 30)})), Reaches({Pass(1, 0)}));
}

TEST(WorkshopTest, EachPassIsReadAsFarAsTheNextBuildsOnIt) {
  const CopyFetcher fetcher({Pass(1, 90), Pass(2, 0), Pass(3, 0)}, PlantVerifier());
  EXPECT_EQ(Reaches(fetcher.PassesAfter(9)), Reaches({Pass(1, 99)}));
  EXPECT_EQ(Reaches(fetcher.PassesAfter(10)), Reaches({Pass(1, 100), Pass(2, 0)}));
  EXPECT_EQ(Reaches(fetcher.PassesAfter(65)), Reaches({Pass(1, 100), Pass(2, 50), Pass(3, 5)}));
}

TEST(WorkshopTest, ACopyIsOnlyAsGoodAsThePassesThatItBuildsOn) {
  RunSummary last = kRuns[2];
  last.facts.copy_size = 10;
  const RunSummary log{9, {}, Intervals(Interval(0, 9000))};
  EXPECT_EQ(ProspectOf(last, {.runs = {kRuns[0], kRuns[1], last, log}}, nullptr), Prospect::kReady);
  Catalog catalog{.runs = {Pass(1, 99), kRuns[1], last, log}};
  EXPECT_EQ(ProspectOf(last, catalog, nullptr), Prospect::kArriving);
  catalog.evicted[1] = 100;
  EXPECT_EQ(ProspectOf(last, catalog, nullptr), Prospect::kHopeless);
}

}  // namespace
}  // namespace pgdiode
