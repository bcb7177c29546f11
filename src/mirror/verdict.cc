#include "mirror/verdict.h"

namespace pgdiode {
namespace {

// Those who hold the same bytes of a page.
struct Side {
  std::vector<Lineage> mirrors;  // One for each that cannot have copied the page from another.
  bool plant = false;

  size_t votes() const { return mirrors.size() + plant; }

  void Add(const Lineage& mirror, const PageReading& page) {
    // Replay overwrites what was inherited, unless all that it does is to make the page all-visible.
    const auto same_source = [&](const Lineage& other) {
      return mirror.IsKinOf(other) &&
             (page.all_visible || page.lsn <= std::max(mirror.built_at, other.built_at));
    };
    if (std::ranges::none_of(mirrors, same_source)) mirrors.push_back(mirror);
  }
};

using Sides = std::map<PageDigest, Side>;

// By page, for each that a witness can speak of. We are on no side yet.
std::map<size_t, Sides> TakeSides(const Evidence& ours, const Witnesses& witnesses) {
  std::map<size_t, Sides> pages;
  const auto hear = [&](const Evidence& witness, bool plant) {
    const Comparison found = Compare(ours, witness);
    for (const Interval& range : found.same + found.different) {
      for (size_t index = range.lower(); index < range.upper(); ++index) {
        const PageReading& page = *witness.reading.pages[index];
        Side& side = pages[index][page.digest];
        side.plant |= plant;
        if (!plant) side.Add(witness.lineage, page);
      }
    }
  };
  if (witnesses.plant) hear(*witnesses.plant, true);
  for (const auto& [index, sibling] : witnesses.siblings) hear(sibling, false);
  return pages;
}

}  // namespace

Verdict Weigh(const Evidence& ours, const Witnesses& witnesses, const Standing& standing) {
  Verdict verdict;
  for (auto& [index, sides] : TakeSides(ours, witnesses)) {
    const PageReading& page = *ours.reading.pages[index];
    Side with_us = sides[page.digest];
    with_us.Add(ours.lineage, page);
    sides.erase(page.digest);
    size_t against = 0;
    bool plant_differs = false;
    for (const auto& [digest, side] : sides) {
      against = std::max(against, side.votes());
      plant_differs |= side.plant;
    }
    const Interval here(index, index + 1);
    if (against > with_us.votes() || (plant_differs && standing.alone)) {
      (page.lsn > standing.yielded_at ? verdict.ours_wrong : verdict.in_doubt).add(here);
    } else if (against == with_us.votes()) {
      verdict.in_doubt.add(here);
    } else if (plant_differs) {
      verdict.plant_wrong.add(here);
    }
  }
  return verdict;
}

}  // namespace pgdiode
