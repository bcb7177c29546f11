#include "pagestore/wal_tracer.h"

#include "pgformat/native.h"

namespace pgdiode {

WalTracer::WalTracer(Manifest& manifest, const Server& server, Lsn redo)
    : manifest_(manifest),
      visible_is_unforeseen_(server.version < 140007 ||
                             (server.version >= 150000 && server.version < 150002)),
      effects_(server.version / 10000, server.catalog_version),
      scanner_(server.layout, server.layout.SegmentStart(
                                  std::min(std::max(redo, manifest.stand_in()), manifest.position()))) {
  scanner_.Gather(SIZE_MAX);
  manifest.Rewind(redo);
}

Result<> WalTracer::Feed(ByteView next) {
  const EffectReader::Sink sink = [this](const Effect& effect) { Apply(effect); };
  Result<> traced;
  TRY(scanner_.Feed(next, [&](const WalRecord& record) {
    if (const char* fault = traced ? Trace(record, sink) : nullptr)
      traced = Fail(fmt::format("the WAL record at {} {}", FormatLsn(record.start), fault));
  }));
  return traced;
}

const char* WalTracer::Trace(const WalRecord& record, const EffectReader::Sink& sink) {
  const ByteView bytes = scanner_.bytes();
  if (RecordCrc(bytes) != LoadNative<uint32_t>(bytes, offsetof(RecordHeader, crc)))
    return "fails its checksum";
  if (!effects_.Read(bytes, sink)) return "is malformed";
  if (manifest_.blocks().failed()) return "needs a block of the page map that cannot be read";
  manifest_.Advance(record.end);
  if (record.rmid == RecordHeader::kXlog && IsCheckpoint(bytes)) last_checkpoint_ = record.end;
  return nullptr;
}

void WalTracer::Apply(const Effect& effect) {
  const Lsn end = scanner_.record_end();
  const auto* page = std::get_if<effect::Page>(&effect);
  if (page == nullptr || page->how != effect::Page::kMadeVisible) return manifest_.Apply(effect, end);
  if (const Lsn after = manifest_.head().map_only_after; after != 0 && end > after)
    return manifest_.Apply(effect::MapBit{page->path, page->index}, end);
  if (!visible_is_unforeseen_) return manifest_.Apply(effect, end);
  manifest_.Apply(effect::Page{page->path, page->index, effect::Page::kUnforeseen, true}, end);
}

}  // namespace pgdiode
