#include "receiver/log_needs.h"

namespace pgdiode {
namespace {

constexpr Duration kFetchLife = 2s;  // A mirror that waits for WAL asks ten times a second.
constexpr size_t kMaxFetches = 4096;

}  // namespace

void LogNeeds::NoteFetch(RunId run, uint64_t from, Instant now) {
  fetches_.push_back({run, from, now});
  while (fetches_.size() > kMaxFetches || now - fetches_.front().at > kFetchLife) fetches_.pop_front();
}

bool LogNeeds::IsFetched(RunId run, Instant now) const {
  return std::ranges::any_of(
      fetches_, [&](const Fetch& fetch) { return fetch.run == run && now - fetch.at <= kFetchLife; });
}

std::vector<Lsn> LogNeeds::Positions(const std::map<RunId, bool>& abandoned, const Intervals& held,
                                     const Beacon& beacon, Instant now) const {
  std::vector<Lsn> positions;
  for (const Shown& mirror : mirrors_) {
    if (abandoned.contains(mirror.run) && abandoned.at(mirror.run)) continue;
    if (!beacon.plant || mirror.system_id == beacon.plant->system_id) positions.push_back(mirror.lsn);
  }
  // One that asks may be before the fork, or cannot tell until it has the plant's WAL at its own position.
  for (const auto& [run, from, at] : fetches_) {
    if (abandoned.contains(run) && now - at <= kFetchLife) positions.push_back(from);
  }
  if (beacon.plant && !held.empty()) {
    const Intervals holes = (beacon.plant->held & hull(held)) - held;
    if (!holes.empty()) positions.push_back(holes.begin()->lower());
  }
  std::ranges::sort(positions);
  return positions;
}

}  // namespace pgdiode
