#include "lake/parquet/chunk_encoder.h"

#include <algorithm>
#include <span>

#include "lake/parquet/thrift_writer.h"

namespace pgdiode::parquet {
namespace {

constexpr int kZstdLevel = 3;  // Level 9 saves 6% at most.
// Longer bounds are left out, so that waveforms and documents do not swell the footer.
constexpr size_t kMaxBoundBytes = 256;

// Zeros pad the values to `stored`, which is a multiple of 8.
template <typename T>
void PackBits(std::string& out, std::span<const T> values, size_t stored, size_t bits) {
  const size_t end = out.size() + stored * bits / 8;
  unsigned __int128 held = 0;
  size_t held_bits = 0;
  for (const T value : values) {
    held |= static_cast<unsigned __int128>(static_cast<std::make_unsigned_t<T>>(value)) << held_bits;
    held_bits += bits;
    if (held_bits < 64) continue;
    AppendLittleEndian(out, static_cast<uint64_t>(held), 8);
    held >>= 64;
    held_bits -= 64;
  }
  AppendLittleEndian(out, static_cast<uint64_t>(held), 8);
  out.resize(end);
}

// Parquet's hybrid of repeated values and packed bits, as one run of either kind. zstd finds shorter runs.
template <typename T>
std::string Run(const std::vector<T>& values, size_t bits) {
  std::string out;
  if (std::ranges::count(values, values[0]) == std::ssize(values)) {
    AppendVarint(out, values.size() << 1);
    AppendLittleEndian(out, values[0], (bits + 7) / 8);
  } else {
    const size_t eights = (values.size() + 7) / 8;
    AppendVarint(out, eights << 1 | 1);
    PackBits<T>(out, values, eights * 8, bits);
  }
  return out;
}

// DELTA_BINARY_PACKED. Differences wrap around in the type's width, as the format demands.
std::string Deltas(const std::vector<int64_t>& values, size_t width) {
  std::string out;
  for (const size_t number : {kDeltaBlock, kDeltaMiniblocks, values.size()}) AppendVarint(out, number);
  AppendZigzag(out, values[0]);
  for (size_t first = 1; first < values.size(); first += kDeltaBlock) {
    const size_t count = std::min(kDeltaBlock, values.size() - first);
    std::array<uint64_t, kDeltaBlock> deltas{};
    int64_t least = INT64_MAX;
    for (size_t i = 0; i < count; ++i) {
      deltas[i] = static_cast<uint64_t>(values[first + i]) - values[first + i - 1];
      if (width == 4) deltas[i] = static_cast<int32_t>(deltas[i]);
      least = std::min(least, static_cast<int64_t>(deltas[i]));
    }
    std::array<uint64_t, kDeltaMiniblocks> used_bits{};
    for (size_t i = 0; i < count; ++i) used_bits[i / kDeltaMiniblock] |= deltas[i] -= least;
    AppendZigzag(out, least);
    for (const uint64_t used : used_bits) out += static_cast<char>(std::bit_width(used));
    for (size_t i = 0; i < count; i += kDeltaMiniblock) {
      PackBits<uint64_t>(out, std::span(deltas).subspan(i, kDeltaMiniblock), kDeltaMiniblock,
                         std::bit_width(used_bits[i / kDeltaMiniblock]));
    }
  }
  return out;
}

void AppendPage(EncodedChunk& chunk, ZSTD_CCtx* zstd, PageType type, size_t values, std::string_view body) {
  CHECK(body.size() <= kMaxPageBytes);
  std::string packed(ZSTD_compressBound(body.size()), '\0');
  const size_t packed_bytes =
      ZSTD_compressCCtx(zstd, packed.data(), packed.size(), body.data(), body.size(), kZstdLevel);
  CHECK(!ZSTD_isError(packed_bytes));

  const bool data = type == PageType::kData;
  StructWriter detail;
  detail.I32(1, values).I32(2, data ? chunk.encoding : Encoding::kPlain);
  if (data) detail.I32(3, Encoding::kRle).I32(4, Encoding::kRle);
  const std::string header = StructWriter()
                                 .I32(1, type)
                                 .I32(2, body.size())
                                 .I32(3, packed_bytes)
                                 .Child(data ? 5 : 7, detail.End())
                                 .End();
  chunk.pages.append(header).append(packed, 0, packed_bytes);
  chunk.plain_bytes += header.size() + body.size();
  if (!data) chunk.dictionary_bytes = chunk.pages.size();
}

}  // namespace

struct ChunkEncoder::Dictionary {
  size_t entries = 0;
  std::string plain;
  std::string indexes;  // As a data page has them.
};

void ChunkEncoder::Add(const Value& value) {
  present_.push_back(value.present);
  if (!value.present) return;
  const size_t width = LayoutOf(type_).width;
  if (IsNumber(type_)) {
    CHECK(type_ != Type::kBool || value.number == 0 || value.number == 1);
    CHECK(type_ != Type::kInt16 || value.number == static_cast<int16_t>(value.number));
    CHECK(width == 8 || value.number == static_cast<int32_t>(value.number));
    AppendLittleEndian(plain_, value.number, width);
  } else {
    CHECK(width == 0 || value.bytes.size() == width);
    if (width == 0) AppendLittleEndian(plain_, value.bytes.size(), 4);
    plain_ += value.bytes;
  }
  ends_.push_back(plain_.size());
}

std::string_view ChunkEncoder::PlainValue(size_t index) const {
  const size_t start = index == 0 ? 0 : ends_[index - 1];
  return {plain_.data() + start, ends_[index] - start};
}

std::vector<int64_t> ChunkEncoder::Numbers() const {
  std::vector<int64_t> numbers(ends_.size());
  const size_t width = LayoutOf(type_).width;
  for (size_t i = 0; i < numbers.size(); ++i) numbers[i] = LittleEndian({plain_.data() + i * width, width});
  return numbers;
}

// BYTE_STREAM_SPLIT.
std::string ChunkEncoder::Split() const {
  const size_t width = LayoutOf(type_).width;
  const size_t count = ends_.size();
  std::string out(plain_.size(), '\0');
  for (size_t byte = 0; byte < width; ++byte) {
    for (size_t i = 0; i < count; ++i) out[byte * count + i] = plain_[i * width + byte];
  }
  return out;
}

// Gives up, with no entries, once more than a quarter of the values are distinct.
ChunkEncoder::Dictionary ChunkEncoder::BuildDictionary() const {
  std::vector<std::string_view> entries;
  std::vector<uint16_t> slots(std::bit_ceil(ends_.size()));  // An index in `entries`, plus 1.
  std::vector<uint16_t> indexes;
  for (size_t i = 0; i < ends_.size(); ++i) {
    const std::string_view value = PlainValue(i);
    size_t slot = std::hash<std::string_view>()(value) & (slots.size() - 1);
    while (slots[slot] != 0 && entries[slots[slot] - 1] != value) slot = (slot + 1) & (slots.size() - 1);
    if (slots[slot] == 0) {
      if (entries.size() == ends_.size() / 4) return {};
      entries.push_back(value);
      slots[slot] = entries.size();
    }
    indexes.push_back(slots[slot] - 1);
  }
  const size_t bits = entries.size() <= 256 ? 8 : 16;  // Whole bytes suit zstd.
  Dictionary dictionary{entries.size(), {}, static_cast<char>(bits) + Run(indexes, bits)};
  for (const std::string_view entry : entries) dictionary.plain += entry;
  return dictionary;
}

EncodedChunk ChunkEncoder::Encode(ZSTD_CCtx* zstd, bool basic_encodings) const {
  const std::string run = Run(present_, 1);
  std::string levels;
  AppendLittleEndian(levels, run.size(), 4);
  levels += run;

  EncodedChunk best;
  const auto attempt = [&](Encoding encoding, const std::string& values, const Dictionary& dictionary = {}) {
    EncodedChunk chunk{encoding};
    if (dictionary.entries > 0)
      AppendPage(chunk, zstd, PageType::kDictionary, dictionary.entries, dictionary.plain);
    AppendPage(chunk, zstd, PageType::kData, present_.size(), levels + values);
    if (best.pages.empty() || chunk.pages.size() < best.pages.size()) best = std::move(chunk);
  };
  if (type_ == Type::kBool) {
    std::string bits;
    PackBits<char>(bits, plain_, (plain_.size() + 7) / 8 * 8, 1);
    attempt(Encoding::kPlain, bits);
    return best;
  }
  attempt(Encoding::kPlain, plain_);
  if (ends_.empty()) return best;
  if (const Dictionary dictionary = BuildDictionary(); dictionary.entries > 0)
    attempt(Encoding::kDictionary, dictionary.indexes, dictionary);
  if (basic_encodings || !IsNumber(type_)) return best;
  if (type_ == Type::kFloat || type_ == Type::kDouble) {
    attempt(Encoding::kSplit, Split());
  } else {
    attempt(Encoding::kDelta, Deltas(Numbers(), LayoutOf(type_).width));
  }
  return best;
}

std::string ChunkEncoder::Statistics() const {
  StructWriter statistics;
  statistics.I64(3, present_.size() - ends_.size());
  const Layout& layout = LayoutOf(type_);
  if (ends_.empty() || !layout.has_bounds) return statistics.End();

  const auto stored = [&](size_t index) { return PlainValue(index).substr(layout.width == 0 ? 4 : 0); };
  const auto less = [&](size_t a, size_t b) {
    return IsNumber(type_) ? LittleEndian(stored(a)) < LittleEndian(stored(b)) : stored(a) < stored(b);
  };
  size_t least = 0;
  size_t greatest = 0;
  for (size_t i = 1; i < ends_.size(); ++i) {
    if (less(i, least)) least = i;
    if (less(greatest, i)) greatest = i;
  }
  if (std::max(stored(least).size(), stored(greatest).size()) <= kMaxBoundBytes)
    statistics.Binary(5, stored(greatest)).Binary(6, stored(least));
  return statistics.End();
}

}  // namespace pgdiode::parquet
