#include "sender/refit.h"

#include <spdlog/spdlog.h>

#include "codec/coding/reed_solomon.h"
#include "sender/spare_run.h"

namespace pgdiode {
namespace {

// The segment's frames, or none unless all of them can be signed again.
Result<std::vector<Frame>> FramesToRefit(Spool& spool, const SegmentId& id, uint32_t symbol_size,
                                         const Verifier& verifier) {
  std::vector<Frame> frames;
  Spool::Cursor cursor;
  for (const Stretch& stretch : spool.Index(id).stretches) {
    for (uint64_t at = stretch.start; at < stretch.stop; at = frames.back().header().end) {
      auto frame = TRY(spool.Read(id.run, at, cursor));
      // Whoever can write to the disk must not get a signature for it.
      if (!frame || !frame->SignedBy(verifier) ||
          FrameBody(*frame).Symbols(symbol_size) > kMaxReedSolomonSymbols) {
        return std::vector<Frame>();
      }
      frames.push_back(std::move(*frame));
    }
  }
  return frames;
}

}  // namespace

Result<std::set<RunId>> Refit(Spool& spool, const FrameLimits& limits, const Signer& signer,
                              const std::function<uint64_t()>& random) {
  std::set<RunId> left;
  for (const RunSummary& run : spool.Runs()) {
    std::optional<RunWriter> writer;
    uint64_t end = 0;
    for (const SegmentId& id : spool.Segments(run.run)) {
      const SegmentIndex index = spool.Index(id);
      if (index.stretches.empty() || index.symbol_size <= limits.symbol_size) continue;
      std::vector<Frame> frames;
      if (!run.facts.is_copy) frames = TRY(FramesToRefit(spool, id, limits.symbol_size, signer.verifier()));
      if (frames.empty()) {
        left.insert(run.run);
        continue;
      }
      for (const Frame& frame : frames) {
        if (std::exchange(end, frame.header().end) != frame.header().start || !writer) {
          // As with a spare's run, no receiver has had it live.
          writer.emplace(RunIdentity(random(), true), limits, signer);
          spdlog::info("signing run {} again as run {}, from {}, for the lower link.max_payload_bytes",
                       FormatRun(run.run), FormatRun(writer->run()), FormatLsn(frame.header().start));
        }
        const Frame smaller = writer->Sign(frame.header(), FrameBody(frame));
        TRY(spool.Put(smaller));
        spool.Stamp(smaller.header().place.segment, {index.stamps.sent});
      }
      TRY(spool.Sync());
      TRY(spool.Drop(id));
    }
  }
  return left;
}

}  // namespace pgdiode
