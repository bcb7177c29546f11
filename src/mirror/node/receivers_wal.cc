#include "mirror/node/receivers_wal.h"

#include "link/channel/client.h"

namespace pgdiode {

ReceiversWal::ReceiversWal(const MirrorConfig& config, const Sources& sources, uint64_t system_id, Path notes,
                           const std::stop_token& stop)
    : sources_(sources), system_id_(system_id), reader_(config.keys.verifier), notes_(std::move(notes)) {
  for (const Endpoint& receiver : config.receivers)
    reader_.AddReceiver(std::make_shared<ReceiverClient>(receiver, *config.keys.channel, stop));
  // What a missing or damaged file held is found again, if a receiver has it.
  const std::string text = RealDisk().ReadFile(notes_).value_or("");
  for (ByteReader in(AsBytes(text)); in.ok() && !in.rest().empty();) {
    if (std::optional<RightsReport> report = assembler_.Add(in.Sized())) rights_ = std::move(*report);
  }
  saved_ = std::make_shared<RightsReport>(rights_);
  saver_ = StartThread("revocations", [this](const std::stop_token& end) {
    while (Sleep(200ms, end)) {
      const uint64_t seen = changed_.count();
      if (Save()) changed_.Wait(seen, Now() + 1h, end);
    }
  });
}

ReceiversWal::~ReceiversWal() {
  saver_ = {};
  Save();
}

bool ReceiversWal::Save() {
  const std::shared_ptr<const RightsReport> wanted = wanted_.Get();
  if (!wanted || wanted == saved_) return true;
  Bytes bytes;
  for (const Bytes& piece : CutIntoPieces(*wanted)) ByteWriter(bytes).Sized(piece);
  if (*wanted == *saved_ || RealDisk().ReplaceFile(notes_, AsText(bytes))) saved_ = wanted;
  return saved_ == wanted;
}

Result<Intervals> ReceiversWal::Survey() { return HeldLog(TRY(reader_.Survey()), system_id_); }

std::optional<WalFeed::Chunk> ReceiversWal::ReadFrom(Lsn from) {
  // An empty branch, since a revocation counts even on a history that this mirror cannot follow.
  if (!reader_.Buffered(from) &&
      !reader_.Fetch(from, {.layout = {.system_id = system_id_}}, sources_.live_runs()))
    return std::nullopt;
  auto taken = reader_.Take();
  if (!taken) return std::nullopt;
  auto& [chunk, notes] = *taken;
  if (std::optional<RightsReport> report = assembler_.Add(notes.rights)) {
    report->merge(rights_);
    rights_ = std::move(*report);
  }
  return std::move(chunk);
}

}  // namespace pgdiode
