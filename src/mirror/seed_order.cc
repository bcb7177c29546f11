#include "mirror/seed_order.h"

namespace pgdiode {
namespace {

// The one that the plant is sending comes first, and then the newest.
std::vector<const RunSummary*> CopiesThatAre(Prospect prospect, const Outlook& outlook,
                                             bool patches = false) {
  std::vector<const RunSummary*> copies;
  for (const RunSummary& run : outlook.catalog.runs) {
    if (run.facts.is_copy && run.facts.is_patch() == patches && ProspectOf(run, outlook) == prospect)
      copies.push_back(&run);
  }
  const auto rank = [&](const RunSummary* copy) {
    return std::tuple(outlook.heard && outlook.heard->beacon.copy.run == copy->run, copy->facts.time,
                      copy->run);
  };
  std::sort(copies.begin(), copies.end(), [&](const auto* a, const auto* b) { return rank(a) > rank(b); });
  return copies;
}

bool MayBeTwoPlants(const Outlook& outlook) {
  return outlook.plants == Plants::kTwo || (outlook.plants == Plants::kUnsure && !outlook.others.empty());
}

}  // namespace

uint64_t WalSince(const RunSummary& copy, const Outlook& outlook) {
  const Lsn start = copy.facts.log_start;
  return ReachFrom(HeldLog(outlook.catalog.runs, copy.facts.system_id), start) - start;
}

Prospect ProspectOf(const RunSummary& copy, const Outlook& outlook) {
  return ProspectOf(copy, outlook.catalog, outlook.heard ? &outlook.heard->beacon : nullptr);
}

bool CannotFinish(RunId copy, uint64_t fetched, const Outlook& outlook) {
  if (outlook.shunned.contains(copy)) return true;
  const RunSummary* held = outlook.catalog.Find(copy);
  RunSummary rest = held ? *held : RunSummary{copy};
  rest.held.add(Interval(0, fetched));
  return outlook.answering > 0 && ProspectOf(rest, outlook) == Prospect::kHopeless;
}

std::optional<std::string> WalThatAnImportLacks(const Outlook& outlook) {
  const RunSummary* copy = outlook.heard ? outlook.catalog.Find(outlook.heard->beacon.copy.run) : nullptr;
  if (!copy || !(copy->CompleteCopy() || outlook.catalog.importing.contains(copy->run))) return std::nullopt;
  // WAL of a history that the plant has left fills no hole, and the plant could export none before it.
  const Beacon& beacon = outlook.heard->beacon;
  std::vector<RunSummary> runs = outlook.catalog.runs;
  std::erase_if(runs, [&](const RunSummary& run) {
    return run.run != beacon.run && run.facts.time < beacon.forked_at;
  });
  const Intervals held = HeldLog(runs, copy->facts.system_id);
  const Lsn from = ReachFrom(held, copy->facts.log_start);
  const std::optional<Lsn> to = NextAbove(held, from);
  if (!to || copy->facts.is_patch()) return std::nullopt;
  return fmt::format(
      "waiting for a base copy whose WAL is held, since copy {0} lacks that from {1} to {2}. Hint: bring it "
      "across "
      "with `pgdiode export --from {1} --to {2}` and `pgdiode import`, or run `pgdiode resend --copy` on the "
      "plant",
      FormatRun(copy->run), FormatLsn(from), FormatLsn(*to));
}

std::vector<SeedSource> SeedOrder(const Outlook& outlook, size_t siblings, bool reseed,
                                  uint64_t quick_replay) {
  std::vector<SeedSource> order;
  if (MayBeTwoPlants(outlook)) return order;
  const auto add_copies = [&](const std::vector<const RunSummary*>& copies) {
    for (const RunSummary* copy : copies) order.push_back({SeedSource::Kind::kCopy, copy->run});
  };
  const auto ready = CopiesThatAre(Prospect::kReady, outlook);
  const bool siblings_first =
      !reseed && !ready.empty() &&
      WalSince(*ready[0], outlook) > std::max(quick_replay, ready[0]->facts.copy_size);
  if (!siblings_first) add_copies(ready);
  for (size_t index = 0; index < siblings; ++index) order.push_back({SeedSource::Kind::kSibling, index});
  if (siblings_first) add_copies(ready);
  add_copies(CopiesThatAre(Prospect::kArriving, outlook));
  if (!reseed) add_copies(CopiesThatAre(Prospect::kDeadEnd, outlook));
  return order;
}

std::vector<SeedSource> PatchOrder(const Outlook& outlook, uint64_t system_id, Lsn tip) {
  std::vector<SeedSource> order;
  if (MayBeTwoPlants(outlook)) return order;
  for (const Prospect prospect : {Prospect::kReady, Prospect::kArriving}) {
    for (const RunSummary* patch : CopiesThatAre(prospect, outlook, /*patches=*/true)) {
      const RunFacts& facts = patch->facts;
      if (facts.system_id == system_id && facts.basis.since <= tip && tip <= facts.log_start)
        order.push_back({SeedSource::Kind::kPatch, patch->run});
    }
  }
  return order;
}

}  // namespace pgdiode
