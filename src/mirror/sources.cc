#include "mirror/sources.h"

namespace pgdiode {
namespace {

constexpr Duration kCatalogLife = 3s;
// Frames overtake beacons. After this long, a run that has brought no beacon is not being sent.
constexpr Duration kBeaconWait = 1500ms;
constexpr Duration kListedMemory = 1h;

}  // namespace

Outlook Outlook::For(RunId run) const {
  Outlook seen = *this;
  std::erase_if(seen.catalog.runs, [&](const RunSummary& held) {
    return held.run != run && held.run != (heard ? heard->beacon.run : 0) && shunned.contains(held.run);
  });
  const auto own = std::find_if(seen.others.begin(), seen.others.end(),
                                [&](const HeardBeacon& other) { return other.beacon.run == run; });
  if (plants == Plants::kOne || own == seen.others.end()) return seen;
  std::tie(own->rivals, own->strays) = std::tie(heard->rivals, heard->strays);
  std::swap(*own, *seen.heard);
  return seen;
}

bool Sources::Source::Answers(Instant now) const { return catalog && now - at <= kCatalogLife; }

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
  source.catalog->OfferBeacons(beacons_, now, wall);
  NoteListed(*source.catalog, now);
  AdoptRivals(*source.catalog, now);

  live_ = {.plants = CountPlants(now), .shunned = beacons_.rivalry().disowned()};
  live_.describing = live_.plants == Plants::kUnsure;
  NoteUnattested();
  const auto& latest = beacons_.latest();
  if (!latest) return;
  // To have had the last word before a silence makes neither of two runs the plant's.
  const Rivalry& rivalry = beacons_.rivalry();
  if (latest->Recent(now) ||
      (rivalry.attested().contains(latest->beacon.run) && !rivalry.Opposed(latest->beacon.run)))
    live_.latest = latest->beacon.run;
  live_.shunned.insert(latest->strays.begin(), latest->strays.end());
  if (live_.plants == Plants::kOne && latest->Recent(now) && latest->beacon.plant)
    NoteVouched(latest->beacon);
  for (const auto& [run, listed] : listed_) {
    if (listed.vouched) live_.vouched.insert(run);
  }
  std::vector<HeardBeacon> all = beacons_.Others(now);
  all.push_back(*latest);
  for (const HeardBeacon& heard : all) {
    if (heard.beacon.plant && heard.Recent(now) && !latest->strays.contains(heard.beacon.run))
      live_.streaming[heard.beacon.run] = heard.beacon.plant->flushed;
  }
}

void Sources::NoteListed(const Catalog& catalog, Instant now) {
  for (const RunSummary& run : catalog.runs) {
    if (!run.facts.is_copy) listed_.try_emplace(run.run, Listed{now}).first->second.last = now;
  }
  std::erase_if(listed_, [&](const auto& run) { return now - run.second.last > kListedMemory; });
}

// It is on the receivers' word that a mirror catches up in silence, or takes what was imported.
void Sources::NoteUnattested() {
  Rivalry& rivalry = beacons_.rivalry();
  std::map<RunId, bool> is_copy;
  for (const Source& source : sources_) {
    if (!source.catalog) continue;
    rivalry.Attest(source.catalog->attested);
    for (const RunSummary& run : source.catalog->runs) is_copy[run.run] = run.facts.is_copy;
  }
  rivalry.KeepAttested([&](RunId run) { return is_copy.contains(run) || listed_.contains(run); });
  for (const auto& [run, copy] : is_copy) {
    if (!rivalry.attested().contains(run)) (copy ? live_.shunned : live_.unattested).insert(run);
  }
}

void Sources::NoteVouched(const Beacon& beacon) {
  const Beacon::Plant::Sample& sample = beacon.plant->sample;
  for (const RunId run : {beacon.run, sample.run}) {
    if (const auto listed = listed_.find(run); listed != listed_.end()) listed->second.vouched = true;
  }
  if (described_.first != beacon.run) {
    described_ = {beacon.run, {}};
    repairable_.clear();
  }
  if (sample.after < sample.run) {
    described_.second.add(Interval(sample.after, sample.run));
    repairable_.erase(repairable_.upper_bound(sample.after), repairable_.lower_bound(sample.run));
    repairable_[sample.run] = sample.held & beacon.plant->held;
  }
  live_.repairable = repairable_;
  live_.describing = ReachFrom(described_.second, 0) != UINT64_MAX;
}

// Two plants may each reach a receiver of their own, so a mirror listens for itself. It takes a receiver's
// word too, which is older than its own start, unless that receiver has gone deaf while others hear.
void Sources::AdoptRivals(const Catalog& catalog, Instant now) {
  const auto& heard = beacons_.latest();
  const bool deaf = heard && heard->Recent(now) &&
                    (catalog.beacons.empty() || catalog.beacons.front().age > heard->beacon.silence_limit);
  if (!deaf) beacons_.rivalry().Adopt(catalog.rivals, catalog.disowned, now);
}

Plants Sources::CountPlants(Instant now) const {
  if (!beacons_.rivalry().rivals().empty()) return Plants::kTwo;
  const auto& heard = beacons_.latest();
  Instant appeared = Instant::min();
  for (const auto& [run, listed] : listed_) {
    if (!heard || run != heard->beacon.run) appeared = std::max(appeared, listed.first);
  }
  const bool sure = heard && heard->Recent(now) ? beacons_.rivalry().Alone(heard->beacon.run, appeared)
                                                : appeared < now - kBeaconWait;
  return sure ? Plants::kOne : Plants::kUnsure;
}

ClockOffset Sources::offset() const {
  const std::lock_guard lock(mutex_);
  return beacons_.offset();
}

std::pair<std::shared_ptr<const Catalog>, LiveRuns> Sources::Latest(size_t receiver) const {
  const std::lock_guard lock(mutex_);
  return {sources_[receiver].catalog, live_};
}

void Sources::NoteFailure(size_t receiver, const Error& error) {
  const std::lock_guard lock(mutex_);
  sources_[receiver].catalog.reset();
  sources_[receiver].failure = error.Text();
}

Outlook Sources::outlook(Instant now) const {
  const std::lock_guard lock(mutex_);
  Outlook outlook{.heard = beacons_.latest(),
                  .plants = CountPlants(now),
                  .others = beacons_.Others(now),
                  .shunned = live_.shunned};
  if (outlook.heard) outlook.heard->rivals = beacons_.rivalry().rivals();
  std::map<RunId, RunSummary> runs;
  size_t with_fibre = 0;
  for (const Source& source : sources_) {
    if (!source.Answers(now)) {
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
