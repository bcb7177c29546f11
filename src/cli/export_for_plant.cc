#include <fmt/ranges.h>

#include "base/units.h"
#include "cli/export_draft.h"
#include "cli/for_plant.h"
#include "cli/lsn_ranges.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "mirror/node/siblings.h"
#include "ops/node/config.h"
#include "ops/node/past_settings.h"
#include "past/keeper/mirror_stores.h"
#include "past/plant/gather.h"
#include "past/vault/signed_copy.h"
#include "past/vault/signed_history.h"

namespace pgdiode {
namespace {

void Warn(const std::string& message) { fmt::print(stderr, "Warning: {}\n", message); }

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
    const auto past = TRY(LoadPastConfig(config));
    if (past && !RealDisk().Exists(past->directory)) Warn(past->directory.string() + " holds no vault");
    TRY(survey.AddStores(
        TRY(MirrorStores::Open(mirror.data_dir, past ? past->directory : Path(), mirror.keys))));
    for (const Endpoint& address : mirror.siblings) TRY(survey.AddSibling(address));
    return survey;
  }

  const Keys& keys() const { return keys_; }
  const std::set<RunId>& only_at_siblings() const { return only_at_siblings_; }
  FrameHolders& holders() { return holders_; }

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

  Result<> Silent(const std::string& node, const Error& error, const std::string& cure = "start it") const {
    const std::string message =
        fmt::format("{} may hold later WAL, and does not give it: {}", node, error.message);
    if (!partial_) return Fail(message, cure + ", or add --partial to go on without it");
    Warn(message);
    return {};
  }

  Result<> AddReceiver(const Endpoint& address) {
    ReceiverClient client(address, *keys_.channel, {});
    Result<Catalog> catalog = client.Describe({});
    if (!catalog) return Silent("receiver " + address.Text(), catalog.error());
    holders_.receivers.push_back({std::move(*catalog), FetcherOf(address)});
    // Without this, less WAL is proven to be abandoned. A receiver of 0.5.0 does not tell it.
    if (const Result<Bytes> heard = client.History()) holders_.order.Add(TRY(ParseRunIds(*heard)));
    return {};
  }

  Result<> AddSibling(const Endpoint& address) {
    const FrameReader fetch = FetcherOf(address);
    if (const auto answered = fetch({}); !answered)
      return Silent("mirror " + address.Text(), answered.error());
    holders_.mirrors.push_back(fetch);
    const std::optional<Branch> branch =
        Branch::Parse(ReceiverClient(address, *keys_.channel, {}).History().value_or(Bytes()));
    if (!branch) {
      return Silent("mirror " + address.Text(), {"it does not say how far it has got"}, "upgrade it");
    }
    NoteBranch(*branch);
    return AddLastFramesOf(address, fetch);
  }

  // Only its own file opens a sibling's waiting WAL and vault. So it says where they end.
  Result<> AddLastFramesOf(const Endpoint& address, const FrameReader& fetch) {
    const Result<std::vector<Frame>> frames = fetch({.run = kLastFramesOfStores});
    if (!frames && frames.error().message.find(Siblings::kNoReceiver) != std::string::npos) {
      Warn(fmt::format("mirror {} is too old to say whether it keeps WAL beyond its database's",
                       address.Text()));
      return {};
    }
    if (!frames) return Silent("mirror " + address.Text(), frames.error(), "export with its own file");
    for (const Frame& frame : *frames) {
      const FrameHeader& header = frame.header();
      const auto holds_run = [&](const FrameHolders::Receiver& holder) {
        return holder.catalog.Find(header.place.segment.run) != nullptr;
      };
      if (std::ranges::none_of(holders_.receivers, holds_run))
        only_at_siblings_.insert(header.place.segment.run);
      RunSummary run{.run = header.place.segment.run, .facts = RunFacts::Of(header)};
      run.held.add(Interval(header.start, header.end));
      holders_.receivers.push_back(
          {{.runs = {run}}, [frame](const FetchRequest&) { return std::vector{frame}; }});
    }
    return {};
  }

  void NoteBranch(const Branch& branch) {
    std::vector<RunId> runs(branch.legs.size());
    std::ranges::transform(branch.legs, runs.begin(), &Branch::Leg::run);
    holders_.order.Add(runs);
    if (branch.tip.point.timeline != 0) holders_.known.push_back(KnownWal::Of(branch));
  }

  Result<> AddStores(const MirrorStores& stores) {
    const auto& [databases, waiting_wal, periods, inbox, held_wal] = stores;
    for (const MirrorStores::Database& database : databases) {
      NoteBranch(database.branch);
      holders_.mirrors.emplace_back([database](const FetchRequest& request) -> Result<std::vector<Frame>> {
        const auto leg = database.branch.LegAt(request.from);
        Spool::Cursor cursor;
        return leg ? database.spool->ReadBatch(leg->first, request.from, leg->second, cursor)
                   : std::vector<Frame>();
      });
    }
    holders_.receivers.push_back({waiting_wal.catalog, waiting_wal.fetch});
    // It holds no WAL, so the WAL that is left behind shows whether it was needed.
    if (!inbox) Warn(inbox.error().message);
    if (!held_wal) TRY(Silent("the vault", held_wal.error()));
    // Only runs that were vouched for come to the vault's disk.
    const std::set<RunId> disowned = waiting_wal.catalog.roll.Disowned();
    for (const Result<MirrorStores::RunStore>& store : {inbox, held_wal}) {
      if (!store) continue;
      holders_.receivers.push_back({store->catalog, store->fetch});
      for (const RunSummary& run : store->catalog.runs) {
        if (!disowned.contains(run.run)) holders_.vouched.insert(run.run);
      }
    }
    return periods ? AddVault(*periods) : Silent("the vault", periods.error());
  }

  // Of its periods, the last that has WAL says how far the plant had got.
  Result<> AddVault(const std::vector<vault::Period>& periods) {
    std::vector<RunId> runs;
    for (const vault::Period& period : periods) {
      if (const Result<> added = AddCopies(period); !added) Warn(added.error().message);
      const Result<> added = AddWal(period, runs);
      if (added) continue;
      if (holders_.periods.empty()) {
        TRY(Silent("the vault", added.error()));
      } else {
        Warn(added.error().message);
      }
    }
    holders_.order.Add(runs);
    return {};
  }

  Result<> AddCopies(const vault::Period& period) {
    for (const SnapshotId& id : TRY(period.SnapshotsAndPatches())) {
      if (!id.signed_copy) continue;
      if (const Result<> added = AddCopy(period, id); !added) Warn(added.error().message);
    }
    return {};
  }

  Result<> AddCopy(const vault::Period& period, const SnapshotId& id) {
    const vault::PinnedCopy copy = TRY(vault::PinnedCopy::Open(period, id));
    holders_.vault_copies.push_back(
        {TRY(vault::FirstCopyFrame(period, id)), std::bind_front(&vault::PinnedCopy::ForEachFrame, copy)});
    return {};
  }

  // Puts the period's runs in front of `runs`.
  Result<> AddWal(const vault::Period& period, std::vector<RunId>& runs) {
    const std::shared_ptr<vault::PeriodWal> wal = TRY(vault::PeriodWal::Open(period));
    if (!wal->total()) return {};
    // Other nodes may have the WAL that is damaged here.
    holders_.periods.emplace_back([wal, said = std::string()](const FetchRequest& request) mutable {
      std::vector<Frame> frames;
      if (!Holds(wal->held(), request.from)) return frames;
      if (Result<Frame> frame = vault::SignedFrameHolding(*wal, request.from)) {
        frames.push_back(std::move(*frame));
      } else if (std::exchange(said, frame.error().message) != frame.error().message) {
        Warn(said);
      }
      return frames;
    });
    std::vector<Branch::Leg> legs;
    for (const vault::ContextId& context : TRY(period.Contexts())) {
      runs.insert(runs.begin() + std::ssize(legs), context.run);
      legs.push_back({context.run, context.from});
    }
    if (holders_.periods.size() > 1) return {};
    const FrameHeader last = TRY(wal->FrameHolding(wal->total()->end - 1))->header();
    legs.push_back({last.place.segment.run, last.start});
    holders_.known.push_back({legs, last.point(), last.time, wal->held()});
    return {};
  }

  Keys keys_;
  bool partial_;
  FrameHolders holders_;
  std::set<RunId> only_at_siblings_;
};

// Runs that nobody has vouched for need not be the obstacle: the plant's own have to wait for a beacon that
// names them. So the cures for a gap are always given.
Error NotLeadingOn(const std::string& end, const Intervals& newer,
                   const std::vector<std::string>& unvouched) {
  Error error{fmt::format("the WAL after the last whole base copy ends at {}, and does not lead on to the "
                          "newer WAL from {}",
                          end, FormatLsnRanges(newer)),
              "import the missing WAL, export with the file of a mirror that holds it, or add --partial to "
              "rebuild the plant as of that time. Mirrors then need a reseed"};
  if (unvouched.empty()) return error;
  error.message += ". Nobody has said whether all of that is the plant's, or some is a clone's";
  error.hint = fmt::format(
      "if the plant sent it, as after a move or a failover, add --plant-run {}. If it "
      "did not, or WAL is still missing, {}",
      fmt::join(unvouched, " --plant-run "), error.hint);
  return error;
}

}  // namespace

Result<> ExportForPlant(const Path& config, const Path& out, bool partial, bool use_patches,
                        const std::set<RunId>& plants_runs) {
  Survey survey = TRY(Survey::Of(config, partial));
  survey.holders().vouched.insert(plants_runs.begin(), plants_runs.end());
  survey.holders().use_patches = use_patches;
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
  const Gathered gathered = TRY(Gather(survey.holders(), survey.keys().verifier.OfThePast(), begin, emit));
  progress.reset();
  const std::string end = gathered.chain.DescribeEnd();
  std::vector<std::string> runs;  // The operator's word would bring these in.
  for (const RunId run : gathered.unvouched) {
    if (!survey.only_at_siblings().contains(run)) runs.push_back(FormatRun(run));
  }
  if (!gathered.left_behind.empty() && !partial) return Fail(NotLeadingOn(end, gathered.left_behind, runs));
  TRY(draft->Finish());
  fmt::print(
      "Wrote the base copy of {}, and the WAL up to {}, to {} ({}).\n"
      "Next, run `pgdiode restore --for-plant` on the plant's side.\n",
      FormatTime(gathered.chain.whole_copy()->time), end, out.string(),
      FormatBytes(static_cast<double>(draft->size())));
  return {};
}

}  // namespace pgdiode
