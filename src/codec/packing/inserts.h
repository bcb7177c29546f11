// Codes the record of an insert into a B-tree leaf. Its tuple follows from a row that the transaction has
// just written, and its place from the last insert whose key began alike.
#pragma once

#include <optional>
#include <vector>

#include "codec/packing/entropy.h"
#include "codec/packing/index_tuple.h"

namespace pgdiode::packing {

using Relation = std::array<uint8_t, 12>;  // Tablespace, database and file.

// All that such a record holds, in flat WAL.
struct Insert {
  // Nothing unless Write() would give these very bytes, padding and all.
  static std::optional<Insert> Read(ByteView padded);
  size_t PaddedSize() const;
  void Write(uint8_t* padded) const;

  uint32_t xid = 0;
  Relation index{};
  TupleId place;  // In the index.
  IndexTuple tuple;
};

class InsertModel {
 public:
  // The symbols of CodeKind() that are not inserts.
  static constexpr uint32_t kKept = 0, kHasLeaves = 1;

  explicit InsertModel(size_t wal_bytes);

  // Each record begins with one of these, in both directions.
  void EncodeKind(Encoder& coder, uint32_t kind) { CodeKind(coder, kind); }
  uint32_t DecodeKind(Decoder& coder) { return CodeKind(coder, 0); }

  // Codes its kind too. Writes nothing, and returns false, if the record would do better in a table.
  bool Encode(Encoder& coder, Insert& insert);
  // Returns false if the input is malformed.
  bool Decode(Decoder& coder, uint32_t kind, Insert& insert);
  // Learns the rows of a record that is kept. Its bytes must stay in place.
  void Note(ByteView record);

 private:
  static constexpr size_t kMaxWriters = 13;
  static constexpr size_t kMaxRelations = 64;
  static constexpr uint8_t kZero = 255;

  // For each four bytes of a key, where they lie in the row, or kZero.
  using Sources = std::array<uint8_t, 2 * IndexTuple::kMaxWords>;

  struct Row {
    TupleId id;
    ByteView columns;
  };

  // A transaction.
  struct Writer {
    uint32_t xid = 0;
    std::vector<Row> rows;
    size_t indexed = 0;   // How many of them have been passed.
    size_t relation = 0;  // The last that it wrote.
    bool lone = false;    // Whether its last insert had no row.
    IndexTuple last;      // The last that had none.
  };

  // A table or an index.
  struct Known {
    Relation name{};
    size_t next = 0;  // The index that was last written after it.
    std::array<Choice, 2> kind_after;
    size_t failures = 0;
    Sources sources{};
    uint16_t info = 0;
    TupleId place;
    std::array<Choice, 2> row, move;
    Flag other_index, other_info, other_sources;
    Number block, offset, block_step, offset_step, series_step;
  };

  // Where the last key that began in one way was put.
  struct Series {
    uint16_t check = 0;
    uint16_t offset = 0;
    uint32_t block = 0;
  };

  struct Guess;

  template <typename Coder>
  uint32_t CodeKind(Coder& coder, uint32_t kind);
  template <typename Coder>
  bool Code(Coder& coder, uint32_t kind, Guess& guess, Insert& insert);
  template <typename Coder>
  void CodeLoneTuple(Coder& coder, IndexTuple& last, IndexTuple& tuple);
  template <typename Coder>
  void CodePlace(Coder& coder, size_t index, Insert& insert);

  size_t Rank(uint32_t xid) const;
  Writer& Promote(size_t rank, uint32_t xid);
  size_t Find(const Relation& name) const;

  std::array<Writer, kMaxWriters> writers_;
  std::array<uint8_t, kMaxWriters> by_rank_{};  // The latest first.
  bool switched_ = false;                       // Whether the last insert changed the order.
  std::vector<Known> relations_;
  std::vector<Series> series_;
  Number xid_, index_, name_, info_, source_, id_block_, id_offset_;
  Flag next_id_;
  std::array<Step, IndexTuple::kMaxWords> key_;
};

}  // namespace pgdiode::packing
