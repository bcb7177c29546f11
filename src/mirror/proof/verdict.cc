#include "mirror/proof/verdict.h"

namespace pgdiode {
namespace {

// Those who hold the same bytes of a page.
class Side {
 public:
  std::optional<Lsn> plant;  // The LSN of its page, if it is among them. Set this first.

  void Add(const Lineage& mirror, const PageReading& page) {
    // Replay overwrites what was copied, unless all that it does is to make the page all-visible. That
    // moves no LSN on the plant, so only there does the LSN tell.
    const auto predates = [&](Lsn built_at) {
      return plant ? *plant <= built_at : page.all_visible || page.lsn <= built_at;
    };
    const auto same_source = [&](const Holder& other) {
      const bool later_replayed = mirror.built_at > other.lineage.built_at ? page.replayed : other.replayed;
      return mirror.IsKinOf(other.lineage) && !later_replayed &&
             predates(std::max(mirror.built_at, other.lineage.built_at));
    };
    if (std::ranges::none_of(mirrors_, same_source))
      mirrors_.push_back({mirror, predates(mirror.built_at), page.replayed});
  }

  // How many faults it takes to make this side wrong and the other right. One on the plant's disk explains
  // the plant, and with it each mirror that copied the page from there after all of the others had it.
  size_t VotesAgainst(const Side& others) const {
    const size_t later = std::ranges::count_if(mirrors_, [&](const Holder& mirror) {
      return !others.plant &&
             std::ranges::all_of(others.mirrors_, std::bind_front(&Holder::MayFollow, mirror));
    });
    return mirrors_.size() - later + (plant || later > 0);
  }

 private:
  struct Holder {
    Lineage lineage;
    bool copied = false;    // It may have the page from a copy, and not from the WAL.
    bool replayed = false;  // As in PageReading.

    bool MayFollow(const Holder& other) const {
      return copied && lineage.copy != other.lineage.copy &&
             (!other.copied || other.lineage.inherited || other.lineage.built_at < lineage.built_at);
    }
  };

  std::vector<Holder> mirrors_;  // One for each that cannot have copied the page from another.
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
        if (plant) side.plant = page.grouped ? 0 : page.lsn;  // At worst it is older than any copy.
        if (!plant) side.Add(witness.lineage, page);
      }
    }
  };
  if (witnesses.plant) hear(*witnesses.plant, true);
  std::set<std::string> heard;
  for (const auto& [index, sibling] : witnesses.siblings) {
    if (sibling.mirror.empty() || heard.insert(sibling.mirror).second) hear(sibling, false);
  }
  return pages;
}

}  // namespace

Verdict Weigh(const Evidence& ours, const Witnesses& witnesses, const Standing& standing) {
  Verdict verdict;
  Intervals in_group;
  for (auto& [index, sides] : TakeSides(ours, witnesses)) {
    const PageReading& page = *ours.reading.pages[index];
    Side with_us = sides[page.digest];
    with_us.Add(ours.lineage, page);
    sides.erase(page.digest);
    bool outvoted = false;
    bool tied = false;
    bool plant_differs = false;
    for (const auto& [digest, side] : sides) {
      outvoted |= side.VotesAgainst(with_us) > with_us.VotesAgainst(side);
      tied |= side.VotesAgainst(with_us) == with_us.VotesAgainst(side);
      plant_differs |= side.plant.has_value();
    }
    const Interval here(index, index + 1);
    if (outvoted || (plant_differs && standing.alone)) {
      (page.lsn > standing.yielded_at ? verdict.ours_wrong : verdict.in_doubt).add(here);
    } else if (tied) {
      verdict.in_doubt.add(here);
    } else if (plant_differs) {
      (witnesses.plant->reading.pages[index]->grouped ? in_group : verdict.plant_wrong).add(here);
    }
  }
  // One wrong page of ours would explain a group's digest.
  if (verdict.ours_wrong.empty() && verdict.in_doubt.empty()) verdict.plant_wrong += in_group;
  return verdict;
}

}  // namespace pgdiode
