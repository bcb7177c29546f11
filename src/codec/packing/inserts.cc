#include "codec/packing/inserts.h"

#include <bit>
#include <numeric>

#include "codec/packing/record_parts.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kRowHeaderBytes = 23;  // The log leaves it out, and has five bytes in its place.
constexpr size_t kLoggedHeaderBytes = 5;
constexpr size_t kUpdatedOffsetAt = offsetof(pg::XlHeapUpdate, new_offnum);

// An insert's record: the header, one block with data, and two bytes of main data.
constexpr size_t kBlockHeaderAt = 24, kIndexAt = 28, kBlockAt = 40, kMainHeaderAt = 44, kTupleAt = 46;
constexpr uint32_t kBlockWithData = pg::kBkpblockHasData << 8;
constexpr uint16_t kTwoBytesOfMainData = 2 << 8 | pg::kXlrBlockIdDataShort;
constexpr size_t kInsertBytes = kTupleAt + 2;  // And the tuple, so there is no padding.

// Kinds from here on are inserts, by the writer of that rank. One beyond the last rank is a new writer.
constexpr uint32_t kFirstRank = 2;
// A row is so many after the writer's last, or else one of these.
constexpr uint32_t kNewestRow = 14, kNoRow = 15;
// With no row, longer keys are mostly text, in which zstd finds more.
constexpr size_t kMaxLoneWords = 2;
constexpr size_t kMaxFailures = 8;

// How an insert's place follows from its series' last, or from its index's.
enum Move : uint8_t { kNext, kSameOffset, kSameBlock, kIndexNext, kIndexBlock, kNearBlock, kAnywhere };
constexpr uint32_t kNearBlocks = 16;

uint32_t Quarter(const IndexTuple& tuple, size_t i) { return tuple.key[i / 2] >> (i % 2 * 32); }

// A row's last column may end before a key's padding does, and then zeros follow.
uint32_t ColumnBytes(ByteView columns, size_t at) {
  if (at + 4 <= columns.size()) return Field<uint32_t>(columns, at);
  uint32_t bytes = 0;
  if (at < columns.size()) std::memcpy(&bytes, &columns[at], columns.size() - at);
  return bytes;
}

}  // namespace

std::optional<Insert> Insert::Read(ByteView padded) {
  const auto info = Field<uint16_t>(padded, kTupleAt + IndexTuple::kInfoAt);
  const uint32_t size = info & IndexTuple::kSizeMask;
  if (Field<uint64_t>(padded, offsetof(RecordHeader, info)) != pg::kRmBtreeId << 8 ||
      !IndexTuple::Fits(info) || padded.size() != kInsertBytes + size ||
      Field<uint32_t>(padded, 0) != padded.size() ||
      Field<Lsn>(padded, offsetof(RecordHeader, previous)) != 0 ||
      Field<uint32_t>(padded, kBlockHeaderAt) != (size << 16 | kBlockWithData) ||
      Field<uint16_t>(padded, kMainHeaderAt) != kTwoBytesOfMainData) {
    return std::nullopt;
  }
  std::optional<Insert> insert(std::in_place);
  insert->xid = Field<uint32_t>(padded, offsetof(RecordHeader, xid));
  insert->index = Field<Relation>(padded, kIndexAt);
  insert->place = {Field<uint32_t>(padded, kBlockAt), Field<uint16_t>(padded, kTupleAt + size)};
  insert->tuple.Read(&padded[kTupleAt]);
  return insert;
}

size_t Insert::PaddedSize() const { return kInsertBytes + tuple.size(); }

void Insert::Write(uint8_t* padded) const {
  Store(padded, uint64_t{xid} << 32 | PaddedSize());
  Store(padded + offsetof(RecordHeader, previous), Lsn{0});
  Store(padded + offsetof(RecordHeader, info), uint64_t{pg::kRmBtreeId} << 8);
  Store<uint32_t>(padded + kBlockHeaderAt, tuple.size() << 16 | kBlockWithData);
  Store(padded + kIndexAt, index);
  Store(padded + kBlockAt, place.block);
  Store(padded + kMainHeaderAt, kTwoBytesOfMainData);
  tuple.Write(padded + kTupleAt);
  Store(padded + kTupleAt + tuple.size(), place.offset);
}

// What the encoder has searched for, and the decoder is told.
struct InsertModel::Guess {
  static uint32_t Fetch(ByteView columns, uint8_t source) {
    return source == kZero ? 0 : ColumnBytes(columns, source);
  }

  const Row* FindRow(const Writer& writer, TupleId id) {
    const size_t rows = writer.rows.size();
    for (row = writer.indexed == 0; row < kNewestRow && writer.indexed + row <= rows; ++row) {
      if (writer.rows[writer.indexed + row - 1].id == id) return &writer.rows[writer.indexed + row - 1];
    }
    row = rows > 0 && writer.rows.back().id == id ? kNewestRow : kNoRow;
    return row == kNoRow ? nullptr : &writer.rows.back();
  }

  // Changes only the sources that are wrong.
  bool FindSources(const IndexTuple& tuple, ByteView columns) {
    for (size_t i = 0; i < 2 * tuple.words(); ++i) {
      const uint32_t wanted = Quarter(tuple, i);
      if (Fetch(columns, sources[i]) == wanted) continue;
      other_sources = true;
      size_t at = i == 0 ? 0 : sources[i - 1] + 4;
      if (at >= kZero || Fetch(columns, at) != wanted) at = wanted == 0 ? kZero : 0;
      while (at < kZero && Fetch(columns, at) != wanted) ++at;
      if (Fetch(columns, at) != wanted) return false;
      sources[i] = at;
    }
    return true;
  }

  size_t index = 0;
  uint32_t row = kNoRow;
  bool other_sources = false;
  Sources sources{};
};

InsertModel::InsertModel(size_t wal_bytes)
    : series_(std::bit_ceil(std::min<size_t>(wal_bytes / 64, 1 << 14))) {
  std::iota(by_rank_.begin(), by_rank_.end(), 0);
  relations_.reserve(kMaxRelations);
  relations_.emplace_back();  // For writers that have written none.
}

size_t InsertModel::Rank(uint32_t xid) const {
  size_t rank = 0;
  while (rank < kMaxWriters && writers_[by_rank_[rank]].xid != xid) ++rank;
  return rank;
}

// A new writer takes the place of the one that has been idle for longest.
InsertModel::Writer& InsertModel::Promote(size_t rank, uint32_t xid) {
  const bool fresh = rank == kMaxWriters;
  for (rank -= fresh; rank > 0; --rank) std::swap(by_rank_[rank], by_rank_[rank - 1]);
  Writer& writer = writers_[by_rank_[0]];
  if (fresh) {
    writer.xid = xid;
    writer.rows.clear();
    writer.indexed = writer.relation = 0;
  }
  return writer;
}

size_t InsertModel::Find(const Relation& name) const {
  size_t index = 0;
  while (index < relations_.size() && std::memcmp(&relations_[index].name, &name, sizeof name) != 0) ++index;
  return index;
}

void InsertModel::Note(ByteView record) {
  const auto header = Field<RecordHeader>(record, 0);
  if (header.EndsTransaction()) {
    const size_t rank = Rank(header.xid);
    if (rank == kMaxWriters) return;
    writers_[by_rank_[rank]].relation = 0;
    std::rotate(by_rank_.begin() + rank, by_rank_.begin() + rank + 1, by_rank_.end());
    return;
  }
  const uint8_t operation = header.info & pg::kXlogHeapOpmask;
  const bool many = header.rmid == pg::kRmHeap2Id && operation == pg::kXlogHeap2MultiInsert;
  if (!many && (header.rmid != pg::kRmHeapId ||
                (operation != pg::kXlogHeapInsert && operation != pg::kXlogHeapUpdate)))
    return;
  DecodedRecord parts;
  if (!SplitRecord(record, parts) || parts.begin() == parts.end()) return;
  const BlockReference& block = *parts.begin();
  Writer& writer = Promote(Rank(header.xid), header.xid);
  const auto table = std::bit_cast<Relation>(block.relation);
  writer.relation = Find(table);
  if (writer.relation == kMaxRelations) writer.relation = 0;
  if (writer.relation == relations_.size()) relations_.emplace_back().name = table;

  // The logged header ends with the distance from the true header to the columns.
  const auto add = [&](uint16_t offset, ByteView logged) {
    const size_t at = kLoggedHeaderBytes + Field<uint8_t>(logged, kLoggedHeaderBytes - 1) - kRowHeaderBytes;
    if (at <= logged.size()) writer.rows.push_back({{block.block, offset}, logged.subspan(at)});
  };
  if (!many)
    return add(Field<uint16_t>(parts.main_data(), operation == pg::kXlogHeapUpdate ? kUpdatedOffsetAt : 0),
               parts.DataOf(block));
  for (size_t at = 0, row = 0; at < parts.DataOf(block).size(); ++row) {
    const size_t size = kLoggedHeaderBytes + Field<uint16_t>(parts.DataOf(block), at);
    if (at + 2 + size > parts.DataOf(block).size()) return;
    add(header.info & pg::kXlogHeapInitPage ? row + 1 : Field<uint16_t>(parts.main_data(), 4 + 2 * row),
        parts.DataOf(block).subspan(at + 2, size));
    at = Align(at + 2 + size, 2);
  }
}

template <typename Coder>
uint32_t InsertModel::CodeKind(Coder& coder, uint32_t kind) {
  kind = coder.Code(relations_[writers_[by_rank_[0]].relation].kind_after[switched_], kind);
  switched_ = kind > kFirstRank;
  return kind;
}
template uint32_t InsertModel::CodeKind(Encoder&, uint32_t);
template uint32_t InsertModel::CodeKind(Decoder&, uint32_t);

bool InsertModel::Encode(Encoder& coder, Insert& insert) {
  Guess guess{.index = Find(insert.index)};
  if (guess.index == kMaxRelations) return false;
  Known* const known = guess.index < relations_.size() ? &relations_[guess.index] : nullptr;
  if (known != nullptr && known->failures >= kMaxFailures) return false;
  if (known != nullptr) guess.sources = known->sources;
  const size_t rank = Rank(insert.xid);
  const Row* row = rank < kMaxWriters ? guess.FindRow(writers_[by_rank_[rank]], insert.tuple.id) : nullptr;
  if (row != nullptr && !guess.FindSources(insert.tuple, row->columns)) {
    if (known != nullptr) ++known->failures;
    row = nullptr;
    guess.row = kNoRow;
  }
  if (row == nullptr && insert.tuple.words() > kMaxLoneWords) return false;
  return Code(coder, CodeKind(coder, kFirstRank + rank), guess, insert);
}

bool InsertModel::Decode(Decoder& coder, uint32_t kind, Insert& insert) {
  Guess guess;
  return Code(coder, kind, guess, insert);
}

template <typename Coder>
[[gnu::always_inline]] inline bool InsertModel::Code(Coder& coder, uint32_t kind, Guess& guess,
                                                     Insert& insert) {
  const size_t rank = kind - kFirstRank;
  if (rank == kMaxWriters) {
    const uint32_t latest = writers_[by_rank_[0]].xid;
    insert.xid = latest + xid_.Either(coder, static_cast<int32_t>(insert.xid - latest));
  }
  Writer& writer = Promote(rank, insert.xid);
  insert.xid = writer.xid;

  Known& before = relations_[writer.relation];
  if (coder.Code(before.other_index, guess.index != before.next)) {
    before.next = index_.Code(coder, guess.index);
    if (before.next > relations_.size() || before.next == kMaxRelations) return false;
    if (before.next == relations_.size()) {
      Relation name = insert.index;
      for (size_t at = 0; at < name.size(); at += 4) {
        const auto last = Field<uint32_t>(relations_.back().name, at);
        Store<uint32_t>(&name[at], last ^ name_.Code(coder, Field<uint32_t>(name, at) ^ last));
      }
      relations_.emplace_back().name = name;
    }
  }
  writer.relation = before.next;
  Known& index = relations_[writer.relation];
  insert.index = index.name;

  IndexTuple& tuple = insert.tuple;
  if (coder.Code(index.other_info, tuple.info != index.info)) index.info = info_.Code(coder, tuple.info);
  if (!IndexTuple::Fits(index.info)) return false;
  tuple.info = index.info;

  const uint32_t row = coder.Code(index.row[writer.lone], guess.row);
  writer.lone = row == kNoRow;
  if (writer.lone) {
    CodeLoneTuple(coder, writer.last, tuple);
  } else {
    writer.indexed = row == kNewestRow ? writer.rows.size() : writer.indexed + row;
    if (writer.indexed - 1 >= writer.rows.size()) return false;
    if (coder.Code(index.other_sources, guess.other_sources)) {
      for (size_t i = 0; i < 2 * tuple.words(); ++i)
        index.sources[i] ^= source_.Code(coder, index.sources[i] ^ guess.sources[i]);
    }
    if constexpr (Coder::kDecodes) {
      const Row& source = writer.rows[writer.indexed - 1];
      tuple.id = source.id;
      for (size_t word = 0; word < tuple.words(); ++word) {
        tuple.key[word] = Guess::Fetch(source.columns, index.sources[2 * word]) |
                          uint64_t{Guess::Fetch(source.columns, index.sources[2 * word + 1])} << 32;
      }
    }
  }
  CodePlace(coder, writer.relation, insert);
  return true;
}

// The row was in an earlier frame, or in a page image.
template <typename Coder>
void InsertModel::CodeLoneTuple(Coder& coder, IndexTuple& last, IndexTuple& tuple) {
  const TupleId next{last.id.block, static_cast<uint16_t>(last.id.offset + 1)};
  if (coder.Code(next_id_, tuple.id == next)) {
    tuple.id = next;
  } else {
    tuple.id.block = next.block + id_block_.Either(coder, static_cast<int32_t>(tuple.id.block - next.block));
    tuple.id.offset = id_offset_.Code(coder, tuple.id.offset);
  }
  for (size_t word = 0; word < tuple.words(); ++word) {
    last.key[word] += key_[word].Code(coder, tuple.key[word] - last.key[word]);
    tuple.key[word] = last.key[word];
  }
  last.id = tuple.id;
}

template <typename Coder>
[[gnu::always_inline]] inline void InsertModel::CodePlace(Coder& coder, size_t index, Insert& insert) {
  // A series is all of a key but its last word.
  constexpr uint64_t kMixer = 0x9E37'79B9'7F4A'7C15;
  uint64_t hash = (index + 1) * kMixer;
  for (size_t word = 0; word + 1 < insert.tuple.words(); ++word) {
    hash = (std::rotl(hash, 29) ^ insert.tuple.key[word]) * kMixer;
  }
  Series& series = series_[hash >> 48 & (series_.size() - 1)];
  const uint16_t check = hash >> 32 | 1;
  const bool seen = series.check == check;
  Known& known = relations_[index];
  TupleId& place = insert.place;

  uint32_t move = kAnywhere;
  if constexpr (!Coder::kDecodes) {
    if (seen && place.block == series.block) {
      move = place.offset == series.offset + 1 ? kNext
             : place.offset == series.offset   ? kSameOffset
                                               : kSameBlock;
    } else if (place.block == known.place.block) {
      move = place.offset == known.place.offset + 1 ? kIndexNext : kIndexBlock;
    } else if (place.block - known.place.block + kNearBlocks < 2 * kNearBlocks) {
      move = kNearBlock;
    }
  }
  switch (coder.Code(known.move[seen], move)) {
    case kNext:
      place = {series.block, static_cast<uint16_t>(series.offset + 1)};
      break;
    case kSameOffset:
      place = {series.block, series.offset};
      break;
    case kSameBlock:
      place.block = series.block;
      place.offset = series.offset + known.series_step.Either(coder, place.offset - series.offset);
      break;
    case kIndexNext:
      place = {known.place.block, static_cast<uint16_t>(known.place.offset + 1)};
      break;
    case kIndexBlock:
      place.block = known.place.block;
      place.offset = known.place.offset + known.offset_step.Either(coder, place.offset - known.place.offset);
      break;
    case kNearBlock:
      place.block = known.place.block +
                    known.block_step.Either(coder, static_cast<int32_t>(place.block - known.place.block));
      place.offset = known.offset.Code(coder, place.offset);
      break;
    default:
      place.block = known.block.Code(coder, place.block);
      place.offset = known.offset.Code(coder, place.offset);
  }
  known.place = place;
  series = {check, place.offset, place.block};
}

}  // namespace pgdiode::packing
