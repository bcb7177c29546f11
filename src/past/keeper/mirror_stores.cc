#include "past/keeper/mirror_stores.h"

#include "link/plants/roll_file.h"
#include "mirror/branch_record.h"
#include "mirror/succession.h"
#include "past/keeper/vault_inbox.h"
#include "past/vault/period_wal.h"

namespace pgdiode {
namespace {

Result<MirrorStores::RunStore> OpenWaitingWal(const Path& data_dir, const Verifier& verifier) {
  MirrorStores::RunStore store;
  store.catalog.roll = TRY(RollFile(RealDisk(), data_dir).Load());
  const Path directory = WaitingWal::DirectoryIn(data_dir);
  if (!RealDisk().Exists(directory)) return store;
  const std::shared_ptr<Spool> spool = TRY(Spool::Open(RealDisk(), directory, verifier));
  store.catalog.runs = spool->Runs();
  store.fetch = [spool](const FetchRequest& request) {
    Spool::Cursor cursor;
    return spool->ReadBatch(request.run, request.from, request.until, cursor);
  };
  return store;
}

Result<MirrorStores::RunStore> OpenInbox(const vault::Store& vault) {
  MirrorStores::RunStore store;
  std::map<RunId, VaultInbox::Collection> by_run;
  for (const VaultInbox::Collection& collection : TRY(VaultInbox::Collections(vault))) {
    store.catalog.runs.push_back(collection.pass);
    by_run.emplace(collection.pass.run, collection);
  }
  store.fetch = [by_run](const FetchRequest& request) -> Result<std::vector<Frame>> {
    std::vector<Frame> frames = TRY(by_run.at(request.run).Read(request.from));
    std::erase_if(frames, [&](const Frame& frame) { return frame.header().start >= request.until; });
    return frames;
  };
  return store;
}

Result<MirrorStores::RunStore> OpenHeldWal(const vault::Store& vault) {
  const auto held = std::make_shared<HeldWal>(vault);
  TRY(held->Open());
  return MirrorStores::RunStore{{.runs = held->runs()}, [held](const FetchRequest& request) {
                                  return held->Read(request.run, request.from);
                                }};
}

}  // namespace

Result<MirrorStores> MirrorStores::Open(const Path& data_dir, const Path& vault, const Keys& keys) {
  Disk& disk = RealDisk();
  const Verifier verifier = keys.verifier.OfThePast();
  MirrorStores stores;
  if (disk.Exists(data_dir)) {
    for (const auto& [number, directory] : TRY(ListDatabases(disk, data_dir))) {
      if (const std::optional<Branch> branch = TRY(BranchRecord(disk, directory).Load()))
        stores.databases.push_back({*branch, TRY(Spool::Open(disk, directory / "spool", verifier))});
    }
    stores.waiting_wal = TRY(OpenWaitingWal(data_dir, verifier));
  }
  if (vault.empty() || !disk.Exists(vault)) return stores;
  stores.periods = vault::Period::List({&disk, vault, {keys.verifier, keys.exports}});
  if (stores.periods) std::ranges::reverse(*stores.periods);
  stores.inbox = OpenInbox({&disk, vault, {verifier, keys.exports}});
  stores.held_wal = OpenHeldWal({&disk, vault, {verifier, keys.exports}});
  return stores;
}

Result<std::vector<Frame>> MirrorStores::LastFrames() const {
  std::vector<Frame> frames;
  for (const RunStore& store : {waiting_wal, TRY(held_wal)}) {
    for (const RunSummary& run : store.catalog.runs) {
      if (run.held.empty()) continue;
      const Lsn end = run.held.rbegin()->upper();
      std::ranges::move(TRY(store.fetch({run.run, end - 1, end})), std::back_inserter(frames));
    }
  }
  for (const vault::Period& period : TRY(periods)) {
    const auto wal = TRY(vault::PeriodWal::Open(period));
    if (!wal->total()) continue;
    frames.push_back(*TRY(wal->FrameHolding(wal->total()->end - 1)));
    break;
  }
  return frames;
}

}  // namespace pgdiode
