#include "pagestore/expectation.h"

#include "pagestore/page.h"

namespace pgdiode {
namespace {

constexpr uint8_t kHasRareParts = 0x80;     // Beside the form.
constexpr size_t kMaxImageBytes = 1 << 20;  // No more of a file is ever read at once.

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

template <typename T>
void EncodeArray(ByteWriter& out, const PagedArray<T>& array, Expectation::Encoding encoding) {
  if (encoding == Expectation::Encoding::kPaged) return array.bytes().Encode(out);
  out.U32(array.size());
  for (const T value : array.ToVector()) out.Number(value, sizeof value);
}

template <typename T>
bool ParseArray(ByteReader& in, Expectation::Encoding encoding, BlockCache& blocks, size_t max_size,
                PagedArray<T>& array) {
  if (encoding == Expectation::Encoding::kPaged) {
    std::optional<PagedBytes> bytes = PagedBytes::Parse(blocks, in);
    if (!bytes || bytes->size() % sizeof(T) != 0) return false;
    array = PagedArray<T>(std::move(*bytes));
    return array.size() <= max_size;
  }
  const uint32_t size = in.U32();
  if (size > max_size) return false;
  const ByteView bytes = in.Raw(size * sizeof(T));
  std::vector<T> values(bytes.size() / sizeof(T));
  for (size_t i = 0; i < bytes.size(); ++i) values[i / sizeof(T)] = values[i / sizeof(T)] << 8 | bytes[i];
  array = {blocks, values};
  return true;
}

}  // namespace

uint32_t DigestOfLog(ByteView segment) {
  while (!segment.empty() && segment.back() == 0) segment = segment.first(segment.size() - 1);
  return Crc32c(segment);
}

void Expectation::Encode(ByteWriter& out, Encoding encoding) const {
  const bool rare = !steps.empty() || !early.empty();
  out.U8(form | (rare ? kHasRareParts : 0));
  out.U64(written_at);
  EncodeArray(out, tags, encoding);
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
  EncodeArray(out, image, encoding);
  out.U32(digest);
  if (rare) EncodeRareParts(out, *this);
}

std::optional<Expectation> Expectation::Parse(ByteReader& in, Encoding encoding, BlockCache& blocks) {
  const uint8_t first = in.U8();
  const uint8_t form = first & ~kHasRareParts;
  Expectation file{.form = static_cast<Form>(form), .written_at = in.U64()};
  if (form > kUnlearned || !ParseArray(in, encoding, blocks, kPagesPerSegment, file.tags))
    return std::nullopt;
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    const uint32_t index = in.U32();
    if (index >= file.tags.size()) return std::nullopt;
    Marked& mark = file.marked[index] = {in.U64(), in.U64(), in.U16()};
    const bool has_digest = in.U8();
    if (const uint32_t digest = in.U32(); has_digest) mark.digest = digest;
  }
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) file.rotten.insert(in.U32());
  if (!ParseArray(in, encoding, blocks, kMaxImageBytes, file.image)) return std::nullopt;
  file.digest = in.U32();
  if (first & kHasRareParts) ParseRareParts(in, file);
  return in.ok() ? std::optional(std::move(file)) : std::nullopt;
}

}  // namespace pgdiode
