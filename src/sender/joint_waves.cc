#include "sender/joint_waves.h"

namespace pgdiode {
namespace {

constexpr Duration kPatience = 100ms;  // A steady log cuts two frames in this time at least.
// Blends can bear this much waste for this long, and then need a rest to catch up.
constexpr double kMostWaste = 1.35;
constexpr Duration kTrial = 10s;
constexpr Duration kRest = 2min;

}  // namespace

void JointWaves::Add(const SymbolRange& frame, const Waves& waves, Instant began, Instant ended) {
  Group group;
  if (!open_.empty() && open_.front().due <= began) {
    group = std::move(open_.front());
    open_.pop_front();
  }
  group.frames.push_back(frame);
  group.symbols = std::max(group.symbols, frame.count);
  group.wanted = waves.joint;
  group.due = ended + waves.gap;
  (group.frames.size() >= group.wanted ? full_ : open_).push_back(std::move(group));
}

std::optional<JointWaves::Group> JointWaves::Take(Instant now) {
  std::deque<Group>& groups = full_.empty() ? open_ : full_;
  if (groups.empty() || (full_.empty() && now < groups.front().due + kPatience)) return std::nullopt;
  Group group = std::move(groups.front());
  groups.pop_front();
  Weigh(group, now);
  return group;
}

// A group may fill at any time, and its wave is due a gap later.
Instant JointWaves::due(Instant now) const {
  if (!full_.empty()) return now;
  return open_.empty() ? Instant::max() : std::min(open_.front().due, now) + kPatience;
}

void JointWaves::Weigh(const Group& group, Instant now) {
  if (now - counted_from_ > kTrial) {
    if (now - counted_from_ < 2 * kTrial && cost_ > kMostWaste * least_cost_) wasteful_until_ = now + kRest;
    std::tie(cost_, least_cost_, counted_from_) = std::tuple(0, 0, now);
  }
  cost_ += group.symbols;
  for (const SymbolRange& frame : group.frames)
    least_cost_ += static_cast<double>(frame.count) / group.wanted;
}

}  // namespace pgdiode
