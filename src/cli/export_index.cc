#include "cli/export_index.h"

namespace pgdiode {
namespace {

constexpr uint64_t kBatchBytes = 4 << 20;
constexpr uint64_t kBatchWalBytes = 16 << 20;  // A frame of zeros is tiny, but is still work for a mirror.

}  // namespace

void ExportIndex::Add(const FrameHeader& header, uint64_t offset, uint64_t end_offset) {
  offer_.Add(header);
  const RunId run = header.place.segment.run;
  const Batch* last = batches_.empty() ? nullptr : &batches_.back();
  if (!last || last->run != run || last->end != header.start || last->end_offset != offset ||
      offset - last->offset >= kBatchBytes || last->end - last->start >= kBatchWalBytes)
    batches_.push_back({.run = run, .start = header.start, .offset = offset});
  batches_.back().end = header.end;
  batches_.back().end_offset = end_offset;
}

Result<std::vector<Frame>> ExportIndex::Read(const FetchRequest& request) {
  std::vector<Frame> frames;
  const auto batch = std::ranges::find_if(batches_, [&](const Batch& any) {
    return any.run == request.run && any.start <= request.from && request.from < any.end;
  });
  if (batch == batches_.end()) return frames;
  for (reader_.Seek(batch->offset); reader_.offset() < batch->end_offset;) {
    auto frame = TRY(reader_.Next());
    if (!frame) {
      return Fail(fmt::format("the export can no longer be read at byte {}", reader_.offset()),
                  "copy or export it again");
    }
    if (frame->header().start >= request.until) break;
    if (frame->header().end > request.from) frames.push_back(std::move(*frame));
  }
  return frames;
}

}  // namespace pgdiode
