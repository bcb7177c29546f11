#include "pgext/history/open_file.h"

#include <fcntl.h>

#include <numeric>

#include "pgext/history/libraries.h"

namespace pgdiode::kept {
namespace {

parquet::Memory From(MemoryContext memory) {
  return {[](void* context, size_t bytes) {
            return MemoryContextAlloc(static_cast<MemoryContext>(context), bytes);
          },
          memory};
}

}  // namespace

void OpenFile::Prepare(const Table& table) {
  table_ = &table;
  file_memory_ = AllocSetContextCreateInternal(CurrentMemoryContext, "history file", ALLOCSET_DEFAULT_SIZES);
  group_memory_ =
      AllocSetContextCreateInternal(CurrentMemoryContext, "history row group", ALLOCSET_DEFAULT_SIZES);
}

void OpenFile::Open(const HistoryIndex::Entry& entry, std::span<const Bound> bounds) {
  MemoryContextReset(file_memory_);
  MemoryContext caller = MemoryContextSwitchTo(file_memory_);
  entry_ = &entry;
  descriptor_ = PathNameOpenFile(table_->PathOf(psprintf("%s.parquet", entry.sha256.data())), O_RDONLY);
  if (descriptor_ < 0 && errno == ENOENT && entry.from >= table_->index().cut) {
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg_internal("a draft of %s is missing, or has been replaced during this statement",
                            get_rel_name(table_->relid)));
  }
  if (descriptor_ < 0) FailAsDamaged();
  closing_ = {[](void* file) { FileClose(As<OpenFile>(file)->descriptor_); }, this};
  MemoryContextRegisterResetCallback(file_memory_, &closing_);

  if (std::cmp_not_equal(FileSize(descriptor_), entry.bytes)) FailAsDamaged();
  const size_t tail = parquet::TailBytes(
      ReadAt(entry.bytes - parquet::kEndBytes, parquet::kEndBytes, file_memory_), entry.bytes);
  if (tail == 0 ||
      !DecodeFooter(ReadAt(entry.bytes - tail, tail, file_memory_), entry.bytes, From(file_memory_),
                    footer_) ||
      footer_.rows != entry.rows)
    FailAsDamaged();
  bounds_ = bounds;
  bounded_ = Allocate<const parquet::Field*>(bounds.size());
  for (size_t i = 0; i < bounds.size(); ++i) {
    const parquet::Field* const field = FieldOf(bounds[i].column);
    bounded_[i] = field != nullptr && bounds[i].Fits(*field) && !table_->Converts(entry, bounds[i].column)
                      ? field
                      : nullptr;
  }
  values_ = Allocate<parquet::Column>(footer_.fields.size());
  next_group_ = 0;
  ++files_read_;
  MemoryContextSwitchTo(caller);
}

void OpenFile::Announce(const HistoryIndex::Entry& entry) const {
  constexpr uint64 kBytes = 128 << 10;
  const int fd = OpenTransientFile(table_->PathOf(psprintf("%s.parquet", entry.sha256.data())), O_RDONLY);
  if (fd < 0) return;
  posix_fadvise(fd, static_cast<off_t>(entry.bytes - std::min(entry.bytes, kBytes)), 0, POSIX_FADV_WILLNEED);
  CloseTransientFile(fd);
}

const parquet::Field* OpenFile::FieldOf(AttrNumber column) const {
  int32 attnum = column;
  if (entry_->table != table_->index().table || !table_->HasSameAttnums()) {
    const HistoryIndex::Column* const today = table_->Follow(column);
    if (today == nullptr) return nullptr;
    const auto known = table_->index().columns();
    const auto then = std::ranges::find_if(known, [&](const HistoryIndex::Column& each) {
      return each.table == entry_->table && each.id == today->id;
    });
    if (then == known.end()) return nullptr;
    if (then->table == 0) {  // A pattern's.
      const auto named = std::ranges::find(footer_.fields, then->name.data(), &parquet::Field::name);
      return named == footer_.fields.end() ? nullptr : &*named;
    }
    attnum = then->attnum;
  }
  const auto field = std::ranges::find(footer_.fields, attnum, &parquet::Field::attnum);
  return field == footer_.fields.end() ? nullptr : &*field;
}

bool OpenFile::HasNameOf(AttrNumber column) const {
  const char* const name = get_attname(table_->relid, column, false);
  const std::string_view in_utf8 = pg_server_to_any(name, static_cast<int>(strlen(name)), PG_UTF8);
  return std::ranges::count(footer_.fields, in_utf8, &parquet::Field::name) > 0;
}

std::span<const uint32> OpenFile::NextGroup() {
  while (next_group_ < footer_.groups) {
    CHECK_FOR_INTERRUPTS();
    const uint32 count = footer_.Group(next_group_++)[0].rows;
    bool wanted = true;
    for (size_t i = 0; wanted && i < bounds_.size(); ++i)
      wanted = bounded_[i] == nullptr || bounds_[i].MayHoldIn(ChunkOf(*bounded_[i]));
    if (!wanted) continue;
    ++groups_read_;
    MemoryContextReset(group_memory_);
    std::ranges::fill(values_, parquet::Column());
    std::span rows(static_cast<uint32*>(MemoryContextAlloc(group_memory_, count * sizeof(uint32))), count);
    std::iota(rows.begin(), rows.end(), 0);
    for (size_t i = 0; !rows.empty() && i < bounds_.size(); ++i) {
      if (bounded_[i] != nullptr && !bounds_[i].HoldsThroughout(ChunkOf(*bounded_[i])))
        rows = bounds_[i].Filter(ValuesOf(*bounded_[i]), rows);
    }
    if (!rows.empty()) return rows;
  }
  return {};
}

const parquet::Chunk& OpenFile::ChunkOf(const parquet::Field& field) const {
  return footer_.Group(next_group_ - 1)[&field - footer_.fields.data()];
}

const parquet::Column& OpenFile::ValuesOf(const parquet::Field& field) {
  parquet::Column& values = values_[&field - footer_.fields.data()];
  const parquet::Chunk& chunk = ChunkOf(field);
  if (values.present.empty() && !DecodeChunk(ReadAt(chunk.offset, chunk.bytes, group_memory_), chunk,
                                             field.type, Decompressor(), From(group_memory_), values))
    FailAsDamaged();
  return values;
}

std::string_view OpenFile::ReadAt(uint64 offset, size_t size, MemoryContext memory) const {
  char* const bytes = static_cast<char*>(MemoryContextAlloc(memory, size));
  if (std::cmp_not_equal(
          FileRead(descriptor_, bytes, static_cast<int>(size), static_cast<off_t>(offset), PG_WAIT_EXTENSION),
          size))
    FailAsDamaged();
  return {bytes, size};
}

void OpenFile::FailAsDamaged() const {
  Refuse(psprintf("the history of %s from %s is missing or damaged", get_rel_name(table_->relid),
                  TimeText(entry_->from)),
         "The operator can find its file with pgdiode history verify.");
}

}  // namespace pgdiode::kept
