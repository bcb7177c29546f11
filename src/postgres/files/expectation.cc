#include "postgres/files/expectation.h"

#include "postgres/files/page.h"

namespace pgdiode {
namespace {

constexpr uint8_t kHasRareParts = 0x80;  // Beside the form.

void ParseRareParts(ByteReader& in, Expectation& file) {
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    std::vector<Expectation::Step>& steps = file.steps[in.U32()];
    for (uint32_t more = in.U32(); more > 0 && in.ok(); --more) steps.push_back({in.U64(), in.U16()});
  }
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) file.early.insert(in.U32());
}

void EncodeRareParts(ByteWriter& out, const Expectation& file) {
  out.U32(file.steps.size());
  for (const auto& [index, steps] : file.steps) {
    out.U32(index);
    out.U32(steps.size());
    for (const Expectation::Step& step : steps) {
      out.U64(step.lsn);
      out.U16(step.before);
    }
  }
  out.U32(file.early.size());
  for (const uint32_t offset : file.early) out.U32(offset);
}

}  // namespace

uint32_t DigestOfLog(ByteView segment) {
  while (!segment.empty() && segment.back() == 0) segment = segment.first(segment.size() - 1);
  return Crc32c(segment);
}

void Expectation::Encode(ByteWriter& out) const {
  const bool rare = !steps.empty() || !early.empty();
  out.U8(form | (rare ? kHasRareParts : 0));
  out.U64(written_at);
  out.U32(tags.size());
  for (const PageTag tag : tags) out.U16(tag);
  out.U32(marked.size());
  for (const auto& [index, mark] : marked) {
    out.U32(index);
    out.U64(mark.first);
    out.U64(mark.last);
    out.U16(mark.before);
    out.U8(mark.digest.has_value());
    out.U32(mark.digest.value_or(0));
  }
  out.U32(rotten.size());
  for (const uint32_t index : rotten) out.U32(index);
  out.Sized(image);
  out.U32(digest);
  if (rare) EncodeRareParts(out, *this);
}

std::optional<Expectation> Expectation::Parse(ByteReader& in) {
  const uint8_t first = in.U8();
  const uint8_t form = first & ~kHasRareParts;
  Expectation file{.form = static_cast<Form>(form), .written_at = in.U64()};
  const uint32_t pages = in.U32();
  if (form > kUnlearned || pages > kPagesPerSegment) return std::nullopt;
  file.tags.resize(pages);
  for (PageTag& tag : file.tags) tag = in.U16();
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    const uint32_t index = in.U32();
    if (index >= pages) return std::nullopt;
    Marked& mark = file.marked[index] = {in.U64(), in.U64(), in.U16()};
    const bool has_digest = in.U8();
    if (const uint32_t digest = in.U32(); has_digest) mark.digest = digest;
  }
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) file.rotten.insert(in.U32());
  const ByteView image = in.Sized();
  file.image.assign(image.begin(), image.end());
  file.digest = in.U32();
  if (first & kHasRareParts) ParseRareParts(in, file);
  return in.ok() ? std::optional(std::move(file)) : std::nullopt;
}

}  // namespace pgdiode
