#include "ops/audit/findings.h"

namespace pgdiode {

void Tally::Add(const FrameHeader& header) {
  ++frames;
  first = std::min(first, header.time);
  last = std::max(last, header.time);
  if (header.kind == FrameKind::kLog) wal.add(Interval(header.start, header.end));
}

void Tally::Merge(const Tally& other) {
  frames += other.frames;
  first = std::min(first, other.first);
  last = std::max(last, other.last);
  wal += other.wal;
}

void Findings::Merge(const Findings& other) {
  bytes += other.bytes;
  for (const auto& [system_id, theirs] : other.clusters) {
    Cluster& ours = clusters[system_id];
    ours.wal += theirs.wal;
    for (const auto& [timeline, wal] : theirs.timelines) ours.timelines[timeline] += wal;
    for (const auto& [run, tally] : theirs.runs) ours.runs[run].Merge(tally);
  }
  for (const auto& [run, copy] : other.copies) {
    copies[run].run = run;
    copies[run].facts.Merge(copy.facts);
    copies[run].held += copy.held;
  }
  for (const auto& [key, tally] : other.keys) keys[key].Merge(tally);
  for (const auto& [refusal, tally] : other.refused) refused[refusal].Merge(tally);
  damage.insert(damage.end(), other.damage.begin(), other.damage.end());
  evicted.insert(evicted.end(), other.evicted.begin(), other.evicted.end());
}

Intervals Findings::Gaps(const Cluster& cluster, const std::optional<Interval>& wanted) {
  return Intervals(wanted.value_or(hull(cluster.wal))) - cluster.wal;
}

std::vector<std::string> Findings::Faults(const std::optional<Interval>& wanted) const {
  std::vector<std::string> faults;
  const auto count = [&](size_t number, std::string_view one, std::string_view several) {
    if (number > 0) faults.push_back(fmt::format("{} {}", number, number == 1 ? one : several));
  };
  uint64_t frames = 0;
  for (const auto& refusal : refused) frames += refusal.first.kept ? refusal.second.frames : 0;
  count(frames, "frame that is refused", "frames that are refused");
  count(damage.size(), "damaged place", "damaged places");
  if (clusters.empty()) {
    faults.emplace_back("no WAL that the plant signed");
    return faults;
  }
  const auto& latest = *clusters.rbegin();
  if (!wanted && clusters.size() > 1) count(clusters.size(), "", "different database clusters");
  count(Gaps(latest.second, wanted).iterative_size(), "gap", "gaps");
  // Runs that have parted never meet again, but one that ends before the range has no say in it.
  const auto within = [&](const Join& join) {
    if (!wanted) return true;
    const auto in_range = [&](RunId run) { return intersects(latest.second.runs.at(run).wal, *wanted); };
    return join.system_id == latest.first && in_range(join.one) && in_range(join.other);
  };
  count(std::ranges::count_if(forks, within), "fork", "forks");
  count(std::ranges::count_if(unproven, within), "join that cannot be proven", "joins that cannot be proven");
  return faults;
}

}  // namespace pgdiode
