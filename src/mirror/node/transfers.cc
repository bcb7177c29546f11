#include "mirror/node/transfers.h"

#include "mirror/node/transfer_thread.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"
#include "postgres/client/backup_archive.h"
#include "postgres/files/take_in.h"

namespace pgdiode {
namespace {

constexpr Duration kSiblingPatience = 2min;  // It makes a restartpoint first.

Result<> SendInPieces(Channel& channel, ByteView bytes) {
  constexpr size_t kPieceBytes = 1 << 20;
  for (size_t at = 0; at < bytes.size(); at += kPieceBytes)
    TRY(channel.Send(bytes.subspan(at, std::min(kPieceBytes, bytes.size() - at))));
  return channel.Send({});
}

Result<Bytes> ReceiveInPieces(Channel& channel) {
  Bytes whole;
  for (Bytes piece = TRY(channel.Receive()); !piece.empty(); piece = TRY(channel.Receive())) {
    if (whole.size() + piece.size() > INT32_MAX) return Fail("its manifest is too large");
    whole.insert(whole.end(), piece.begin(), piece.end());
  }
  return whole;
}

Result<> Unpack(const Path& directory, const std::function<Result<Bytes>()>& next) {
  TRY(UnpackBackup(PgdataOf(directory), next));
  while (!TRY(next()).empty()) {
  }
  return {};
}

}  // namespace

std::unique_ptr<Transfer> StartUnpackingCopy(const MirrorConfig& config, CopyFetcher& fetcher,
                                             const Path& directory) {
  return std::make_unique<TransferThread>(
      [&config, &fetcher, directory](TransferThread& transfer, const std::stop_token& stop) -> Result<> {
        TRY(Unpack(directory, transfer.Counting(fetcher, stop)));
        TRY(TakeIn(
            PgdataOf(directory), [](uint64_t, uint64_t) {}, stop));
        return FinishDatabase(RealDisk(), directory, fetcher.branch(), config.keys.verifier);
      });
}

std::unique_ptr<Transfer> StartCopyingSibling(const MirrorConfig& config, const Endpoint& sibling,
                                              const Path& directory) {
  return std::make_unique<TransferThread>(
      [&config, sibling, directory](TransferThread& transfer, const std::stop_token& stop) -> Result<> {
        const auto channel = TRY(Channel::Connect(sibling, *config.keys.channel, stop));
        channel->SetPatience(kSiblingPatience);
        TRY(channel->Send(EncodeRequest(SeedRequest{})));
        TRY(Unpack(directory, transfer.Counting([&] { return channel->Receive(); })));
        TRY(TakeInFromSibling(PgdataOf(directory), TRY(ReceiveInPieces(*channel))));
        TRY(MarkInherited(directory));
        TRY(RealDisk().ReplaceFile(UncomparedMarkOf(directory), ""));
        const auto branch = Branch::Parse(TRY(channel->Receive()));
        if (!branch) return Fail("it no longer knows where the WAL for its copy came from");
        return FinishDatabase(
            RealDisk(), directory, *branch, config.keys.verifier,
            [&]() -> Result<std::vector<Frame>> { return ParseFrames(TRY(channel->Receive())); });
      });
}

Result<> SeedSibling(const Replica::Loan& loan, Prover& prover, Channel& channel,
                     const std::stop_token& stop) {
  TRY(prover.CheckUndisputed());
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  const std::stop_callback on_recall(loan.recalled, [&] { either.request_stop(); });
  BackupStart start;
  std::optional<TransferThread> vouching;
  const auto begin = [&](const BackupStart& begun) -> Result<> {
    start = begun;
    // Now that the backup's restartpoint has put its pages on the disk.
    vouching.emplace(
        [&prover](TransferThread& /*thread*/, const std::stop_token& own) { return prover.Vouch(own); });
    return {};
  };
  const auto send = [&](ByteView piece) -> Result<> {
    if (vouching) TRY(vouching->outcome().value_or(Result<>()));
    return piece.empty() ? Result<>() : channel.Send(piece);
  };
  const Lsn end = TRY(StreamBaseBackup(loan.replica.standby().private_conninfo(),
                                       {.max_bytes_per_second = 256 << 20}, begin, send, either.get_token()));
  // Zeros after the archive's end keep the sibling waiting.
  while (!vouching->outcome()) TRY(Sleep(50ms, either.get_token()) ? send(Bytes(512)) : Fail("stopping"));
  TRY(*vouching->outcome());
  TRY(channel.Send({}));
  // Before the branch, so that the frames reach as far as the manifest does.
  TRY(SendInPieces(channel, TRY(loan.replica.standby().ExportManifest(either.get_token()))));
  const Branch offshoot = loan.replica.Offshoot(start.timeline, start.start, end);
  TRY(channel.Send(offshoot.Encode()));
  return loan.replica.SendFrames(
      offshoot, [&](const std::vector<Frame>& frames) { return channel.Send(EncodeFrames(frames)); });
}

}  // namespace pgdiode
