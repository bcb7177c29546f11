#include "past/keeper/vault_inbox.h"

#include "mirror/seed_order.h"
#include "past/keeper/receivers_copy.h"

namespace pgdiode {
namespace {

constexpr uint32_t kFileBytes = 16 << 20;

// The newest copy whose start the receivers hold, unless they hold all of it.
const RunSummary* FindArriving(const Outlook& outlook) {
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : outlook.catalog.runs) {
    if (ReceiversCopy::SuitsVault(run, outlook) && (newest == nullptr || run.facts.time > newest->facts.time))
      newest = &run;
  }
  const bool arriving = newest != nullptr && Holds(newest->held, 0) && !newest->CompleteCopy() &&
                        EarlierPasses(*newest, outlook.catalog.runs).empty() &&
                        !CannotFinish(newest->run, 0, outlook);
  return arriving ? newest : nullptr;
}

}  // namespace

// Copies of the vault leave out names with that ending.
VaultInbox::VaultInbox(const MirrorConfig& config, const vault::Store& vault, const vault::Space& space)
    : config_(config),
      store_{vault.disk, vault.directory / (std::string("inbox") + vault::kUnfinished), vault.keys},
      space_(space) {}

Result<> VaultInbox::Clear() {
  arriving_.reset();
  whole_.Set(nullptr);
  TRY(store_.disk->Remove(store_.directory));
  clear_ = true;
  return {};
}

Result<bool> VaultInbox::Step(const Outlook& outlook, const std::stop_token& stop) {
  const RunSummary* copy = FindArriving(outlook);
  const auto whole = whole_.Get();
  if (const Collection* held = whole ? whole.get() : arriving_ ? &*arriving_ : nullptr) {
    const RunId run = held->copy.run;
    const RunSummary* offered = outlook.catalog.Find(run);
    // The vault needs as much room again to take the copy, and its WAL comes first.
    const bool hopeless = !whole && (space_.room() < held->stored_bytes ||
                                     CannotFinish(run, ReachFrom(held->copy.held, 0), outlook));
    if (hopeless) {
      spdlog::info("the vault collects base copy {} no further, for lack of room or of its rest",
                   FormatRun(run));
      released_ = run;
    }
    const RunSummary* complete = ReceiversCopy::Newest(outlook, held->copy.facts.system_id);
    const auto is_newer = [&](const RunSummary* other) {
      return other != nullptr && other->run != run && other->facts.time > held->copy.facts.time;
    };
    if (released_ == run || is_newer(copy) || is_newer(complete) ||
        (offered != nullptr && offered->CompleteCopy())) {
      TRY(Clear());
    } else if (!whole && offered != nullptr && Holds(offered->held, ReachFrom(held->copy.held, 0))) {
      TRY(Collect(outlook, *offered, stop));
      return arriving_ && Holds(offered->held, ReachFrom(arriving_->copy.held, 0));
    }
    return false;
  }
  if (!clear_ && Resume().value_or(false)) return true;
  if (!clear_) TRY(Clear());
  if (copy == nullptr || copy->run == released_ || space_.room() / 2 < kFileBytes) return false;
  clear_ = false;
  TRY(store_.disk->MakeDirectories(store_.directory));
  arriving_ = {TRY(vault::Period::Create(store_)), {copy->run, copy->facts}};
  return true;
}

Result<> VaultInbox::Collect(const Outlook& outlook, const RunSummary& copy, const std::stop_token& stop) {
  ReceiversCopy receivers(config_, *this, outlook, copy, stop);
  const uint64_t start = ReachFrom(arriving_->copy.held, 0);
  const uint64_t limit = ReachFrom(copy.held, start);
  vault::SealedWriter file = TRY(vault::SealedWriter::Create(arriving_->files, vault::DataName(start)));
  uint64_t end = start;
  while (end < limit && file.size() < kFileBytes) {
    for (const Frame& frame : TRY(receivers.Fetch(copy.run, end, limit))) {
      const FrameHeader& header = frame.header();
      if (header.start > end || header.end <= end || !frame.SignedBy(store_.keys.verifier)) break;
      TRY(file.Add(frame.bytes(), vault::Compression::kNone));
      arriving_->copy.facts.Merge(RunFacts::Of(header));
      end = header.end;
    }
  }
  TRY(file.Finish({}));
  arriving_->starts.insert(start);
  arriving_->stored_bytes += file.size();
  arriving_->copy.held.add(Interval(start, end));
  PublishIfWhole();
  return {};
}

// Each file was durable before the next was begun, so the last tells how far they reach.
Result<bool> VaultInbox::Resume() {
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  if (periods.size() != 1) return false;
  Collection found{periods.front()};
  const std::vector<vault::DataId> starts = TRY(found.files.DataFiles());
  if (starts.empty() || starts.front() != 0) return false;
  TRY(found.files.RemoveUnfinishedSnapshots());
  const auto last = TRY(vault::SealedReader::Open(found.files, vault::DataName(starts.back())));
  TRY(last.ForEachBlock([&](const vault::SealedReader::Block& block) -> Result<> {
    const std::optional<Frame> frame = Frame::Parse(block.content);
    if (!frame || !frame->SignedBy(store_.keys.verifier)) return last.Malformed();
    found.copy.run = frame->header().place.segment.run;
    found.copy.facts.Merge(RunFacts::Of(frame->header()));
    found.copy.held.add(Interval(0, frame->header().end));
    return {};
  }));
  found.starts = {starts.begin(), starts.end()};
  for (const uint64_t start : starts)
    found.stored_bytes += TRY(vault::SealedReader::Open(found.files, vault::DataName(start))).size();
  arriving_ = std::move(found);
  PublishIfWhole();
  return true;
}

void VaultInbox::PublishIfWhole() {
  if (arriving_->copy.CompleteCopy())
    whole_.Set(std::make_shared<const Collection>(*std::exchange(arriving_, std::nullopt)));
}

Outlook VaultInbox::AddTo(Outlook outlook) const {
  if (const auto whole = whole_.Get()) AddRun(whole->copy, outlook.catalog.runs);
  return outlook;
}

bool VaultInbox::Has(RunId copy) const {
  const auto whole = whole_.Get();
  return whole && whole->copy.run == copy;
}

Result<std::vector<Frame>> VaultInbox::Read(uint64_t position) const {
  const auto whole = whole_.Get();
  if (!whole) return Fail("the copy has left the vault's inbox");
  const uint64_t start = *std::prev(whole->starts.upper_bound(position));
  const vault::SealedReader file = TRY(vault::SealedReader::Open(whole->files, vault::DataName(start)));
  std::vector<Frame> frames;
  TRY(file.ForEachBlock([&](const vault::SealedReader::Block& block) -> Result<> {
    std::optional<Frame> frame = Frame::Parse(block.content);
    if (!frame) return file.Malformed();
    if (frame->header().end > position) frames.push_back(std::move(*frame));
    return {};
  }));
  if (frames.empty()) return file.Malformed();
  return frames;
}

}  // namespace pgdiode
