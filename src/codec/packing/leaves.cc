#include "codec/packing/leaves.h"

#include <bitset>
#include <cmath>

namespace pgdiode::packing {
namespace {

constexpr size_t kPointerBytes = PageBounds::kPointerBytes;
constexpr size_t kMaxPageBytes = 1 << 15;
constexpr size_t kMinTuples = 8;
constexpr uint16_t kPostingList = 0x2000;  // Also in a high key. A list of tuple ids does better in a table.
constexpr size_t kMaxPostingLists = 4;
constexpr int kSlopeBits = 30;

// A line pointer has a tuple's place, two flags and its size.
constexpr uint32_t kPlaceMask = 0x7FFF;
constexpr int kFlagsShift = 15, kSizeShift = 17;

// What differs from the tuple before. Bits above these stand for the key's words.
constexpr uint64_t kOtherInfo = 1, kJump = 2, kFirstWord = 4;

// Calls visit(tuple, line pointer), in key order. A leaf with no pointers is given some, and is visited in
// the order of its bytes.
template <typename Visit>
void ForEachTuple(const Leaf& leaf, Visit visit) {
  const ByteView tuples = leaf.bytes.subspan(leaf.pointers * kPointerBytes);
  for (size_t i = 0; i < leaf.pointers; ++i) {
    const auto pointer = Field<uint32_t>(leaf.bytes, i * kPointerBytes);
    visit(&tuples[(pointer & kPlaceMask) - leaf.upper], pointer);
  }
  for (size_t at = 0; leaf.pointers == 0 && at < tuples.size();) {
    visit(&tuples[at], 0);
    at += IndexTuple::InfoOf(&tuples[at]) & IndexTuple::kSizeMask;
  }
}

int64_t BlocksIn(uint64_t key_step, int64_t slope) {
  return static_cast<int64_t>(key_step * slope + (1 << (kSlopeBits - 1))) >> kSlopeBits;
}

}  // namespace

std::optional<Leaf> FindLeafInImage(ByteView image) {
  const PageBounds page = ReadPageBounds(image);
  const size_t pointer_bytes = page.items * kPointerBytes;
  if (page.items < kMinTuples || page.upper - page.hole != PageBounds::kHeaderBytes + pointer_bytes ||
      page.special > kMaxPageBytes || page.upper % 8 != 0) {
    return std::nullopt;
  }
  // If a tuple begins at `upper` and wherever another ends, they leave no gap.
  std::bitset<kMaxPageBytes / 8 + 1> begins;
  decltype(begins) ends;
  begins[page.special / 8] = ends[page.upper / 8] = true;
  size_t lists = 0;
  for (size_t i = 0; i < page.items; ++i) {
    const auto pointer = Field<uint32_t>(image, PageBounds::kHeaderBytes + i * kPointerBytes);
    const size_t place = pointer & kPlaceMask;
    const size_t size = pointer >> kSizeShift;
    if (place < page.upper || place % 8 != 0 || place + size > page.special) return std::nullopt;
    const auto info = Field<uint16_t>(image, place - page.hole + IndexTuple::kInfoAt);
    if (!IndexTuple::Fits(info) || (info & IndexTuple::kSizeMask) != size) return std::nullopt;
    lists += (info & kPostingList) != 0;
    begins[place / 8] = ends[(place + size) / 8] = true;
  }
  if (begins != ends || page.special % 8 != 0 || lists > kMaxPostingLists) return std::nullopt;
  return Leaf{image.subspan(PageBounds::kHeaderBytes, pointer_bytes + page.special - page.upper), page.items,
              page.upper};
}

std::optional<Leaf> FindLeafInData(ByteView data) {
  size_t tuples = 0;
  size_t lists = 0;
  for (size_t at = 0; at != data.size(); ++tuples) {
    const auto info = Field<uint16_t>(data, at + IndexTuple::kInfoAt);
    at += info & IndexTuple::kSizeMask;
    lists += (info & kPostingList) != 0;
    if (!IndexTuple::Fits(info) || at > data.size()) return std::nullopt;
  }
  if (tuples < kMinTuples || lists > kMaxPostingLists) return std::nullopt;
  return Leaf{data};
}

struct LeafModel::Outline {
  // A table that only grows fills its blocks as time passes, and time is most often the key's last word. So
  // a step in that word foretells the step in the block.
  static Outline Of(const Leaf& leaf) {
    Outline outline{leaf.bytes.size(), leaf.pointers, leaf.upper};
    const uint8_t* before = nullptr;
    int64_t blocks = 0;
    int64_t last_step = 0;
    int64_t unsteadiness = 0;
    uint64_t time = 0;
    ForEachTuple(leaf, [&](const uint8_t* tuple, uint32_t /*pointer*/) {
      const uint8_t* const last = std::exchange(before, tuple);
      const uint16_t info = IndexTuple::InfoOf(tuple);
      const TupleId id = IndexTuple::IdOf(tuple);
      if (info & kPostingList) return;
      outline.rows_per_block = std::max<uint32_t>(outline.rows_per_block, id.offset);
      const size_t words = IndexTuple::WordsOf(info);
      if (last == nullptr || info != IndexTuple::InfoOf(last) || words == 0) return;
      if (words > 1 && IndexTuple::WordOf(tuple, words - 2) != IndexTuple::WordOf(last, words - 2)) return;
      const int64_t step = static_cast<int32_t>(id.block - IndexTuple::IdOf(last).block);
      unsteadiness += std::abs(step - std::exchange(last_step, step));
      blocks += step;
      time += IndexTuple::WordOf(tuple, words - 1) - IndexTuple::WordOf(last, words - 1);
    });
    // Steps that are all alike need no help, and those that lead nowhere can have none.
    if (time != 0 && 8 * unsteadiness > std::abs(blocks) && 64 * std::abs(blocks) > unsteadiness) {
      const double slope = static_cast<double>(blocks) / static_cast<double>(static_cast<int64_t>(time));
      if (std::abs(slope) < 1 << 20) outline.slope = std::llround(std::ldexp(slope, kSlopeBits));
    }
    return outline;
  }

  size_t bytes = 0;
  size_t pointers = 0;
  size_t upper = 0;
  uint32_t rows_per_block = 1;
  int64_t slope = 0;
};

// A tuple, and how it followed from the one before.
struct LeafModel::Item {
  IndexTuple tuple;
  uint32_t flags = 0;
  int32_t place = 0;
  int32_t place_step = 0;
  uint32_t offset_step = 0;
  uint64_t changes = 0;
  bool odd = true;
};

template <typename Coder>
void LeafModel::Code(Coder& coder, Outline& outline) {
  outline.bytes = static_cast<uint32_t>(bytes_.Code(coder, outline.bytes));
  outline.pointers = static_cast<uint16_t>(pointers_.Code(coder, outline.pointers));
  if (outline.pointers > 0) {
    // The tuples end at the same place on every page.
    outline.upper = static_cast<uint16_t>(
        upper_.Code(coder, outline.upper + outline.bytes - outline.pointers * kPointerBytes) - outline.bytes +
        outline.pointers * kPointerBytes);
  }
  outline.rows_per_block = static_cast<uint16_t>(rows_per_block_.Code(coder, outline.rows_per_block - 1)) + 1;
  outline.slope = static_cast<int64_t>(slope_.Either(coder, outline.slope));
}

// Moves `item` on to the next tuple. Only an Encoder reads `tuple` and `pointer`.
template <typename Coder>
[[gnu::always_inline]] inline bool LeafModel::Code(Coder& coder, const Outline& outline, const uint8_t* tuple,
                                                   uint32_t pointer, Item& item) {
  IndexTuple& now = item.tuple;
  TupleId id;
  uint32_t info = 0;
  int32_t place_step = 0;
  uint64_t changes = 0;
  if constexpr (!Coder::kDecodes) {
    id = IndexTuple::IdOf(tuple);
    info = IndexTuple::InfoOf(tuple) | (pointer >> kFlagsShift & 3) << 16;
    place_step = static_cast<int32_t>(pointer & kPlaceMask) - item.place;
    changes = (info != (now.info | item.flags << 16)) * kOtherInfo | (place_step != item.place_step) * kJump;
    for (size_t word = 0; word < IndexTuple::WordsOf(info); ++word) {
      changes |= (IndexTuple::WordOf(tuple, word) != now.key[word]) * kFirstWord << word;
    }
  }
  item.odd = coder.Code(other_changes_[item.odd], changes != item.changes);
  if (item.odd) item.changes = changes_[(item.changes & kJump) != 0].Code(coder, changes);
  changes = item.changes;

  if (changes & kOtherInfo) {
    info = info_.Code(coder, info);
    now.info = static_cast<uint16_t>(info);
    item.flags = info >> 16 & 3;
    if (!IndexTuple::Fits(now.info)) return false;
  }
  if (changes & kJump) {
    const auto size = static_cast<int32_t>(now.size());
    const int32_t unit = coder.Code(whole_tuples_, place_step % size == 0) ? size : 8;
    item.place_step = static_cast<int16_t>(jump_.Either(coder, place_step / unit)) * unit;
  }
  item.place += item.place_step;

  // Once a word has changed, those after it are in no order.
  uint64_t time_step = 0;
  auto* steps = &key_;
  for (uint64_t left = changes / kFirstWord & ((1U << now.words()) - 1); left != 0; left &= left - 1) {
    const size_t word = std::countr_zero(left);
    if constexpr (!Coder::kDecodes) time_step = IndexTuple::WordOf(tuple, word) - now.key[word];
    time_step = (*steps)[word].Code(coder, time_step);
    now.key[word] += time_step;
    if (word + 1 < now.words()) time_step = 0;
    steps = &key_after_break_;
  }

  const uint32_t expected = now.id.block + BlocksIn(time_step, outline.slope);
  id.block = expected + block_.Either(coder, static_cast<int32_t>(id.block - expected));
  const uint32_t rows = outline.rows_per_block;
  const bool in_range = now.id.offset - 1U < rows && !(now.info & kPostingList);
  if (in_range && id.block != now.id.block && coder.Code(offset_in_range_, id.offset - 1U < rows)) {
    const uint32_t step = id.offset - now.id.offset + (id.offset < now.id.offset ? rows : 0);
    if (!coder.Code(same_offset_step_, step == item.offset_step)) {
      item.offset_step = CodeBelow(coder, step, rows);
    }
    const uint32_t sum = now.id.offset + item.offset_step;
    id.offset = sum > rows ? sum - rows : sum;
  } else {
    id.offset = now.id.offset + offset_.Code(coder, id.offset - now.id.offset);
  }
  now.id = id;
  return true;
}

void LeafModel::Encode(Encoder& coder, const Leaf& leaf) {
  Outline outline = Outline::Of(leaf);
  Code(coder, outline);
  Item item;
  ForEachTuple(leaf,
               [&](const uint8_t* tuple, uint32_t pointer) { Code(coder, outline, tuple, pointer, item); });
}

std::optional<size_t> LeafModel::Decode(Decoder& coder, MutableBytes room) {
  Outline outline;
  Code(coder, outline);
  const size_t pointer_bytes = outline.pointers * kPointerBytes;
  if (outline.bytes > room.size() || pointer_bytes >= outline.bytes) return std::nullopt;
  const MutableBytes tuples = room.first(outline.bytes).subspan(pointer_bytes);
  std::ranges::fill(tuples, 0);  // Malformed pointers could leave gaps.
  Item item;
  for (size_t i = 0, end = 0; outline.pointers > 0 ? i < outline.pointers : end < tuples.size(); ++i) {
    if (!Code(coder, outline, nullptr, 0, item) || (item.place & ~kPlaceMask) != 0) return std::nullopt;
    const size_t at = outline.pointers > 0 ? item.place - outline.upper : end;
    end = at + item.tuple.size();
    if (at > tuples.size() || end > tuples.size()) return std::nullopt;
    item.tuple.Write(&tuples[at]);
    if (outline.pointers == 0) continue;
    Store<uint32_t>(&room[i * kPointerBytes],
                    item.place | item.flags << kFlagsShift | item.tuple.size() << kSizeShift);
  }
  return outline.bytes;
}

}  // namespace pgdiode::packing
