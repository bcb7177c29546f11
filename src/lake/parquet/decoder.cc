#include "lake/parquet/decoder.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>
#include <type_traits>

namespace pgdiode::parquet {
namespace {

// After any failure ok() is false for good, and all reads give nothing. So a parser checks once, at its end.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes = {}) : rest_(bytes) {}

  bool ok() const { return ok_; }
  bool Finished() const { return ok_ && rest_.empty(); }
  std::string_view rest() const { return rest_; }

  bool Require(bool condition) {
    if (!condition) {
      rest_ = {};
      ok_ = false;
    }
    return ok_;
  }
  std::string_view Take(size_t bytes) {
    if (!Require(bytes <= rest_.size())) return {};
    const std::string_view taken(rest_.data(), bytes);
    rest_.remove_prefix(bytes);
    return taken;
  }
  // Takes `bytes` if they come next.
  bool Accept(std::string_view bytes) {
    if (rest_.size() < bytes.size() || !std::equal(bytes.begin(), bytes.end(), rest_.begin())) return false;
    rest_.remove_prefix(bytes.size());
    return true;
  }
  uint8_t Byte() { return LittleEndian(Take(1)); }
  uint64_t Varint() {
    uint64_t number = 0;
    for (int shift = 0; Require(shift < 64); shift += 7) {
      const uint8_t byte = Byte();
      number |= static_cast<uint64_t>(byte & 127) << shift;
      if (byte < 128) break;
    }
    return number;
  }
  int64_t Zigzag() {
    const uint64_t number = Varint();
    return static_cast<int64_t>(number >> 1 ^ -(number & 1));
  }
  template <typename T>
  T Decimal() {
    T number = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), number);
    if (Require(error == std::errc())) Take(end - rest_.data());
    return number;
  }

  // Memory for `count` objects, or none after a failure.
  template <typename T>
  std::span<T> Allocate(Memory memory, size_t count) {
    static_assert(std::is_trivially_destructible_v<T>);
    if (!ok_ || count == 0) return {};
    auto* objects = static_cast<T*>(memory.allocate(memory.context, count * sizeof(T)));
    if (!Require(objects != nullptr)) return {};
    std::uninitialized_default_construct_n(objects, count);
    return {objects, count};
  }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

// A structure in Thrift's compact protocol. Its fields must be just those that are asked for, in that order.
class StructReader {
 public:
  explicit StructReader(Cursor& in) : in_(in) {}

  // Takes the field's header, if the field comes next.
  bool Has(int id, Wire wire) {
    const auto header = static_cast<char>((id - last_) << 4 | static_cast<int>(wire));
    if (!in_.Accept({&header, 1})) return false;
    last_ = id;
    return true;
  }
  int32_t I32(int id) { return Enter(id, Wire::kI32) ? Narrow() : 0; }
  int32_t I32Or(int id, int32_t otherwise) { return Has(id, Wire::kI32) ? Narrow() : otherwise; }
  uint64_t Count(int id) { return Enter(id, Wire::kI64) ? in_.Zigzag() : 0; }
  std::string_view Binary(int id) { return Enter(id, Wire::kBinary) ? in_.Take(in_.Varint()) : ""; }
  // The number of items, which follow.
  size_t List(int id, Wire item) {
    Enter(id, Wire::kList);
    const uint8_t header = in_.Byte();
    const size_t count = header >> 4 == 15 ? in_.Varint() : header >> 4;
    return in_.Require((header & 15) == static_cast<int>(item) && count <= in_.rest().size()) ? count : 0;
  }
  StructReader Child(int id) {
    Enter(id, Wire::kStruct);
    return StructReader(in_);
  }
  void End() { in_.Require(in_.Byte() == 0); }

 private:
  bool Enter(int id, Wire wire) { return in_.Require(Has(id, wire)); }
  int32_t Narrow() {
    const int64_t number = in_.Zigzag();
    return in_.Require(number == static_cast<int32_t>(number)) ? static_cast<int32_t>(number) : 0;
  }

  Cursor& in_;
  int last_ = 0;
};

static_assert(std::is_trivially_destructible_v<Cursor> && std::is_trivially_destructible_v<StructReader> &&
              std::is_trivially_destructible_v<Footer> && std::is_trivially_destructible_v<Column>);

// KeyValue.
std::string_view ReadKeyValue(Cursor& in, std::string_view key) {
  StructReader pair(in);
  in.Require(pair.Binary(1) == key);
  const std::string_view value = pair.Binary(2);
  pair.End();
  return value;
}

// Takes the field's LogicalType, or its lack of one, if that comes next.
bool AcceptAnnotation(Cursor& in, bool annotated, const Field& field) {
  const std::array decimal = DecimalAnnotation(field);
  const std::string_view logical =
      IsDecimal(field.type) ? std::string_view(decimal.data(), decimal.size()) : LayoutOf(field.type).logical;
  return annotated != logical.empty() && in.Accept(logical);
}

// SchemaElement.
void ReadField(Cursor& in, Field& field) {
  StructReader element(in);
  const auto physical = static_cast<Physical>(element.I32(1));
  in.Require(element.I32Or(2, 0) == (physical == Physical::kFixed ? 16 : 0));
  in.Require(element.I32(3) == kOptional);
  field.name = element.Binary(4);
  const int32_t converted = element.I32Or(6, -1);
  field.scale = element.I32Or(7, 0);
  field.precision = element.I32Or(8, 0);
  field.attnum = element.I32(9);
  const bool annotated = element.Has(10, Wire::kStruct);
  bool known = false;
  for (size_t type = 0; type < kLayouts.size() && !known; ++type) {
    field.type = static_cast<Type>(type);
    known = kLayouts[type].physical == physical && kLayouts[type].converted == converted &&
            HasValidDigits(field) && AcceptAnnotation(in, annotated, field);
  }
  in.Require(known);
  element.End();
}

Value ReadBound(Cursor& in, Type type) {
  const std::string_view bytes = in.Take(in.Varint());
  const Layout& layout = LayoutOf(type);
  in.Require(layout.has_bounds && (layout.width == 0 || bytes.size() == layout.width));
  return IsNumber(type) ? Value::Of(LittleEndian(bytes)) : Value::Of(bytes);
}

// ColumnChunk, with its ColumnMetaData and Statistics.
void ReadChunkEntry(Cursor& in, const Field& field, Chunk& chunk) {
  StructReader entry(in);
  entry.Count(2);
  StructReader meta = entry.Child(3);
  in.Require(static_cast<Physical>(meta.I32(1)) == LayoutOf(field.type).physical);
  in.Take(meta.List(2, Wire::kI32));  // The encodings, of one byte each.
  in.Require(meta.List(3, Wire::kBinary) == 1 && in.Take(in.Varint()) == field.name);
  in.Require(meta.I32(4) == kZstd);
  const uint64_t rows = meta.Count(5);
  meta.Count(6);
  chunk.bytes = meta.Count(7);
  in.Require(meta.List(8, Wire::kStruct) == 1);
  Cursor crc(ReadKeyValue(in, kCrcKey));
  chunk.crc = crc.Decimal<uint32_t>();
  chunk.offset = meta.Count(9);
  if (meta.Has(11, Wire::kI64)) chunk.offset = in.Zigzag();  // The dictionary, which lies first.

  StructReader statistics = meta.Child(12);
  const uint64_t nulls = statistics.Count(3);
  if (statistics.Has(5, Wire::kBinary)) {
    chunk.max = ReadBound(in, field.type);
    in.Require(statistics.Has(6, Wire::kBinary));
    chunk.min = ReadBound(in, field.type);
  }
  statistics.End();
  meta.End();
  entry.End();
  in.Require(crc.Finished() && rows > 0 && rows <= kMaxGroupRows && nulls <= rows);
  chunk.rows = rows;
  chunk.nulls = nulls;
}

// The list of RowGroups. Their chunks must fill the file from its magic number to `data_end`.
void ReadGroups(Cursor& in, uint64_t data_end, Memory memory, Footer& footer) {
  constexpr size_t kLeastEntryBytes = 32;
  const size_t fields = footer.fields.size();
  in.Require(footer.groups * fields <= in.rest().size() / kLeastEntryBytes);
  footer.chunks = in.Allocate<Chunk>(memory, footer.groups * fields);
  uint64_t offset = kMagic.size();
  uint64_t rows = 0;
  for (size_t index = 0; index < footer.groups && in.ok(); ++index) {
    StructReader group(in);
    in.Require(group.List(1, Wire::kStruct) == fields);
    const std::span<Chunk> chunks = footer.chunks.subspan(index * fields, fields);
    for (size_t field = 0; field < fields; ++field) ReadChunkEntry(in, footer.fields[field], chunks[field]);
    group.Count(2);
    const uint64_t group_rows = group.Count(3);
    group.End();
    for (const Chunk& chunk : chunks) {
      in.Require(chunk.rows == group_rows && chunk.offset == offset && chunk.bytes <= data_end - offset &&
                 chunk.bytes <= 2 * kMaxPageBytes);
      offset += chunk.bytes;
    }
    rows += group_rows;
  }
  in.Require(offset == data_end && rows == footer.rows);
}

bool ReadPostgresTypes(Cursor in, std::span<Field> fields) {
  for (Field& field : fields) {
    field.type_oid = in.Decimal<uint32_t>();
    in.Require(in.Accept(":"));
    field.typmod = in.Decimal<int32_t>();
    in.Require(in.Accept(";"));
  }
  return in.Finished();
}

// `stored` values of `bits` each, of which the first fill `out`. `stored` is a multiple of 8.
template <typename T>
void UnpackBits(Cursor& in, size_t stored, size_t bits, std::span<T> out) {
  in.Require(bits <= 64);
  const std::string_view available = in.rest();
  in.Take(stored * bits / 8);
  if (!in.ok()) return;
  if (bits == 0) return void(std::ranges::fill(out, 0));
  const uint64_t mask = bits == 64 ? UINT64_MAX : (uint64_t{1} << bits) - 1;
  // Up to 56 bits lie within one word, wherever in a byte they begin.
  if (bits <= 56 && stored * bits / 8 + sizeof(uint64_t) <= available.size()) {
    for (size_t i = 0; i < out.size(); ++i) {
      uint64_t word = 0;
      std::memcpy(&word, available.data() + i * bits / 8, sizeof word);
      out[i] = static_cast<T>(word >> i * bits % 8 & mask);
    }
    return;
  }
  for (size_t i = 0; i < out.size(); ++i) {
    const size_t first = i * bits / 8;
    unsigned __int128 window = 0;
    if (first + sizeof window <= available.size()) {
      std::memcpy(&window, available.data() + first, sizeof window);
    } else {
      std::memcpy(&window, available.data() + first, available.size() - first);
    }
    out[i] = static_cast<T>(static_cast<uint64_t>(window >> i * bits % 8) & mask);
  }
}

// Parquet's hybrid of repeated values and packed bits, as one run of either kind.
template <typename T>
void ReadRun(Cursor& in, size_t bits, std::span<T> out) {
  const uint64_t header = in.Varint();
  const size_t eights = (out.size() + 7) / 8;
  if (header == (eights << 1 | 1)) return UnpackBits(in, eights * 8, bits, out);
  const uint64_t value = LittleEndian(in.Take((bits + 7) / 8));
  if (in.Require(header == out.size() << 1 && value >> bits == 0)) std::ranges::fill(out, value);
}

void ReadDeltas(Cursor& in, std::span<int64_t> out) {
  if (!in.Require(in.Varint() == kDeltaBlock && in.Varint() == kDeltaMiniblocks && in.Varint() == out.size()))
    return;
  uint64_t value = out[0] = in.Zigzag();
  for (out = out.subspan(1); !out.empty() && in.ok();) {
    const uint64_t least = in.Zigzag();
    for (const char bits : in.Take(kDeltaMiniblocks)) {
      const std::span<int64_t> miniblock = out.first(std::min(out.size(), kDeltaMiniblock));
      if (miniblock.empty()) break;
      UnpackBits(in, kDeltaMiniblock, static_cast<uint8_t>(bits), miniblock);
      if (!in.ok()) return;
      for (int64_t& delta : miniblock) delta = static_cast<int64_t>(value += least + delta);
      out = out.subspan(miniblock.size());
    }
  }
}

void ReadSplit(Cursor& in, size_t width, std::span<int64_t> out) {
  std::ranges::fill(out, 0);
  for (size_t byte = 0; byte < width; ++byte) {
    const std::string_view stream = in.Take(out.size());
    for (size_t i = 0; i < stream.size(); ++i) out[i] |= int64_t{static_cast<uint8_t>(stream[i])} << 8 * byte;
  }
}

void ReadPlain(Cursor& in, Type type, std::span<int64_t> out) {
  if (type == Type::kBool) return UnpackBits(in, (out.size() + 7) / 8 * 8, 1, out);
  const size_t width = LayoutOf(type).width;
  const std::string_view bytes = in.Take(out.size() * width);
  if (bytes.empty()) return;
  if (width == sizeof(int64_t)) return void(std::memcpy(out.data(), bytes.data(), bytes.size()));
  for (size_t i = 0; i < out.size(); ++i) out[i] = LittleEndian({bytes.data() + 4 * i, 4});
}

void ReadPlain(Cursor& in, Type type, std::span<std::string_view> out) {
  const size_t width = LayoutOf(type).width;
  for (std::string_view& value : out) value = in.Take(width != 0 ? width : LittleEndian(in.Take(4)));
}

struct Page {
  PageType type = PageType::kData;
  size_t values = 0;
  Encoding encoding = Encoding::kPlain;
  Cursor body;
};

Page ReadPage(Cursor& in, ZSTD_DCtx* zstd, Memory memory) {
  Page page;
  StructReader header(in);
  page.type = static_cast<PageType>(header.I32(1));
  const size_t plain_bytes = header.I32(2);
  const size_t packed_bytes = header.I32(3);
  StructReader detail = header.Child(page.type == PageType::kData ? 5 : 7);
  page.values = detail.I32(1);
  page.encoding = static_cast<Encoding>(detail.I32(2));
  if (page.type == PageType::kData) {
    for (const int levels : {3, 4}) in.Require(static_cast<Encoding>(detail.I32(levels)) == Encoding::kRle);
  }
  detail.End();
  header.End();

  const std::string_view packed = in.Take(packed_bytes);
  in.Require(plain_bytes <= kMaxPageBytes && page.values <= kMaxGroupRows &&
             ZSTD_getFrameContentSize(packed.data(), packed.size()) == plain_bytes);
  const std::span<char> body = in.Allocate<char>(memory, plain_bytes);
  if (in.ok() && in.Require(ZSTD_decompressDCtx(zstd, body.data(), body.size(), packed.data(),
                                                packed.size()) == body.size()))
    page.body = Cursor({body.data(), body.size()});
  return page;
}

template <typename T>
void ReadIndexed(Cursor& in, Page dictionary, Type type, Memory memory, std::span<T> out) {
  const std::span<T> entries = in.Allocate<T>(memory, dictionary.values);
  ReadPlain(dictionary.body, type, entries);
  const size_t bits = in.Byte();
  in.Require(dictionary.body.Finished() && dictionary.encoding == Encoding::kPlain && bits <= 16);
  const std::span<uint16_t> indexes = in.Allocate<uint16_t>(memory, out.size());
  if (in.ok()) ReadRun(in, bits, indexes);
  for (size_t i = 0; i < out.size() && in.ok() && in.Require(indexes[i] < entries.size()); ++i)
    out[i] = entries[indexes[i]];
}

// The values that are not NULL, of which there is at least one.
template <typename T>
void ReadValues(Page& page, const Page& dictionary, Type type, Memory memory, std::span<T> out) {
  Cursor& in = page.body;
  if (page.encoding == Encoding::kPlain) return ReadPlain(in, type, out);
  if (page.encoding == Encoding::kDictionary) return ReadIndexed(in, dictionary, type, memory, out);
  if constexpr (std::is_same_v<T, int64_t>) {
    const size_t width = LayoutOf(type).width;
    if (!in.Require(type != Type::kBool)) return;
    if (page.encoding == Encoding::kSplit) {
      ReadSplit(in, width, out);
    } else if (in.Require(page.encoding == Encoding::kDelta)) {
      ReadDeltas(in, out);
    }
    if (width == 4 && in.ok()) {
      for (int64_t& value : out) value = static_cast<int32_t>(value);
    }
  } else {
    in.Require(false);
  }
}

template <typename T>
std::span<T> ReadRows(Page& page, const Page& dictionary, Type type, std::span<const uint8_t> present,
                      size_t values, Memory memory) {
  const std::span<T> rows = page.body.Allocate<T>(memory, present.size());
  if (page.body.ok() && values > 0) ReadValues(page, dictionary, type, memory, rows.first(values));
  if (!page.body.ok()) return {};
  // Each value moves to its row, from the last one back to the first NULL.
  for (size_t row = rows.size(); row > values; --row) rows[row - 1] = present[row - 1] ? rows[--values] : T{};
  return rows;
}

}  // namespace

size_t TailBytes(std::string_view end, uint64_t file_bytes) {
  Cursor in(end);
  const size_t footer_bytes = LittleEndian(in.Take(4));
  if (!in.Accept(kMagic) || !in.Finished() || footer_bytes > kMaxFooterBytes) return 0;
  const size_t tail_bytes = sizeof(uint32_t) + footer_bytes + kEndBytes;
  return kMagic.size() + tail_bytes <= file_bytes ? tail_bytes : 0;
}

bool DecodeFooter(std::string_view tail, uint64_t file_bytes, Memory memory, Footer& footer) {
  footer = {};
  Cursor in(tail);
  footer.crc = LittleEndian(in.Take(sizeof footer.crc));
  if (!in.ok() || footer.crc != Crc(in.rest())) return false;

  StructReader file(in);  // FileMetaData.
  file.I32(1);
  const size_t fields = file.List(2, Wire::kStruct) - 1;
  StructReader root(in);
  root.Binary(4);
  in.Require(fields > 0 && fields <= kMaxFields && static_cast<size_t>(root.I32(5)) == fields);
  root.End();
  footer.fields = in.Allocate<Field>(memory, fields);
  for (Field& field : footer.fields) ReadField(in, field);
  footer.rows = file.Count(3);
  footer.groups = file.List(4, Wire::kStruct);
  ReadGroups(in, file_bytes - tail.size(), memory, footer);
  in.Require(file.List(5, Wire::kStruct) == 2 && ReadKeyValue(in, kVersionKey) == kVersion);
  in.Require(ReadPostgresTypes(Cursor(ReadKeyValue(in, kTypesKey)), footer.fields));
  file.Binary(6);
  for (size_t orders = file.List(7, Wire::kStruct); orders > 0; --orders) {
    StructReader order(in);
    order.Child(1).End();
    order.End();
  }
  file.End();
  return in.ok() && TailBytes(in.rest(), file_bytes) == tail.size();
}

bool DecodeChunk(std::string_view bytes, const Chunk& chunk, Type type, ZSTD_DCtx* zstd, Memory memory,
                 Column& column) {
  column = {};
  if (bytes.size() != chunk.bytes || Crc(bytes) != chunk.crc) return false;
  Cursor pages(bytes);
  Page dictionary;
  Page page = ReadPage(pages, zstd, memory);
  if (page.type == PageType::kDictionary) {
    dictionary = page;
    page = ReadPage(pages, zstd, memory);
  }
  if (!pages.Finished() || page.type != PageType::kData || page.values != chunk.rows) return false;

  Cursor levels(page.body.Take(LittleEndian(page.body.Take(4))));
  column.present = levels.Allocate<uint8_t>(memory, chunk.rows);
  ReadRun(levels, 1, column.present);
  if (!levels.Finished()) return false;
  const bool has_nulls = std::memchr(column.present.data(), 0, column.present.size()) != nullptr;
  if ((has_nulls ? std::ranges::count(column.present, 0) : 0) != chunk.nulls) return false;
  const size_t values = chunk.rows - chunk.nulls;
  if (IsNumber(type)) {
    column.numbers = ReadRows<int64_t>(page, dictionary, type, column.present, values, memory);
  } else {
    column.strings = ReadRows<std::string_view>(page, dictionary, type, column.present, values, memory);
  }
  return page.body.Finished();
}

}  // namespace pgdiode::parquet
