#include "lake/parquet/writer.h"

#include "lake/parquet/thrift_writer.h"

namespace pgdiode::parquet {
namespace {

// It names the format's version and not the program's, so that an upgrade changes no file's bytes.
constexpr std::string_view kCreatedBy = "pgdiode version 1.0.0";

std::string KeyValue(std::string_view key, std::string_view value) {
  return StructWriter().Binary(1, key).Binary(2, value).End();
}

std::string SchemaElement(const Field& field) {
  const Layout& layout = LayoutOf(field.type);
  StructWriter element;
  element.I32(1, layout.physical);
  if (layout.physical == Physical::kFixed) element.I32(2, layout.width);
  element.I32(3, kOptional).Binary(4, field.name);
  if (layout.converted >= 0) element.I32(6, layout.converted);
  if (IsDecimal(field.type)) element.I32(7, field.scale).I32(8, field.precision);
  element.I32(9, field.attnum);
  if (IsDecimal(field.type)) {
    const std::array logical = DecimalAnnotation(field);
    element.Child(10, {logical.data(), logical.size()});
  } else if (!layout.logical.empty()) {
    element.Child(10, layout.logical);
  }
  return element.End();
}

// ColumnChunk, with its ColumnMetaData.
std::string ChunkEntry(const Field& field, const EncodedChunk& chunk, std::string_view statistics,
                       size_t rows, uint64_t offset) {
  std::string encodings;
  for (const Encoding encoding : {Encoding::kRle, chunk.encoding})
    AppendZigzag(encodings, static_cast<int>(encoding));
  if (chunk.dictionary_bytes > 0) AppendZigzag(encodings, static_cast<int>(Encoding::kPlain));
  std::string path;
  AppendVarint(path, field.name.size());
  path += field.name;

  StructWriter meta;
  meta.I32(1, LayoutOf(field.type).physical).List(2, Wire::kI32, encodings.size(), encodings);
  meta.List(3, Wire::kBinary, 1, path).I32(4, kZstd);
  meta.I64(5, rows).I64(6, chunk.plain_bytes).I64(7, chunk.pages.size());
  // Neither Parquet's own CRC nor zstd's covers a page's header.
  meta.List(8, Wire::kStruct, 1, KeyValue(kCrcKey, std::to_string(Crc(chunk.pages))));
  meta.I64(9, offset + chunk.dictionary_bytes);
  if (chunk.dictionary_bytes > 0) meta.I64(11, offset);
  return StructWriter().I64(2, 0).Child(3, meta.Child(12, statistics).End()).End();
}

Result<> CheckFooterSize(size_t bytes) {
  if (bytes <= kMaxFooterBytes) return {};
  return Fail(fmt::format("the footer of a Parquet file would take over {} MB", kMaxFooterBytes >> 20),
              "put fewer rows into each file");
}

}  // namespace

Writer::Writer(File& file, std::vector<Field> fields, WriterOptions options)
    : file_(file), fields_(std::move(fields)), options_(options) {
  CHECK(zstd_ && !fields_.empty() && fields_.size() <= kMaxFields &&
        std::ranges::all_of(fields_, HasValidDigits));
  CHECK(options_.group_rows > 0 && options_.group_rows <= kMaxGroupRows);
  BeginGroup();
}

void Writer::BeginGroup() {
  chunks_.clear();
  for (const Field& field : fields_) chunks_.emplace_back(field.type);
  group_rows_ = 0;
}

Result<> Writer::AddRow(std::span<const Value> row) {
  CHECK(row.size() == fields_.size());
  size_t bytes = 0;
  for (size_t i = 0; i < row.size(); ++i) {
    if (row[i].bytes.size() > kMaxValueBytes) {
      return Fail(fmt::format("a value of column \"{}\" has {} bytes, and the limit is {}", fields_[i].name,
                              row[i].bytes.size(), kMaxValueBytes));
    }
    chunks_[i].Add(row[i]);
    bytes += chunks_[i].bytes();
  }
  if (++group_rows_ < options_.group_rows && bytes < kGroupBytes) return {};
  return WriteGroup();
}

Result<> Writer::WriteGroup() {
  std::string entries;
  size_t plain_bytes = 0;
  for (size_t i = 0; i < fields_.size(); ++i) {
    const EncodedChunk chunk = chunks_[i].Encode(zstd_.get(), options_.basic_encodings);
    entries += ChunkEntry(fields_[i], chunk, chunks_[i].Statistics(), group_rows_, end_);
    plain_bytes += chunk.plain_bytes;
    TRY(Append(chunk.pages));
  }
  group_entries_ += StructWriter()
                        .List(1, Wire::kStruct, fields_.size(), entries)
                        .I64(2, plain_bytes)
                        .I64(3, group_rows_)
                        .End();
  rows_ += group_rows_;
  ++groups_;
  BeginGroup();
  return CheckFooterSize(group_entries_.size());
}

Result<> Writer::Finish() {
  if (group_rows_ > 0) TRY(WriteGroup());
  std::string schema = StructWriter().Binary(4, "schema").I32(5, fields_.size()).End();
  std::string types;
  std::string orders;  // Without them, other readers ignore the bounds.
  for (const Field& field : fields_) {
    schema += SchemaElement(field);
    types += fmt::format("{}:{};", field.type_oid, field.typmod);
    orders += StructWriter().Child(1, StructWriter().End()).End();
  }
  StructWriter file;  // FileMetaData.
  file.I32(1, 2).List(2, Wire::kStruct, fields_.size() + 1, schema);
  file.I64(3, rows_).List(4, Wire::kStruct, groups_, group_entries_);
  file.List(5, Wire::kStruct, 2, KeyValue(kVersionKey, kVersion) + KeyValue(kTypesKey, types));
  std::string footer = file.Binary(6, kCreatedBy).List(7, Wire::kStruct, fields_.size(), orders).End();
  TRY(CheckFooterSize(footer.size()));
  AppendLittleEndian(footer, footer.size(), 4);
  footer += kMagic;

  // Other readers find everything by its offset, so they never see these bytes.
  std::string crc;
  AppendLittleEndian(crc, Crc(footer), 4);
  TRY(Append(crc + footer));
  return file_.Write(0, AsBytes(kMagic));
}

Result<> Writer::Append(std::string_view bytes) {
  TRY(file_.Write(end_, AsBytes(bytes)));
  end_ += bytes.size();
  return {};
}

}  // namespace pgdiode::parquet
