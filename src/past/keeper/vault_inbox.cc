#include "past/keeper/vault_inbox.h"

#include "past/keeper/receivers_copy.h"

namespace pgdiode {
namespace {

constexpr uint32_t kFileBytes = 16 << 20;

// The oldest first.
std::vector<EarlierPass> PassesOf(const RunSummary& copy, const Catalog& catalog) {
  std::vector<EarlierPass> passes = EarlierPasses(copy, catalog.runs);
  std::ranges::reverse(passes);
  passes.push_back({copy.run, copy.facts.copy_size != 0 ? copy.facts.copy_size : UINT64_MAX, &copy});
  return passes;
}

bool HasLostAPart(const std::vector<EarlierPass>& passes, const Catalog& catalog) {
  return std::ranges::any_of(passes, [&](const EarlierPass& pass) {
    return (pass.held ? ReachFrom(pass.held->held, 0) : 0) <
           std::min(pass.bytes, catalog.EvictedOf(pass.run));
  });
}

// Copies of the vault leave out names with that ending.
vault::Store InboxOf(const vault::Store& vault) {
  return {vault.disk, vault.directory / (std::string("inbox") + vault::kUnfinished), vault.keys};
}

Result<std::vector<vault::Period>> ListCollections(const vault::Store& inbox) {
  return inbox.disk->Exists(inbox.directory) ? vault::Period::List(inbox) : std::vector<vault::Period>();
}

}  // namespace

Result<std::vector<VaultInbox::Collection>> VaultInbox::Collections(const vault::Store& vault) {
  std::vector<Collection> collections;
  for (const vault::Period& files : TRY(ListCollections(InboxOf(vault)))) {
    if (!TRY(files.DataFiles()).empty()) collections.push_back(TRY(Collection::Open(files)));
  }
  return collections;
}

VaultInbox::VaultInbox(const MirrorConfig& config, const vault::Store& vault, const vault::Space& space,
                       WaitingWal& waiting_wal)
    : config_(config), store_(InboxOf(vault)), space_(space), waiting_wal_(waiting_wal), held_wal_(vault) {}

void VaultInbox::Collection::Note(const FrameHeader& header) {
  pass.run = header.place.segment.run;
  pass.facts.Merge(RunFacts::Of(header));
  pass.held.add(Interval(0, header.end));
}

// They are those of the newest copy, and of the newest that has ended, since a new period may need that.
// Then come the others whose WAL waits, since each may be the first after a gap or a fork.
std::vector<EarlierPass> VaultInbox::Wanted(const Outlook& receivers, const Outlook& with_inbox,
                                            const Catalog* waiting) {
  const Catalog& catalog = with_inbox.catalog;
  const RunSummary* newest = nullptr;
  const RunSummary* ended = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (!HeldCopy::SuitsVault(run, with_inbox)) continue;
    if (newest == nullptr || run.facts.time > newest->facts.time) newest = &run;
    if (HasAllPasses(run, catalog.runs) && (ended == nullptr || run.facts.time > ended->facts.time))
      ended = &run;
  }
  std::vector<RunSummary> kept = held_wal_.runs();
  if (waiting != nullptr) kept.insert(kept.end(), waiting->runs.begin(), waiting->runs.end());
  const auto waits = [&](const RunSummary& copy) {
    return Holds(HeldLog(kept, copy.facts.system_id), copy.facts.log_start);
  };
  std::vector<const RunSummary*> copies{newest, ended != newest ? ended : nullptr};
  for (const HeldCopy& held : HeldCopy::All(with_inbox)) {
    if (const RunSummary* copy = catalog.Find(held.run); copy != newest && copy != ended && waits(*copy))
      copies.push_back(copy);
  }
  const ByRun collections = collections_.Get();
  std::vector<EarlierPass> wanted;
  uint64_t bytes = 0;
  for (const RunSummary* copy : copies) {
    if (copy == nullptr || released_.Get().contains(copy->run)) continue;
    const RunSummary* offered = receivers.catalog.Find(copy->run);
    const std::vector<EarlierPass> passes = PassesOf(*copy, catalog);
    // A receiver offers what is on an import's disks only while that lasts.
    const bool is_safe = offered != nullptr && HasAllPasses(*offered, receivers.catalog.runs) &&
                         !waits(*copy) && !receivers.catalog.importing.contains(copy->run);
    if (is_safe || HasLostAPart(passes, catalog)) continue;
    for (const EarlierPass& pass : passes)
      bytes += collections.contains(pass.run) ? collections.at(pass.run).stored_bytes : 0;
    // The vault needs as much room again to take the copy, and its WAL comes first.
    if (space_.room() < bytes && (copy != ended || !wanted.empty())) {
      spdlog::info("the vault collects base copy {} no further, for lack of room", FormatRun(copy->run));
      Release(copy->run);
      continue;
    }
    wanted.insert(wanted.begin(), passes.begin(), passes.end());
  }
  return wanted;
}

Result<> VaultInbox::KeepOnly(const std::vector<EarlierPass>& wanted) {
  for (const auto& [run, collection] : collections_.Get()) {
    if (std::ranges::count(wanted, run, &EarlierPass::run) > 0) continue;
    const bool none_left = collections_.With([run = run](ByRun& all) { return all.erase(run), all.empty(); });
    TRY(store_.disk->Remove(none_left ? store_.directory : store_.directory / collection.files.name()));
  }
  return {};
}

Result<bool> VaultInbox::Step(const Outlook& receivers, const Catalog* waiting, const std::stop_token& stop) {
  // With two plants no copy suits, and either's may be wanted later.
  if (receivers.plants == Plants::kTwo) return false;
  TRY(held_wal_.Open());
  if (!std::exchange(resumed_, false)) TRY(Resume());
  const Outlook with_inbox = AddTo(receivers);
  const std::vector<EarlierPass> wanted = Wanted(receivers, with_inbox, waiting);
  TRY(KeepOnly(wanted));
  bool more = false;
  for (const EarlierPass& pass : wanted) {
    const uint64_t start = collections_.With([&](const ByRun& all) {
      return all.contains(pass.run) ? ReachFrom(all.at(pass.run).pass.held, 0) : 0;
    });
    const RunSummary* offered = receivers.catalog.Find(pass.run);
    const uint64_t limit = offered != nullptr ? std::min(pass.bytes, ReachFrom(offered->held, start)) : 0;
    if (start >= limit || space_.room() / 2 < kFileBytes) continue;
    TRY(Collect(pass.run, start, limit, !receivers.catalog.importing.empty(), stop));
    more |=
        collections_.With([&](const ByRun& all) { return !Holds(all.at(pass.run).pass.held, limit - 1); });
  }
  resumed_ = true;
  return more;
}

Result<> VaultInbox::Collect(RunId pass, uint64_t start, uint64_t limit, bool from_disks,
                             const std::stop_token& stop) {
  if (start == 0) TRY(store_.disk->MakeDirectories(store_.directory));
  Collection collection =
      start == 0 ? Collection{TRY(vault::Period::Create(store_))} : collections_.Get().at(pass);
  HeldFrames held(config_, *this, stop);
  if (from_disks) held.HoldUpImports(config_.name);
  vault::SealedWriter file = TRY(vault::SealedWriter::Create(collection.files, vault::DataName(start)));
  for (uint64_t end = start; end < limit && file.size() < kFileBytes;) {
    for (const Frame& frame : TRY(held.Fetch(pass, end, limit))) {
      TRY(file.Add(frame.bytes(), vault::Compression::kNone));
      collection.Note(frame.header());
      end = frame.header().end;
    }
  }
  TRY(file.Finish({}));
  collection.starts.insert(start);
  collection.stored_bytes += file.size();
  collections_.With([&](ByRun& all) { all.insert_or_assign(pass, std::move(collection)); });
  return {};
}

// Each file was durable before the next was begun, so the last tells how far they reach.
Result<VaultInbox::Collection> VaultInbox::Collection::Open(const vault::Period& files) {
  const std::vector<vault::DataId> starts = TRY(files.DataFiles());
  if (starts.empty() || starts.front() != 0) return Fail("it lacks its start");
  Collection found{files, {}, {starts.begin(), starts.end()}};
  const auto last = TRY(vault::SealedReader::Open(files, vault::DataName(starts.back())));
  TRY(last.ForEachBlock([&](const vault::SealedReader::Block& block) -> Result<> {
    const std::optional<Frame> frame = Frame::Parse(block.content);
    if (!frame || !frame->SignedBy(files.store().keys.verifier)) return last.Malformed();
    found.Note(frame->header());
    return {};
  }));
  for (const uint64_t start : starts)
    found.stored_bytes += TRY(vault::SealedReader::Open(files, vault::DataName(start))).size();
  return found;
}

Result<> VaultInbox::Resume() {
  ByRun found;
  for (const vault::Period& files : TRY(ListCollections(store_))) {
    TRY(files.RemoveUnfinishedSnapshots());
    const Result<Collection> collection = Collection::Open(files);
    if (!collection || !found.emplace(collection->pass.run, *collection).second)
      TRY(store_.disk->Remove(store_.directory / files.name()));
  }
  if (found.empty()) TRY(store_.disk->Remove(store_.directory));
  collections_.Set(std::move(found));
  return {};
}

// The vault needs as much room again to take it, and the copies come first.
Result<bool> VaultInbox::HoldWal(const std::vector<RunSummary>& offered) {
  uint64_t bytes = held_wal_.bytes() + kFileBytes;
  for (const auto& [run, collection] : collections_.Get()) bytes += collection.stored_bytes;
  if (offered.empty() || space_.room() / 2 < bytes) return false;
  return held_wal_.Collect(offered, [&](const FetchRequest& request) {
    return waiting_wal_.ReadUnshown(request.run, request.from);
  });
}

Outlook VaultInbox::AddTo(Outlook outlook) const {
  // Only runs that were vouched for are held.
  for (const RunSummary& run : held_wal_.runs()) AddRun(run, outlook.catalog.runs);
  collections_.With([&](const ByRun& all) {
    for (const auto& [run, collection] : all) AddRun(collection.pass, outlook.catalog.runs);
  });
  return outlook;
}

Result<std::vector<Frame>> VaultInbox::Read(RunId run, uint64_t position) const {
  const auto collection = collections_.With([&](const ByRun& all) -> std::optional<Collection> {
    const auto found = all.find(run);
    if (found == all.end() || !Holds(found->second.pass.held, position)) return std::nullopt;
    return found->second;
  });
  if (collection) return collection->Read(position);
  std::vector<Frame> frames = waiting_wal_.ReadUnshown(run, position);
  return frames.empty() ? held_wal_.Read(run, position) : frames;
}

Result<std::vector<Frame>> VaultInbox::Collection::Read(uint64_t position) const {
  return ReadFrames(files, *std::prev(starts.upper_bound(position)), position);
}

}  // namespace pgdiode
