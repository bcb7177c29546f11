#include "mirror/ancestry.h"

namespace pgdiode {
namespace {

// Legs that are read from the start of a WAL segment, as the digests are.
struct Trail {
  std::vector<Branch::Leg> legs;
  std::optional<LogHasher> hasher;
  Timeline timeline = 0;
  Lsn end = 0;

  // Reads on in `run`, if that is proven to continue it, until `goal` is reached or the run has no more.
  bool Follow(const WalLayout& layout, RunId run, Lsn goal, const FetchFrames& fetch) {
    bool joined = false;
    while (end < goal) {
      const Lsn before = end;
      for (const Frame& frame : fetch(run, end, goal)) {
        const FrameHeader& header = frame.header();
        const auto opened = frame.Open();
        if (!opened || header.start > end || header.end <= end || (!hasher && header.start != end)) break;
        LogHasher next = hasher ? *hasher : LogHasher(layout, end, header.digest.previous);
        const Kinship kinship = Continue(next, timeline, header, *opened);
        if (kinship == Kinship::kDiffers || (kinship == Kinship::kUnproven && hasher && !joined)) break;
        if (!std::exchange(joined, true)) legs.push_back({run, end});
        hasher = std::move(next);
        timeline = header.timeline;
        if ((end = header.end) >= goal) break;
      }
      if (end == before) break;
    }
    return joined;
  }
};

// The legs that lead from `start`, in the run `first`, to the branch's first run at `joint` or after.
std::optional<Trail> Bridge(const Branch& branch, RunId first, Lsn start, Lsn joint,
                            const std::vector<RunSummary>& runs, const FetchFrames& fetch) {
  Trail trail{.end = start};
  if (!trail.Follow(branch.layout, first, joint, fetch)) return std::nullopt;
  while (trail.end < joint) {
    const auto goes_on = [&](const RunSummary& run) {
      return Holds(run.held, trail.end) && trail.Follow(branch.layout, run.run, joint, fetch);
    };
    if (std::ranges::none_of(runs, goes_on)) return std::nullopt;
  }
  // Beyond its leg, the run may be of another history.
  const auto [run, until] = *branch.LegAt(branch.legs.front().from);
  if (trail.end >= until || !trail.Follow(branch.layout, run, trail.end + 1, fetch)) return std::nullopt;
  return trail;
}

}  // namespace

bool TraceBack(Branch& branch, Lsn from, const std::vector<RunSummary>& runs, const FetchFrames& fetch) {
  std::vector<RunSummary> logs = runs;
  std::erase_if(logs, [&](const RunSummary& run) {
    return run.facts.is_copy || run.facts.system_id != branch.layout.system_id;
  });
  std::ranges::sort(logs, std::greater(), [](const RunSummary& run) { return run.facts.time; });
  for (bool changed = false;; changed = true) {
    // A run is one history, so the first leg reaches as far back as its run does.
    const Branch::Leg first = branch.legs.front();
    const auto own = std::ranges::find(logs, first.run, &RunSummary::run);
    if (own == logs.end() || from >= first.from || Holds(own->held, from)) return changed;
    const std::optional<Lsn> joint = NextAbove(own->held, from);
    if (!joint) return changed;
    const Lsn start = branch.layout.SegmentStart(*joint - 1);
    std::optional<Trail> trail;
    for (const RunSummary& run : logs) {
      if (!trail && Holds(run.held, start)) trail = Bridge(branch, run.run, start, *joint, logs, fetch);
    }
    if (!trail || start >= first.from) return changed;
    branch.legs.erase(branch.legs.begin());
    branch.legs.insert(branch.legs.begin(), trail->legs.begin(), trail->legs.end());
  }
}

}  // namespace pgdiode
