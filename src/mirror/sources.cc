#include "mirror/sources.h"

namespace pgdiode {
namespace {

constexpr Duration kCatalogLife = 3s;

}  // namespace

Outlook Outlook::For(RunId run) const {
  Outlook seen = *this;
  std::set<RunId> built_on;  // A pass that is vouched for names its earlier ones under its signature.
  for (const RunSummary& held : catalog.runs) {
    if (shunned.contains(held.run)) continue;
    for (const EarlierPass& pass : EarlierPasses(held, catalog.runs)) built_on.insert(pass.run);
  }
  std::erase_if(seen.catalog.runs, [&](const RunSummary& held) {
    if (built_on.contains(held.run)) return false;
    if (held.run == run || held.run == (heard ? heard->beacon.run : 0) || !shunned.contains(held.run))
      return false;
    seen.withheld.push_back(held);
    return true;
  });
  const auto own = std::find_if(seen.others.begin(), seen.others.end(),
                                [&](const HeardBeacon& other) { return other.beacon.run == run; });
  if (plants == Plants::kOne || !heard || own == seen.others.end()) return seen;
  std::tie(own->rivals, own->strays) = std::tie(heard->rivals, heard->strays);
  std::swap(*own, *seen.heard);
  return seen;
}

bool Sources::Source::Answers(Instant now) const { return catalog && now - at <= kCatalogLife; }

Sources::Sources(const std::vector<std::string>& receivers, const Verifier& verifier, Duration max_skew)
    : beacons_(verifier, max_skew) {
  for (const std::string& name : receivers) sources_.push_back({name});
}

bool Sources::Note(size_t receiver, Catalog catalog, Instant now, WallTime wall, Duration slack) {
  const std::lock_guard lock(mutex_);
  Source& source = sources_[receiver];
  source.catalog = std::make_shared<Catalog>(std::move(catalog));
  source.at = now;
  source.failure = "no answer lately";
  const bool news = source.catalog->OfferBeacons(beacons_, now, wall, slack);
  const auto held = [&](RunId run) {
    return (waiting_ && waiting_->Find(run)) || std::ranges::any_of(sources_, [&](const Source& any) {
             return any.catalog && any.catalog->Find(run);
           });
  };
  beacons_.rivalry().KeepVouched(held, now);
  live_ = Survey(now);
  return news;
}

void Sources::NoteWaiting(std::vector<RunSummary> runs) {
  auto waiting = runs.empty() ? nullptr : std::make_shared<Catalog>(Catalog{.runs = std::move(runs)});
  const std::lock_guard lock(mutex_);
  waiting_ = std::move(waiting);
}

std::shared_ptr<const Catalog> Sources::waiting() const {
  const std::lock_guard lock(mutex_);
  return waiting_;
}

LiveRuns Sources::Survey(Instant now) const {
  LiveRuns live{.roll = beacons_.rivalry().roll()};
  if (!live.roll.contested()) live.opposed = beacons_.rivalry().Opposed(now);
  std::vector<HeardBeacon> all = beacons_.Others(now);
  Lsn plants_start = 0;
  if (const auto& heard = beacons_.latest()) {
    if (heard->Recent(now)) all.push_back(*heard);
    if (heard->beacon.plant && CountPlants(now) == Plants::kOne) {
      live.latest = heard->beacon.run;
      plants_start = heard->beacon.plant->run_start;
      if (!heard->Recent(now)) live.unfinished = heard->beacon.plant->flushed;
      live.forked_at = heard->beacon.forked_at;
    }
  }
  for (const Source& source : sources_) {
    if (source.Answers(now)) live.catalogs.push_back(source.catalog);
  }
  if (waiting_) live.catalogs.push_back(waiting_);
  // A clone that is named vouches for the run that it was cloned from.
  for (const HeardBeacon& heard : all) {
    if (beacons_.Barred(heard.beacon))
      live.barred[heard.beacon.run] = live.roll.Vouched(heard.beacon.run) ? plants_start : 0;
  }
  return live;
}

// Two plants may each reach a receiver of their own, which vouches for it. So a mirror listens for itself
// too.
Plants Sources::CountPlants(Instant now) const {
  const Rivalry& rivalry = beacons_.rivalry();
  if (rivalry.roll().contested()) return Plants::kTwo;
  const auto& heard = beacons_.latest();
  if (!heard || !heard->beacon.plant) return Plants::kOne;
  if (heard->unproven != Unproven::kNo) return Plants::kTwo;
  const RunId run = heard->beacon.run;
  const bool sure = rivalry.roll().Vouched(run) && !beacons_.Barred(heard->beacon) &&
                    !heard->strays.contains(run) && !rivalry.Opposed(now).contains(run);
  return sure ? Plants::kOne : Plants::kUnsure;
}

Roll Sources::roll() const {
  const std::lock_guard lock(mutex_);
  return beacons_.rivalry().roll();
}

void Sources::Recall(const Roll& roll) {
  const std::lock_guard lock(mutex_);
  beacons_.Learn(roll);
}

ClockOffset Sources::offset() const {
  const std::lock_guard lock(mutex_);
  return beacons_.offset();
}

std::pair<std::shared_ptr<const Catalog>, LiveRuns> Sources::Latest(size_t receiver) const {
  const std::lock_guard lock(mutex_);
  return {sources_[receiver].catalog, live_};
}

LiveRuns Sources::live_runs() const {
  const std::lock_guard lock(mutex_);
  return live_;
}

void Sources::NoteFailure(size_t receiver, const Error& error) {
  const std::lock_guard lock(mutex_);
  sources_[receiver].catalog.reset();
  sources_[receiver].failure = error.Text();
}

Outlook Sources::outlook(Instant now) const {
  const std::lock_guard lock(mutex_);
  Outlook outlook{.heard = beacons_.latest(), .plants = CountPlants(now), .others = beacons_.Others(now)};
  std::erase_if(outlook.others, [&](const HeardBeacon& other) { return beacons_.Barred(other.beacon); });
  if (outlook.heard && beacons_.Barred(outlook.heard->beacon)) outlook.heard.reset();
  if (const auto& heard = outlook.heard)
    outlook.doubted = beacons_.rivalry().roll().DoubtedDespite({heard->beacon.run, heard->beacon.life()});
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
    outlook.borrowed[source.catalog->disk] += source.catalog->borrowed_bytes;
    outlook.catalog.importing.insert(source.catalog->importing.begin(), source.catalog->importing.end());
    outlook.testimonies.emplace_back(source.name, source.catalog->testimony);
    for (const RunSummary& run : source.catalog->runs) {
      RunSummary& merged = runs[run.run];
      merged.run = run.run;
      merged.facts.Merge(run.facts);
      merged.held += run.held;
      if (!beacons_.rivalry().roll().Vouched(run.run)) outlook.shunned.insert(run.run);
    }
  }
  for (auto& run : runs) outlook.catalog.runs.push_back(std::move(run.second));
  return outlook;
}

Outlook Sources::OutlookOfBranches(Instant now) const {
  Outlook all = outlook(now);
  const std::lock_guard lock(mutex_);
  // It is taken only with a receiver's knowledge.
  if (!waiting_ || all.answering == 0) return all;
  for (const RunSummary& run : waiting_->runs) {
    AddRun(run, all.catalog.runs);
    if (!beacons_.rivalry().roll().Vouched(run.run)) all.shunned.insert(run.run);
  }
  return all;
}

}  // namespace pgdiode
