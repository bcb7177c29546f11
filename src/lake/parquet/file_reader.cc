#include "lake/parquet/file_reader.h"

namespace pgdiode::parquet {

Memory Arena::memory() const {
  using Pool = std::pmr::monotonic_buffer_resource;
  return {[](void* pool, size_t bytes) { return static_cast<Pool*>(pool)->allocate(bytes); }, pool_.get()};
}

Result<FileReader> FileReader::Open(Disk& disk, const Path& path) {
  FileReader reader;
  CHECK(reader.zstd_ != nullptr);
  reader.path_ = path;
  reader.file_ = TRY(disk.Open(path, Disk::Mode::kRead));
  const Arena& arena = reader.footer_arena_;
  const uint64_t size = TRY(reader.file_->Size());
  if (size < kEndBytes || TRY(reader.Read(0, kMagic.size(), arena)) != kMagic)
    return reader.Damaged("its start");
  const size_t tail_bytes = TailBytes(TRY(reader.Read(size - kEndBytes, kEndBytes, arena)), size);
  if (tail_bytes == 0) return reader.Damaged("its end");
  const std::string_view tail = TRY(reader.Read(size - tail_bytes, tail_bytes, arena));
  if (!DecodeFooter(tail, size, arena.memory(), reader.footer_)) return reader.Damaged("its footer");
  return reader;
}

Result<std::vector<Column>> FileReader::ReadGroup(size_t group) {
  CHECK(group < footer_.groups);
  group_arena_ = {};
  std::vector<Column> columns(footer_.fields.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    const Chunk& chunk = footer_.Group(group)[i];
    const std::string_view bytes = TRY(Read(chunk.offset, chunk.bytes, group_arena_));
    if (!DecodeChunk(bytes, chunk, footer_.fields[i].type, zstd_.get(), group_arena_.memory(), columns[i]))
      return Damaged(fmt::format("column {} of row group {}", i + 1, group + 1));
  }
  return columns;
}

Result<std::string_view> FileReader::Read(uint64_t offset, size_t bytes, const Arena& arena) const {
  const std::span<char> buffer = arena.Allocate(bytes);
  TRY(file_->Read(offset, {reinterpret_cast<uint8_t*>(buffer.data()), bytes}));
  return std::string_view(buffer.data(), bytes);
}

tl::unexpected<Error> FileReader::Damaged(std::string_view part) const {
  return Fail(Error{
      fmt::format("{} is damaged at {}, or this version of pgdiode did not write it", path_.string(), part),
      {},
      kDamaged});
}

}  // namespace pgdiode::parquet
