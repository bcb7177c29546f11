#include "receiver/log_needs.h"

namespace pgdiode {
namespace {

constexpr Duration kFetchLife = 2s;  // A mirror that waits for WAL asks ten times a second.

}  // namespace

void LogNeeds::NoteFetch(RunId run, uint64_t from, Instant now) {
  const auto [fetch, is_new] = fetches_.try_emplace(run, Fetch{from, now});
  if (from <= fetch->second.from || now - fetch->second.at > kFetchLife) fetch->second = {from, now};
}

std::vector<Lsn> LogNeeds::Positions(const std::map<RunId, bool>& abandoned, const Intervals& held,
                                     const Beacon& beacon, Instant now) {
  std::erase_if(fetches_, [&](const auto& fetch) { return now - fetch.second.at > kFetchLife; });
  std::vector<Lsn> positions;
  for (const Shown& mirror : mirrors_) {
    if (abandoned.contains(mirror.run) && abandoned.at(mirror.run)) continue;
    if (!beacon.plant || mirror.system_id == beacon.plant->system_id) positions.push_back(mirror.lsn);
  }
  // One that asks may be before the fork, or cannot tell until it has the plant's WAL at its own position.
  for (const auto& [run, fetch] : fetches_) {
    if (abandoned.contains(run)) positions.push_back(fetch.from);
  }
  if (beacon.plant && !held.empty()) {
    const Intervals holes = (beacon.plant->held & hull(held)) - held;
    if (!holes.empty()) positions.push_back(holes.begin()->lower());
  }
  std::ranges::sort(positions);
  return positions;
}

}  // namespace pgdiode
