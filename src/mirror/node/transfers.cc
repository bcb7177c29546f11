#include "mirror/node/transfers.h"

#include "link/channel/client.h"
#include "mirror/branch_record.h"
#include "mirror/lending/standby_backup.h"
#include "mirror/node/repairs.h"
#include "mirror/node/transfer_thread.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/copy_check.h"
#include "pagestore/early_releases.h"
#include "pagestore/sibling_pass.h"
#include "primary/backup/backup_archive.h"

namespace pgdiode {
namespace {

constexpr Duration kSiblingPatience = 2min;  // It makes a restartpoint first.
constexpr Duration kSaveInterval = 500ms;
constexpr const char* kControlFile = "global/pg_control";

// The channel limits the size of a message, and an empty one ends a stream.
Result<> SendBytes(Channel& channel, ByteView bytes) {
  constexpr size_t kMessageBytes = 2 * CopyPiece::kBytes;
  for (size_t at = 0; at < bytes.size(); at += kMessageBytes)
    TRY(channel.Send(bytes.subspan(at, std::min(kMessageBytes, bytes.size() - at))));
  return {};
}

Result<> SendStream(Channel& channel, ByteView bytes) {
  TRY(SendBytes(channel, bytes));
  return channel.Send({});
}

Result<Bytes> ReceiveStream(Channel& channel) {
  Bytes whole;
  for (Bytes bytes = TRY(channel.Receive()); !bytes.empty(); bytes = TRY(channel.Receive())) {
    if (whole.size() + bytes.size() > INT32_MAX) return Fail("its list of files is too large");
    ByteWriter(whole).Raw(bytes);
  }
  return whole;
}

Result<PassFiles> ReceivePassFiles(Channel& channel) {
  std::optional<PassFiles> files = ParsePassFiles(TRY(ReceiveStream(channel)));
  if (!files) return Fail("its list of files is malformed");
  return std::move(*files);
}

// Removes all that an attempt made after its last piece.
Result<> KeepOnlyPieces(const Workshop& workshop) {
  for (const std::string& name : TRY(RealDisk().List(workshop.root()))) {
    const Path path = workshop.root() / name;
    if (path != workshop.pgdata() && path != workshop.sums() && name != PassRecord::kPlanName &&
        name != PassRecord::kPositionName)
      TRY(RealDisk().Remove(path));
  }
  return {};
}

Result<> ReceivePass(Channel& channel, const std::string& sibling, const Workshop& workshop, CopyCheck& check,
                     TransferThread& transfer) {
  // Inodes on another machine tell nothing of these pieces.
  const bool goes_on = workshop.sibling() == sibling;
  PassRecord record =
      goes_on ? TRY(PassRecord::Load(RealDisk(), workshop.root())) : PassRecord(RealDisk(), workshop.root());
  TRY(SendStream(channel, EncodePassFiles(record.held())));
  const PassFiles planned = TRY(ReceivePassFiles(channel));
  if (!goes_on) TRY(workshop.Clear());
  TRY(workshop.Make());
  TRY(KeepOnlyPieces(workshop));
  TRY(workshop.NoteSibling(sibling));
  TRY(record.Begin(planned));

  Transfer::Stage stage;
  for (const PassFiles::value_type& file : planned) {
    stage.bytes += UnchangedBytes(file, record.held());
    stage.total_bytes += file.second.bytes;
  }
  if (goes_on)
    spdlog::info("going on with sibling {}: {} MB are here already", sibling, stage.bytes / 1'000'000);
  CopyStore store = TRY(CopyStore::Open(workshop.pgdata(), workshop.sums(), check));
  // No digest covers hints, and the sibling's files may have been put back to another history.
  const auto has_no_hints = [](ByteView page) {
    return HintsHold(page, [](uint32_t, bool) { return false; });
  };
  Instant save_at = Now() + kSaveInterval;
  const auto put = [&](CopyPiece& piece, uint64_t /*position*/) -> Result<> {
    TRY(store.Put(piece, has_no_hints));
    stage.bytes += piece.size();
    transfer.Report(stage);
    if (Now() < save_at && piece.path != kControlFile) return {};
    TRY(store.Sync());
    save_at = Now() + kSaveInterval;
    return record.Advance(piece);
  };
  return store.Finish(TRY(ReadPieces(transfer.Counting([&] { return channel.Receive(); }), put)));
}

// A copy of an unproven database has its damage, and lacks its mark.
Result<> CheckIsNoHeir(const MirrorConfig& config, const Endpoint& sibling, const std::stop_token& stop) {
  for (const auto& [number, database] : TRY(ListDatabases(RealDisk(), config.data_dir))) {
    if (!WasRunByEarlyRelease(PgdataOf(database))) continue;
    const std::optional<Branch> ours = TRY(BranchRecord(RealDisk(), database).Load());
    const auto theirs = Branch::Parse(TRY(ReceiverClient(sibling, *config.keys.channel, stop).History()));
    if (ours && theirs && ours->copy == theirs->copy) {
      return Fail(Error{"its database may be a copy of this one, which a release before 0.4.0 built",
                        "run `pgdiode resend --copy` on the plant, and then `pgdiode reseed` on that sibling",
                        kOldSibling});
    }
  }
  return {};
}

Result<> CopySibling(const MirrorConfig& config, const MirrorContext& context, const Endpoint& sibling,
                     const Workshop& workshop, const Path& directory, EarlyDigestsSlot& early,
                     TransferThread& transfer, const std::stop_token& stop) {
  TRY(CheckIsNoHeir(config, sibling, stop));
  auto channel = TRY(Channel::Connect(sibling, *config.keys.channel, stop));
  channel->SetPatience(kSiblingPatience);
  TRY(BorrowDatabase(*channel));
  TRY(channel->Send({}));
  EarlyDigester digester(context, config.data_dir);
  CopyCheck check(workshop.pgdata(), {}, std::bind_front(&EarlyDigester::NoteOwn, &digester));
  TRY(ReceivePass(*channel, sibling.Text(), workshop, check, transfer));
  TRY(TakeInFromSibling(workshop.pgdata(), [&] { return channel->Receive(); }));
  const auto branch = Branch::Parse(TRY(channel->Receive()));
  if (!branch) return Fail("it no longer knows where the WAL for its copy came from");
  const auto frames = [&]() -> Result<std::vector<Frame>> { return ParseFrames(TRY(channel->Receive())); };
  TRY(Follower::Create(RealDisk(), workshop.root(), *branch, config.keys.verifier, frames));
  channel.reset();

  TRY(check.Prove(TRY(SumsFile::Open(workshop.sums())).found(), transfer.Checking(), stop));
  TRY(check.StampWhatMatchesManifest());
  TRY(MarkInherited(workshop.root()));
  TRY(RealDisk().ReplaceFile(UncomparedMarkOf(workshop.root()), ""));
  TRY(Origin::Of(*branch).Save(RealDisk(), workshop.pgdata()));
  TRY(PassRecord(RealDisk(), workshop.root()).Remove());
  TRY(RealDisk().Remove(workshop.sums()));
  TRY(workshop.MoveTo(directory));
  early.Put(digester.Finish());
  return {};
}

}  // namespace

Result<> BorrowDatabase(Channel& channel) {
  TRY(channel.Send(EncodeRequest(SeedRequest{})));
  const Result<Bytes> consent = channel.Receive();
  if (consent) return {};
  if (consent.error().message != kMalformedRequest) return Fail(consent.error());
  return Fail(Error{"it runs a release that cannot send its database in pieces",
                    "upgrade it, or let this mirror build from the plant's base copy", kOldSibling});
}

std::unique_ptr<Transfer> StartUnpackingCopy(CopyFetcher& fetcher, const Path& directory) {
  return std::make_unique<TransferThread>(
      [&fetcher, directory](TransferThread& transfer, const std::stop_token& stop) -> Result<> {
        const CopySource next = transfer.Counting(fetcher, stop);
        TRY(UnpackBackup(PgdataOf(directory), next));
        while (!TRY(next()).empty()) {
        }
        TRY(TakeIn(PgdataOf(directory), transfer.Checking(), stop));
        return FinishDatabase(RealDisk(), directory, fetcher.branch());
      });
}

std::unique_ptr<Transfer> StartCopyingSibling(const MirrorConfig& config, const MirrorContext& context,
                                              const Endpoint& sibling, const Workshop& workshop,
                                              const Path& directory, EarlyDigestsSlot& early) {
  return std::make_unique<TransferThread>(std::bind_front(CopySibling, std::cref(config), std::cref(context),
                                                          sibling, std::cref(workshop), directory,
                                                          std::ref(early)));
}

Result<> SeedSibling(const SeedRequest& seed, Lifecycle& lifecycle, Prover& prover, Channel& channel,
                     const std::stop_token& stop) {
  // The sibling says what it wants only after the consent, and a repair needs less than a whole copy.
  const Replica::Loan loan = TRY(lifecycle.Lend(Lifecycle::Use::kRepair));
  if (!seed.takes_unflagged_pages && !loan.replica.standby().Status().flags_pages) {
    const Error refusal{"a mirror of release 0.5.1 cannot use the pages of this database",
                        "upgrade the mirror that asks"};
    // That one asks every few seconds, and does not log the answer.
    if (static std::atomic<bool> logged; !logged.exchange(true)) spdlog::warn("{}", refusal.Text());
    return Fail(refusal);
  }
  TRY(prover.CheckUndisputed());
  TRY(channel.Send({}));
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  const std::stop_callback on_recall(loan.recalled, [&] { either.request_stop(); });
  if (Bytes request = TRY(channel.Receive()); !request.empty())
    return ServeRepair(std::move(request), loan.replica, prover, channel, either.get_token());
  const PassFiles held = TRY(ReceivePassFiles(channel));
  TRY(lifecycle.Lend(Lifecycle::Use::kSeed));
  const Path pgdata = PgdataOf(loan.replica.directory());
  StandbyBackup backup = TRY(StandbyBackup::Start(loan.replica, kSiblingPatience, either.get_token()));
  // Now that the backup's restartpoint has put its pages on the disk.
  const TransferThread vouching(
      [&prover](TransferThread& /*thread*/, const std::stop_token& own) { return prover.Vouch(own); });
  const PassPlan plan = TRY(PlanPass(pgdata, backup.start(), WallNow()));
  TRY(SendStream(channel, EncodePassFiles(plan.files)));

  SliceReader reader(pgdata);
  const auto read = [&](CopyPiece& piece) -> Result<bool> {
    const Slice slice = TRY(reader.Read(piece.path, piece.index * kPagesPerPiece, SliceReader::From::kDisk));
    piece.bytes.assign(slice.bytes.begin(), slice.bytes.end());
    if (!HasInvalidPage(slice)) return slice.file_bytes.has_value();
    // The read may have overlapped a write, and the WAL may lack that page's image.
    std::optional<Bytes> bytes = TRY(
        loan.replica.standby().ReadChecked(piece.path, slice.first_page, backup.start(), either.get_token()));
    if (bytes) piece.bytes = std::move(*bytes);
    return bytes.has_value();
  };
  const auto send = [&](ByteView bytes) -> Result<> {
    if (either.stop_requested()) return Fail("stopping");
    TRY(vouching.outcome().value_or(Result<>()));
    return SendBytes(channel, bytes);
  };
  CopyListing listing =
      TRY(SendPass(plan, held, read, [&](const CopyPiece& piece) { return send(piece.Encode()); }));
  const StandbyBackup::End end = TRY(backup.Stop());
  for (const CopyPiece& file : end.files) {
    listing.files[file.path] = file.file_bytes;
    TRY(send(file.Encode()));
  }
  TRY(send(listing.Encode()));
  // Zeros after the listing keep the sibling waiting.
  for (; !vouching.outcome(); Sleep(50ms, either.get_token())) TRY(send(Bytes(1)));
  TRY(*vouching.outcome());
  TRY(channel.Send({}));
  // Before the branch, so that the frames reach as far as the manifest does.
  const ByteSource manifest = TRY(loan.replica.standby().ExportManifest(either.get_token()));
  for (Bytes bytes = TRY(manifest()); !bytes.empty(); bytes = TRY(manifest())) TRY(SendBytes(channel, bytes));
  TRY(channel.Send({}));
  const Branch offshoot = loan.replica.Offshoot(end.timeline, backup.start(), end.lsn);
  TRY(channel.Send(offshoot.Encode()));
  return loan.replica.SendFrames(
      offshoot, [&](const std::vector<Frame>& frames) { return channel.Send(EncodeFrames(frames)); });
}

}  // namespace pgdiode
