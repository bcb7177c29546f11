#include "mirror/sources.h"

namespace pgdiode {
namespace {

constexpr Duration kCatalogLife = 3s;

}  // namespace

Sources::Sources(const std::vector<std::string>& receivers, const Verifier& verifier, Duration max_skew)
    : beacons_(verifier, max_skew) {
  for (const std::string& name : receivers) sources_.push_back({name});
}

void Sources::Note(size_t receiver, Catalog catalog, Instant now, WallTime wall) {
  const std::lock_guard lock(mutex_);
  Source& source = sources_[receiver];
  source.catalog = std::make_shared<Catalog>(std::move(catalog));
  source.at = now;
  source.failure = "no answer lately";
  source.catalog->OfferBeacon(beacons_, now, wall);
}

std::pair<std::shared_ptr<const Catalog>, RunId> Sources::Latest(size_t receiver) const {
  const std::lock_guard lock(mutex_);
  return {sources_[receiver].catalog, beacons_.latest() ? beacons_.latest()->beacon.run : 0};
}

void Sources::NoteFailure(size_t receiver, const Error& error) {
  const std::lock_guard lock(mutex_);
  sources_[receiver].catalog.reset();
  sources_[receiver].failure = error.Text();
}

Outlook Sources::outlook(Instant now) const {
  const std::lock_guard lock(mutex_);
  Outlook outlook{beacons_.latest()};
  std::map<RunId, RunSummary> runs;
  size_t with_fibre = 0;
  for (const Source& source : sources_) {
    if (!source.catalog || now - source.at > kCatalogLife) {
      outlook.silent.push_back(fmt::format("{} ({})", source.name, source.failure));
      continue;
    }
    ++outlook.answering;
    // Only a receiver with a fibre of its own could still collect what the others have evicted.
    if (source.catalog->has_fibre) {
      if (++with_fibre == 1) outlook.catalog.evicted = source.catalog->evicted;
      for (auto& [run, position] : outlook.catalog.evicted)
        position = std::min(position, source.catalog->EvictedOf(run));
    }
    outlook.testimonies.emplace_back(source.name, source.catalog->testimony);
    for (const RunSummary& run : source.catalog->runs) {
      RunSummary& merged = runs[run.run];
      merged.run = run.run;
      merged.facts.Merge(run.facts);
      merged.held += run.held;
    }
  }
  for (auto& run : runs) outlook.catalog.runs.push_back(std::move(run.second));
  return outlook;
}

}  // namespace pgdiode
