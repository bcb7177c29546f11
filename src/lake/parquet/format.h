// The subset of Parquet that pgdiode writes and reads. See docs/internals/parquet-format.md.
// Nothing here needs a destructor or an exception, so code that runs inside PostgreSQL may include it.
#pragma once

#include <zlib.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace pgdiode::parquet {

static_assert(std::endian::native == std::endian::little,
              "Parquet's numbers are copied as they lie in memory");

enum class Type : uint8_t {
  // These are in Value::number, sign-extended.
  kBool,
  kInt16,
  kInt32,
  kInt64,
  kDate,         // Days since 1970.
  kTimestamp,    // Microseconds since 1970, in no time zone.
  kTimestampTz,  // Microseconds since 1970 in UTC.
  kDecimal,      // The digits without their point.
  kFloat,        // Its bits.
  kDouble,       // Its bits.
  // These are in Value::bytes.
  kWideDecimal,  // The digits without their point, in 16 bytes, big-endian.
  kUuid,
  kText,  // UTF-8.
  kBytes,
};

constexpr int kDecimalDigits = 18;
constexpr int kWideDecimalDigits = 38;

struct Field {
  std::string_view name;
  int32_t attnum = 0;  // Parquet's field_id.
  Type type = Type::kBool;
  int32_t precision = 0;  // Of a decimal.
  int32_t scale = 0;
  // The column's atttypid and atttypmod. Several of PostgreSQL's types are stored as kText.
  uint32_t type_oid = 0;
  int32_t typmod = -1;

  bool operator==(const Field&) const = default;
};

struct Value {
  bool present = false;  // False for NULL.
  int64_t number = 0;
  std::string_view bytes;

  static constexpr Value Of(int64_t number) { return {true, number, {}}; }
  static constexpr Value Of(std::string_view bytes) { return {true, 0, bytes}; }
  bool operator==(const Value&) const = default;
};

constexpr size_t kMaxFields = 1600;  // As in a table.
constexpr size_t kMaxGroupRows = 65'536;
constexpr size_t kMaxValueBytes = 128 << 20;
constexpr size_t kMaxPageBytes = 256 << 20;  // Uncompressed.
constexpr size_t kMaxFooterBytes = 64 << 20;

// The rest is for the encoder and the decoder. Its numbers are those of Parquet's parquet.thrift.

constexpr std::string_view kMagic = "PAR1";
constexpr std::string_view kVersionKey = "pgdiode.format";
constexpr std::string_view kVersion = "1";
constexpr std::string_view kTypesKey = "pgdiode.types";
constexpr std::string_view kCrcKey = "crc32";

enum class Physical {
  kBoolean = 0,
  kInt32 = 1,
  kInt64 = 2,
  kFloat = 4,
  kDouble = 5,
  kByteArray = 6,
  kFixed = 7
};
enum class Encoding { kPlain = 0, kRle = 3, kDelta = 5, kDictionary = 8, kSplit = 9 };
enum class PageType { kData = 0, kDictionary = 2 };
// The types of Thrift's compact protocol.
enum class Wire { kI32 = 5, kI64 = 6, kBinary = 8, kList = 9, kStruct = 12 };

constexpr int kOptional = 1;  // A FieldRepetitionType.
constexpr int kZstd = 6;      // A CompressionCodec.
constexpr size_t kDeltaBlock = 128;
constexpr size_t kDeltaMiniblock = 32;
constexpr size_t kDeltaMiniblocks = kDeltaBlock / kDeltaMiniblock;

// How Parquet stores and describes a Type.
struct Layout {
  Physical physical;
  size_t width;  // In bytes. 0 if it varies.
  bool has_bounds;
  int converted = -1;        // Its ConvertedType, if any.
  std::string_view logical;  // Its LogicalType, in Thrift. A decimal has DecimalAnnotation() instead.
};

constexpr int kConvertedDecimal = 5;

// In the order of Type.
constexpr auto kLayouts = [] {
  using namespace std::string_view_literals;
  return std::to_array<Layout>({
      {Physical::kBoolean, 1, true},
      {Physical::kInt32, 4, true, 16, "\xac\x13\x10\x11\0\0"sv},
      {Physical::kInt32, 4, true},
      {Physical::kInt64, 8, true},
      {Physical::kInt32, 4, true, 6, "\x6c\0\0"sv},
      {Physical::kInt64, 8, true, -1, "\x8c\x12\x1c\x2c\0\0\0\0"sv},
      {Physical::kInt64, 8, true, 10, "\x8c\x11\x1c\x2c\0\0\0\0"sv},
      {Physical::kInt64, 8, true, kConvertedDecimal},
      {Physical::kFloat, 4, false},
      {Physical::kDouble, 8, false},
      {Physical::kFixed, 16, false, kConvertedDecimal},
      {Physical::kFixed, 16, true, -1, "\xec\0\0"sv},
      {Physical::kByteArray, 0, true, 0, "\x1c\0\0"sv},
      {Physical::kByteArray, 0, true},
  });
}();

constexpr const Layout& LayoutOf(Type type) { return kLayouts[static_cast<size_t>(type)]; }
constexpr bool IsNumber(Type type) { return type < Type::kWideDecimal; }
constexpr bool IsDecimal(Type type) { return LayoutOf(type).converted == kConvertedDecimal; }

// Whether Parquet allows the field's precision and scale.
constexpr bool HasValidDigits(const Field& field) {
  if (!IsDecimal(field.type)) return field.precision == 0 && field.scale == 0;
  return field.precision > 0 && field.scale >= 0 && field.scale <= field.precision &&
         field.precision <= (field.type == Type::kDecimal ? kDecimalDigits : kWideDecimalDigits);
}

constexpr std::array<char, 7> DecimalAnnotation(const Field& field) {
  return {0x5c, 0x15, static_cast<char>(field.scale * 2), 0x15, static_cast<char>(field.precision * 2), 0, 0};
}

// A little-endian number of up to 8 bytes. One of 4 is sign-extended.
inline int64_t LittleEndian(std::string_view bytes) {
  int64_t number = 0;
  if (!bytes.empty()) std::memcpy(&number, bytes.data(), std::min(bytes.size(), sizeof number));
  return bytes.size() == 4 ? static_cast<int32_t>(number) : number;
}

inline uint32_t Crc(std::string_view bytes) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

}  // namespace pgdiode::parquet
