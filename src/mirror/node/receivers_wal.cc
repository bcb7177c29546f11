#include "mirror/node/receivers_wal.h"

namespace pgdiode {
namespace {

// One that keeps us waiting gets a tenth of our time.
constexpr int kWaitingShare = 10;

}  // namespace

ReceiversWal::ReceiversWal(const MirrorConfig& config, uint64_t system_id, Path notes,
                           const std::stop_token& stop)
    : config_(config), system_id_(system_id), notes_(std::move(notes)) {
  for (const Endpoint& receiver : config.receivers)
    sources_.push_back({ReceiverClient(receiver, *config.keys.channel, stop)});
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

Result<Intervals> ReceiversWal::Survey() {
  Intervals held;
  bool answered = false;
  for (Source& source : sources_) {
    const Instant began = Now();
    source.runs.clear();
    if (began < source.next_survey) continue;
    Result<Catalog> catalog = source.receiver.Describe({});
    if (!catalog) {
      if (sources_.size() > 1) source.next_survey = began + kWaitingShare * (Now() - began);
      continue;
    }
    answered = true;
    for (RunSummary& run : catalog->runs) {
      if (run.facts.is_copy || run.facts.system_id != system_id_) continue;
      held += run.held;
      source.runs.push_back(std::move(run));
    }
  }
  if (!answered) return Fail("no receiver answers");
  return held;
}

std::optional<WalFeed::Chunk> ReceiversWal::ReadFrom(Lsn from) {
  if (!frames_.empty() && frames_.front().header().start != from) frames_.clear();
  for (Source& source : sources_) {
    if (frames_.empty() && !Fetch(source, from)) source.runs.clear();
  }
  if (frames_.empty()) return std::nullopt;
  const Frame frame = std::move(frames_.front());
  frames_.pop_front();
  Result<Frame::Opened> opened = frame.Open();
  if (!opened) return std::nullopt;
  if (std::optional<RightsReport> report = assembler_.Add(opened->notes.rights)) {
    report->merge(rights_);
    rights_ = std::move(*report);
  }
  Bytes& bytes = opened->content;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(from - frame.header().start));
  return WalFeed::Chunk{frame.header().timeline, from, std::move(bytes)};
}

Result<> ReceiversWal::Fetch(Source& source, Lsn from) {
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : source.runs) {
    if (Holds(run.held, from) && (newest == nullptr || run.facts.time > newest->facts.time)) newest = &run;
  }
  if (newest == nullptr) return {};
  for (Frame& frame : TRY(source.receiver.Fetch({newest->run, from}))) {
    const FrameHeader& header = frame.header();
    if (header.kind != FrameKind::kLog || header.start > from || header.end <= from ||
        !frame.SignedBy(config_.keys.verifier)) {
      break;
    }
    from = header.end;
    frames_.push_back(std::move(frame));
  }
  return {};
}

}  // namespace pgdiode
