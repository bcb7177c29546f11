// One of a history's files, as a scan reads it.
#pragma once

#include "pgext/history/bounds.h"

namespace pgdiode::kept {

class OpenFile {
 public:
  // It lasts as long as the current memory context, and must not move.
  void Prepare(const Table& table);
  // Closes the last one. Only rows that may meet the bounds are chosen.
  void Open(const HistoryIndex::Entry& entry, std::span<const Bound> bounds);
  // Has the kernel begin to read the end of another file, which has its footer and all of a small one.
  void Announce(const HistoryIndex::Entry& entry) const;

  // The field that has the values of a column of today's table. Null if the file is from before that column.
  const parquet::Field* FieldOf(AttrNumber column) const;
  // Whether it chooses rows by this one of its bounds.
  bool Applies(const Bound& bound) const { return bounded_[&bound - bounds_.data()] != nullptr; }
  // Whether any of its fields has the name that this column has today.
  bool HasNameOf(AttrNumber column) const;

  // Goes to the next row group that has chosen rows, and returns those. None at the file's end.
  std::span<const uint32> NextGroup();
  const parquet::Chunk& ChunkOf(const parquet::Field& field) const;
  // It is valid until the next group.
  const parquet::Column& ValuesOf(const parquet::Field& field);

  const HistoryIndex::Entry& entry() const { return *entry_; }
  int64 files_read() const { return files_read_; }
  int64 groups_read() const { return groups_read_; }

 private:
  std::string_view ReadAt(uint64 offset, size_t size, MemoryContext memory) const;
  [[noreturn]] void FailAsDamaged() const;

  const Table* table_;
  MemoryContext file_memory_;
  MemoryContext group_memory_;
  MemoryContextCallback closing_;
  const HistoryIndex::Entry* entry_;
  File descriptor_;
  parquet::Footer footer_;
  std::span<const Bound> bounds_;
  std::span<const parquet::Field*> bounded_;  // For each bound, or null if it is of no use in this file.
  size_t next_group_;
  std::span<parquet::Column> values_;  // By field. Empty until it is decoded.
  int64 files_read_;
  int64 groups_read_;
};

}  // namespace pgdiode::kept
