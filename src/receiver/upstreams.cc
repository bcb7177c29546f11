#include "receiver/upstreams.h"

namespace pgdiode {

Upstreams::Source::Source(Upstreams& all, std::string peer, FrameReader read)
    : all_(all), entry_(std::make_shared<Entry>()) {
  entry_->peer = std::move(peer);
  entry_->read = std::move(read);
  const std::lock_guard lock(all_.mutex_);
  all_.entries_.push_back(entry_);
}

Upstreams::Source::~Source() {
  std::unique_lock lock(all_.mutex_);
  std::erase(all_.entries_, entry_);
  lock.unlock();
  const std::lock_guard reading(entry_->reading);
  entry_->read = nullptr;
}

void Upstreams::Source::Offer(std::vector<RunSummary> runs) {
  if (!entry_->peer.empty()) std::erase_if(runs, [](const RunSummary& run) { return run.facts.is_copy; });
  const std::lock_guard lock(all_.mutex_);
  entry_->runs = std::move(runs);
}

Result<Catalog> Upstreams::Source::Hear(Result<Catalog> catalog) {
  Offer(catalog ? catalog->runs : std::vector<RunSummary>());
  const std::lock_guard lock(all_.mutex_);
  entry_->heard |= catalog.has_value();
  return catalog;
}

Result<std::vector<Frame>> Upstreams::Source::Read(const FetchRequest& request) {
  return entry_->Read(request);
}

Result<std::vector<Frame>> Upstreams::Entry::Read(const FetchRequest& request) {
  const std::lock_guard lock(reading);
  return read ? read(request) : std::vector<Frame>();
}

void Upstreams::AddOffers(std::vector<RunSummary>& runs, std::optional<Lsn> peers_below) {
  const std::lock_guard lock(mutex_);
  peers_below_ = peers_below.value_or(peers_below_);
  for (const auto& entry : entries_) {
    for (RunSummary run : entry->runs) {
      if (!entry->peer.empty()) run.held &= Interval(0, peers_below.value_or(0));
      // A peer would only store and evict a copy that is too large to keep.
      if (!run.held.empty() && (peers_below || !run.facts.is_copy)) AddRun(run, runs);
    }
  }
}

bool Upstreams::Offers(RunId run) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return std::ranges::count(entry->runs, run, &RunSummary::run) > 0;
  });
}

std::vector<Frame> Upstreams::Forward(const FetchRequest& request) {
  std::vector<std::shared_ptr<Entry>> holders;
  std::unique_lock lock(mutex_);
  for (const auto& entry : entries_) {
    if (!entry->peer.empty() && (request.forwarded || request.from >= peers_below_)) continue;
    const auto run = std::ranges::find(entry->runs, request.run, &RunSummary::run);
    if (run != entry->runs.end() && Holds(run->held, request.from)) holders.push_back(entry);
  }
  lock.unlock();
  // Exports come first. A peer may be offering this receiver's own export back to it.
  std::stable_partition(holders.begin(), holders.end(),
                        [](const auto& entry) { return entry->peer.empty(); });
  for (const auto& entry : holders) {
    // The mirror's statement stays here, since the mirror will ask this receiver what it has been given.
    auto frames =
        entry->Read({.run = request.run, .from = request.from, .until = request.until, .forwarded = true});
    const auto sound = [&](const Frame& frame) { return entry->peer.empty() || check_(frame).has_value(); };
    if (frames && !frames->empty() && std::ranges::all_of(*frames, sound)) return std::move(*frames);
  }
  return {};
}

std::optional<std::string> Upstreams::UnheardPeer() const {
  const std::lock_guard lock(mutex_);
  for (const auto& entry : entries_) {
    if (!entry->peer.empty() && !entry->heard) return entry->peer;
  }
  return std::nullopt;
}

}  // namespace pgdiode
