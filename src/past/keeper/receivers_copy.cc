#include "past/keeper/receivers_copy.h"

namespace pgdiode {

bool ReceiversCopy::SuitsVault(const RunSummary& run, const Outlook& outlook) {
  return run.facts.is_copy && run.facts.basis.pieces && !run.facts.is_patch() &&
         outlook.plants != Plants::kTwo && !outlook.shunned.contains(run.run);
}

const RunSummary* ReceiversCopy::Newest(const Outlook& outlook, uint64_t system_id) {
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : outlook.catalog.runs) {
    const RunFacts& facts = run.facts;
    if (SuitsVault(run, outlook) && facts.system_id == system_id &&
        (newest == nullptr || facts.time > newest->facts.time) && HasAllPasses(run, outlook.catalog.runs)) {
      newest = &run;
    }
  }
  return newest;
}

ReceiversCopy::ReceiversCopy(const MirrorConfig& config, const VaultInbox& inbox, const Outlook& outlook,
                             RunSummary copy, const std::stop_token& stop)
    : inbox_(inbox), verifier_(config.keys.verifier), copy_(std::move(copy)), passes_{{copy_.run}} {
  for (const EarlierPass& pass : EarlierPasses(copy_, outlook.catalog.runs))
    passes_.insert(passes_.begin(), {pass.run, pass.bytes});
  for (const Endpoint& receiver : config.receivers)
    receivers_.emplace_back(receiver, *config.keys.channel, stop);
}

Result<std::vector<Frame>> ReceiversCopy::Fetch(RunId run, uint64_t position, uint64_t until) {
  if (inbox_.Has(run)) return inbox_.Read(position);
  for (size_t tried = 0; tried < receivers_.size(); ++tried) {
    auto frames = receivers_.front().Fetch({run, position, until});
    if (frames && !frames->empty()) {
      const FrameHeader& first = frames->front().header();
      if (first.place.segment.run == run && first.start <= position && first.end > position &&
          frames->front().SignedBy(verifier_))
        return frames;
    }
    std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
  }
  return Fail(fmt::format("no receiver that answers has byte {} of base copy {}", position, FormatRun(run)));
}

Result<ReceiversCopy::Facts> ReceiversCopy::ReadFacts() {
  const uint64_t size = copy_.facts.copy_size;
  const FrameNotes first = TRY(TRY(Fetch(copy_.run, 0, 1)).front().Notes());
  const Frame last = TRY(Fetch(copy_.run, size - 1, size)).front();
  const Lsn consistent_at = TRY(last.Notes()).consistent_at;
  return Facts{last.header().mark, consistent_at, first.log_run, first.inventory};
}

Result<vault::NewSnapshot> ReceiversCopy::Store(const vault::Period& period,
                                                const vault::SnapshotWriter::Options& options) {
  vault::SignedCopyWriter writer(period, passes_, options);
  while (!writer.stored()) {
    const RunId run = writer.run();
    for (const Frame& frame : TRY(Fetch(run, writer.position(), UINT64_MAX))) {
      if (writer.run() == run) TRY(writer.Add(frame));
    }
  }
  return *writer.stored();
}

}  // namespace pgdiode
