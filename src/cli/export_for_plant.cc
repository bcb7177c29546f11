#include "base/units.h"
#include "cli/export_draft.h"
#include "cli/for_plant.h"
#include "cli/lsn_ranges.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "mirror/branch_record.h"
#include "mirror/succession.h"
#include "ops/node/config.h"
#include "ops/node/past_settings.h"
#include "past/plant/gather.h"
#include "past/vault/signed_history.h"

namespace pgdiode {
namespace {

// Finds the nodes that one node's file names, and what that node has on its own disk.
class Survey {
 public:
  static Result<Survey> Of(const Path& config, bool partial) {
    const Role role = TRY(ConfiguredRole(config));
    if (role == Role::kSender)
      return Fail("this export is made on the corporate side", "give a mirror's or a receiver's file");
    if (role == Role::kReceiver) {
      ReceiverConfig receiver = TRY(LoadReceiverConfig(config));
      receiver.peers.insert(receiver.peers.begin(), receiver.channel);
      Survey survey(receiver.keys, partial);
      for (const Endpoint& address : receiver.peers) TRY(survey.AddReceiver(address));
      return survey;
    }
    const MirrorConfig mirror = TRY(LoadMirrorConfig(config));
    Survey survey(mirror.keys, partial);
    for (const Endpoint& address : mirror.receivers) TRY(survey.AddReceiver(address));
    TRY(survey.AddOwnWal(mirror.data_dir));
    for (const Endpoint& address : mirror.siblings) TRY(survey.AddSibling(address));
    if (const auto past = TRY(LoadPastConfig(config))) TRY(survey.AddVault(past->directory));
    return survey;
  }

  const Keys& keys() const { return keys_; }
  const FrameHolders& holders() const { return holders_; }

 private:
  Survey(Keys keys, bool partial) : keys_(std::move(keys)), partial_(partial) {}

  // A node closes a channel that lies idle while others are read.
  FrameReader FetcherOf(const Endpoint& address) const {
    return [client = std::make_shared<ReceiverClient>(address, *keys_.channel, std::stop_token())](
               const FetchRequest& request) {
      Result<std::vector<Frame>> frames = client->Fetch(request);
      return frames ? frames : client->Fetch(request);
    };
  }

  Result<> Silent(const std::string& node, const Error& error) const {
    const std::string message =
        fmt::format("{} may hold later WAL, and does not give it: {}", node, error.message);
    if (!partial_) return Fail(message, "start it, or add --partial to go on without it");
    fmt::print(stderr, "Warning: {}\n", message);
    return {};
  }

  Result<> AddReceiver(const Endpoint& address) {
    Result<Catalog> catalog = ReceiverClient(address, *keys_.channel, {}).Describe({});
    if (!catalog) return Silent("receiver " + address.Text(), catalog.error());
    holders_.receivers.push_back({std::move(*catalog), FetcherOf(address)});
    return {};
  }

  Result<> AddSibling(const Endpoint& address) {
    const FrameReader fetch = FetcherOf(address);
    if (const auto answered = fetch({}); !answered)
      return Silent("mirror " + address.Text(), answered.error());
    holders_.mirrors.push_back(fetch);
    return {};
  }

  Result<> AddOwnWal(const Path& data_dir) {
    Disk& disk = RealDisk();
    if (!disk.Exists(data_dir)) return {};
    for (const auto& [number, directory] : TRY(ListDatabases(disk, data_dir))) {
      const std::optional<Branch> branch = TRY(BranchRecord(disk, directory).Load());
      if (!branch) continue;
      const std::shared_ptr<Spool> spool = TRY(Spool::Open(disk, directory / "spool", keys_.verifier));
      holders_.mirrors.emplace_back([branch,
                                     spool](const FetchRequest& request) -> Result<std::vector<Frame>> {
        const auto leg = branch->LegAt(request.from);
        Spool::Cursor cursor;
        return leg ? spool->ReadBatch(leg->first, request.from, leg->second, cursor) : std::vector<Frame>();
      });
    }
    return {};
  }

  Result<> AddVault(const Path& directory) {
    const vault::Store store{&RealDisk(), directory, {keys_.verifier, keys_.exports}};
    if (const Result<> added = AddSignedCopy(store); !added)
      fmt::print(stderr, "Warning: {}\n", added.error().message);
    const Result<> added = AddLastPeriod(store);
    return added ? added : Silent("the vault", added.error());
  }

  Result<> AddSignedCopy(const vault::Store& store) {
    const vault::SignedHistory history = TRY(vault::SignedHistory::Open(store));
    const Result<> read = history.ForEachFrame([&](const Frame& first) -> Result<> {
      holders_.vault = {first.header(), std::bind_front(&vault::SignedHistory::ForEachFrame, history)};
      return Fail("one frame is enough");
    });
    return holders_.vault ? Result<>() : read;
  }

  Result<> AddLastPeriod(const vault::Store& store) {
    if (!RealDisk().Exists(store.directory)) return {};
    const std::vector<vault::Period> periods = TRY(vault::Period::List(store));
    if (periods.empty()) return {};
    if (const auto wal = TRY(vault::PeriodWal::Open(periods.back())); wal->total())
      holders_.last_period = {wal->held(), TRY(wal->FrameHolding(wal->total()->end - 1))->header()};
    return {};
  }

  Keys keys_;
  bool partial_;
  FrameHolders holders_;
};

}  // namespace

Result<> ExportForPlant(const Path& config, const Path& out, bool partial) {
  const Survey survey = TRY(Survey::Of(config, partial));
  std::unique_ptr<ExportDraft> draft;
  std::optional<Progress> progress;
  const auto begin = [&](uint64_t copy_bytes) -> Result<> {
    draft.reset();
    draft = TRY(ExportDraft::Begin(survey.keys(), out));
    progress.emplace("Exporting the base copy", copy_bytes);
    return {};
  };
  Lsn wal_start = 0;
  const auto emit = [&](const Frame& frame) {
    const FrameHeader& header = frame.header();
    progress->Show(header.end - (header.kind == FrameKind::kLog ? std::min(wal_start, header.end) : 0));
    if (header.kind == FrameKind::kCopyEnd) {
      wal_start = header.mark;
      progress.emplace("Exporting WAL", 0);
    }
    return draft->Add(frame);
  };
  const Gathered gathered = TRY(Gather(survey.holders(), survey.keys().verifier, begin, emit));
  progress.reset();
  const std::string end = gathered.chain.DescribeEnd();
  if (!gathered.left_behind.empty() && !partial) {
    return Fail(fmt::format("the WAL after the last whole base copy ends at {}, and does not lead on to the "
                            "newer WAL from {}",
                            end, FormatLsnRanges(gathered.left_behind)),
                "import the missing WAL, or add --partial to rebuild the plant as of that time. Mirrors then "
                "need a reseed");
  }
  TRY(draft->Finish());
  fmt::print(
      "Wrote the base copy of {}, and the WAL up to {}, to {} ({}).\n"
      "Next, run `pgdiode restore --for-plant` on the plant's side.\n",
      FormatTime(gathered.chain.copy()->time), end, out.string(),
      FormatBytes(static_cast<double>(draft->size())));
  return {};
}

}  // namespace pgdiode
