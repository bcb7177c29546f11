#include "postgres/files/wal_tracer.h"

#include "postgres/wal/native.h"

namespace pgdiode {

WalTracer::WalTracer(Manifest& manifest, const Server& server, Lsn redo)
    : manifest_(manifest),
      server_(server),
      effects_(server.version / 10000, server.catalog_version),
      scanner_(server.layout, server.layout.SegmentStart(std::min(redo, manifest.position()))),
      held_from_(scanner_.position()) {
  manifest.Rewind(redo);
}

Result<> WalTracer::Feed(ByteView next) {
  held_.insert(held_.end(), next.begin(), next.end());
  Result<> traced;
  TRY(scanner_.Feed(next, [&](const WalRecord& record) {
    if (traced) traced = Trace(record);
  }));
  const Lsn done = std::max(held_from_, scanner_.record_end());
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(done - std::exchange(held_from_, done)));
  // One record can have a gigabyte.
  constexpr size_t kKeptBytes = 4 << 20;
  if (held_.capacity() > std::max(kKeptBytes, 8 * held_.size())) held_.shrink_to_fit();
  if (joined_.capacity() > kKeptBytes) joined_ = Bytes();
  return traced;
}

Result<> WalTracer::Trace(const WalRecord& record) {
  joined_.clear();
  ForEachPart(server_.layout, record, [&](Lsn at, size_t size) {
    const ByteView part = ByteView(held_).subspan(at - held_from_, size);
    joined_.insert(joined_.end(), part.begin(), part.end());
  });
  if (RecordCrc(joined_) != LoadNative<RecordHeader>(joined_, 0).crc)
    return Fail(fmt::format("the WAL record at {} fails its checksum", FormatLsn(record.start)));
  const Result<> read = effects_.Read(joined_, [this, &record](const Effect& effect) {
    // Before 14.7 and 15.2, whether the page's LSN moves depends on the plant.
    const bool old = server_.version < 140007 || (server_.version >= 150000 && server_.version < 150002);
    const auto* page = std::get_if<effect::Page>(&effect);
    if (!old || page == nullptr || page->how != effect::Page::kMadeVisible)
      return manifest_.Apply(effect, record.end);
    manifest_.Apply(effect::Page{page->path, page->index, effect::Page::kUnforeseen, true}, record.end);
  });
  if (!read) return Fail(fmt::format("the WAL record at {} is malformed", FormatLsn(record.start)));
  manifest_.Advance(record.end);
  if (IsCheckpoint(joined_)) last_checkpoint_ = record.end;
  return {};
}

}  // namespace pgdiode
