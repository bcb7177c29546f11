#include "mirror/node/receivers_wal.h"

namespace pgdiode {
namespace {

constexpr Duration kWaitForRepair = 5s;

}  // namespace

ReceiversWal::ReceiversWal(const MirrorConfig& config, uint64_t system_id, const std::stop_token& stop)
    : config_(config), system_id_(system_id) {
  for (const Endpoint& receiver : config.receivers)
    receivers_.emplace_back(receiver, *config.keys.channel, stop);
}

std::optional<WalFeed::Chunk> ReceiversWal::ReadFrom(Lsn from) {
  if (!frames_.empty() && frames_.front().header().start != from) frames_.clear();
  while (frames_.empty()) {
    std::optional<Lsn> after_hole;
    for (size_t tried = 0; frames_.empty() && tried < receivers_.size(); ++tried) {
      if (!Fetch(from, after_hole) || frames_.empty())
        std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
    }
    if (!frames_.empty()) break;
    if (!after_hole || hole_.first != from) hole_ = {from, Now()};
    if (!after_hole || Now() - hole_.second < kWaitForRepair) return std::nullopt;
    from = *after_hole;
  }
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

Result<> ReceiversWal::Fetch(Lsn from, std::optional<Lsn>& after_hole) {
  const Catalog catalog = TRY(receivers_.front().Describe({}));
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (run.facts.is_copy || run.facts.system_id != system_id_) continue;
    if (Holds(run.held, from)) {
      if (newest == nullptr || run.facts.time > newest->facts.time) newest = &run;
    } else if (const auto next = NextAbove(run.held, from)) {
      after_hole = std::min(*next, after_hole.value_or(*next));
    }
  }
  if (newest == nullptr) return {};
  for (Frame& frame : TRY(receivers_.front().Fetch({newest->run, from}))) {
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
