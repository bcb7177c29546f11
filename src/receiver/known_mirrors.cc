#include "receiver/known_mirrors.h"

#include "receiver/testimonies.h"

namespace pgdiode {
namespace {

constexpr Duration kRetired = 7 * 24h;
constexpr Duration kWordLife = 1s;   // A peer tells of its mirrors several times a second.
constexpr Lsn kUnstated = 16 << 20;  // A mirror states what it has replayed, which can be less than it holds.

}  // namespace

void KnownMirrors::NoteFetch(const FetchRequest& request, Instant now) {
  if (!request.statement) return;
  const auto& [name, shown, receivers] = *request.statement;
  if (own_.size() >= Testimonies::kMaxMirrors && !own_.contains(name)) return;
  Mirror& mirror = own_[name];
  mirror = {request.run != 0 ? request.from : std::max(mirror.position, shown.lsn), now};
}

void KnownMirrors::NoteDescribe(const DescribeRequest& request, Instant now) {
  if (request.mirror.empty()) return NotePeers(request.mirrors, now);
  if (!request.mirrors.empty() && (own_.size() < Testimonies::kMaxMirrors || own_.contains(request.mirror)))
    own_[request.mirror].position = request.mirrors.front().position;
  if (const auto known = own_.find(request.mirror); known != own_.end()) known->second.heard = now;
}

// No mirror could be heard while the receiver was down, so its silence counts up to the last statement of
// any.
void KnownMirrors::Recall(const std::map<std::string, Testimony>& testimonies, Instant now) {
  WallTime last;
  for (const auto& [name, testimony] : testimonies) last = std::max(last, testimony.shown.at);
  for (const auto& [name, testimony] : testimonies) {
    own_[name] = {testimony.shown.lsn, now - (testimony.shown.at > last - kRetired ? kStopped : kRetired)};
  }
}

// A mirror may follow several peers, and gets as far as the best of them takes it.
void KnownMirrors::NotePeers(const std::vector<MirrorPlace>& places, Instant now) {
  for (const auto& [name, position, silence] : places) {
    if (!of_peers_.contains(name) && of_peers_.size() >= Testimonies::kMaxMirrors) {
      std::erase_if(of_peers_, [&](const auto& other) { return now - other.second.heard >= kRetired; });
      if (of_peers_.size() >= Testimonies::kMaxMirrors) continue;
    }
    Mirror& mirror = of_peers_[name];
    if (position >= mirror.position || now - mirror.told > kWordLife) mirror = {position, now - silence, now};
  }
}

std::vector<MirrorPlace> KnownMirrors::Places(const ByName& mirrors, Instant now) {
  std::vector<MirrorPlace> places;
  for (const auto& [name, mirror] : mirrors)
    places.push_back({name, mirror.position, std::max<Duration>(now - mirror.heard, 0s)});
  return places;
}

std::vector<MirrorPlace> KnownMirrors::Own(Instant now) const { return Places(own_, now); }

std::vector<MirrorPlace> KnownMirrors::For(const Interval& wal, Instant now) const {
  ByName all;
  for (const ByName* mirrors : {&own_, &of_peers_}) {
    for (const auto& [name, mirror] : *mirrors) {
      Mirror& merged = all.try_emplace(name, mirror).first->second;
      // A mirror can go back, so a word that is much older than the other does not count.
      if (merged.heard - mirror.heard > kStopped) continue;
      if (mirror.heard - merged.heard > kStopped) merged = mirror;
      merged = {std::max(merged.position, mirror.position), std::max(merged.heard, mirror.heard)};
    }
  }
  std::vector<MirrorPlace> places = Places(all, now);
  std::erase_if(places, [&](const MirrorPlace& mirror) {
    return mirror.silence >= kRetired &&
           (mirror.position + kUnstated < wal.lower() || mirror.position >= wal.upper());
  });
  return places;
}

}  // namespace pgdiode
