#include "codec/packing/shadows.h"

namespace pgdiode::packing {
namespace {

constexpr uint8_t kBtree = 11, kInsertLeaf = 0x00, kSplitLeft = 0x30, kSplitRight = 0x40;

ByteView FirstTuple(ByteView bytes) {
  return bytes.first(std::min<size_t>(bytes.size(), Field<uint16_t>(bytes, 6) & IndexTuple::kSizeMask));
}

struct Item {
  ByteView tuple;
  uint32_t pointer;
};

std::vector<Item> ItemsOf(const Leaf& leaf) {
  std::vector<Item> items;
  const ByteView tuples = leaf.bytes.subspan(4 * leaf.pointers);
  for (size_t i = 0; i < leaf.pointers; ++i) {
    const auto pointer = Field<uint32_t>(leaf.bytes, 4 * i);
    items.push_back({tuples.subspan((pointer & 0x7FFF) - leaf.upper, pointer >> 17), pointer});
  }
  for (size_t at = 0; leaf.pointers == 0 && at < tuples.size(); at += items.back().tuple.size()) {
    items.push_back({FirstTuple(tuples.subspan(at)), 0});
  }
  return items;
}

}  // namespace

ByteView Shadows::Page::Tuple(size_t item) const {
  return {&bytes[pointers[item] & 0x7FFF], pointers[item] >> 17};
}

void Shadows::Page::Add(ByteView tuple, size_t item) {
  if (tuple.size() > upper || item > pointers.size()) return;
  upper -= tuple.size();
  std::ranges::copy(tuple, &bytes[upper]);
  pointers.insert(pointers.begin() + item, upper | 1 << 15 | tuple.size() << 17);
}

Shadows::Page* Shadows::Find(const RecordParts::Block& block, bool make) {
  const std::pair key(Field<Relation>(block.relation, 0), block.number);
  if (make && numbers_.try_emplace(key, pages_.size()).second) pages_.push_back(std::make_unique<Page>());
  const auto found = numbers_.find(key);
  return found == numbers_.end() ? nullptr : pages_[found->second].get();
}

void Shadows::Split(const RecordParts& parts, bool new_on_left) {
  if (const auto leaf = FindLeafInData(parts.blocks[1].data)) {
    Page& right = *Find(parts.blocks[1], true) = {};
    const std::vector<Item> items = ItemsOf(*leaf);
    for (size_t i = items.size(); i-- > 0;) right.Add(items[i].tuple, right.pointers.size());
  }
  Page* const left = Find(parts.blocks[0]);
  if (left == nullptr || !parts.blocks[0].image.empty()) return;
  const Page old = std::exchange(*left, {});
  const size_t first_right = Field<uint16_t>(parts.main, 4), new_at = Field<uint16_t>(parts.main, 6);
  const ByteView added = new_on_left ? FirstTuple(parts.blocks[0].data) : ByteView();
  left->Add(parts.blocks[0].data.subspan(added.size()), 0);  // Its high key.
  for (size_t offset = parts.blocks.size() > 2 ? 2 : 1; offset <= first_right; ++offset) {
    if (new_on_left && offset == new_at) left->Add(added, left->pointers.size());
    if (offset < first_right && offset <= old.pointers.size())
      left->Add(old.Tuple(offset - 1), left->pointers.size());
  }
}

void Shadows::Redo(ByteView record) {
  const auto header = Field<RecordHeader>(record, 0);
  if (header.rmid != kBtree) return;
  const RecordParts parts = SplitRecord(record);
  if (parts.blocks.empty()) return;
  const uint8_t kind = header.info & RecordHeader::kKindMask;
  if (kind == kInsertLeaf && !parts.blocks[0].data.empty()) {
    if (Page* page = Find(parts.blocks[0]))
      page->Add(parts.blocks[0].data, Field<uint16_t>(parts.main, 0) - 1);
  } else if ((kind == kSplitLeft || kind == kSplitRight) && parts.blocks.size() > 1) {
    Split(parts, kind == kSplitLeft);
  }
  for (const RecordParts::Block& block : parts.blocks) {
    const auto leaf = FindLeafInImage(block.image);
    if (!leaf || leaf->upper + leaf->bytes.size() - 4 * leaf->pointers != Page::kSpecial) continue;
    Page& page = *Find(block, true) = {.upper = leaf->upper};
    std::ranges::copy(leaf->bytes.subspan(4 * leaf->pointers), &page.bytes[page.upper]);
    for (const Item& item : ItemsOf(*leaf)) page.pointers.push_back(item.pointer);
  }
}

bool Shadows::Encode(Encoder& coder, const RecordParts& parts, const Leaf& leaf) {
  // A split's new half comes from the page that was split.
  const RecordParts::Block* block = parts.blocks.data();
  while (leaf.pointers > 0 && block->image.data() + PageBounds::kHeaderBytes != leaf.bytes.data()) ++block;
  const Page* const page = Find(*block);
  const std::vector<Item> items = ItemsOf(leaf);
  const size_t step = leaf.pointers > 0 ? 1 : -1;
  const size_t none = page != nullptr ? page->pointers.size() : 0;
  std::vector<size_t> sources;
  size_t missing = 0;
  for (size_t next = leaf.pointers > 0 ? 0 : none - 1; const Item& item : items) {
    const auto matches = [&](size_t i) {
      return (leaf.pointers == 0 || page->pointers[i] == item.pointer) &&
             AsText(page->Tuple(i)) == AsText(item.tuple);
    };
    size_t source = next;
    if (source >= none || !matches(source)) {
      for (source = 0; source < none && !matches(source);) ++source;
    }
    if (source == none && ++missing > 8) return coder.Code(used_, false);
    if (source != none) next = source + step;
    sources.push_back(source);
  }
  if (!coder.Code(used_, page != nullptr)) return false;
  page_.Code(coder, numbers_.at({Field<Relation>(block->relation, 0), block->number}));
  bytes_.Code(coder, leaf.bytes.size());
  pointers_.Code(coder, leaf.pointers);
  upper_.Code(coder, leaf.upper);
  for (size_t i = 0, next = leaf.pointers > 0 ? 0 : none - 1; i < items.size(); ++i) {
    if (coder.Code(copied_, sources[i] != none)) {
      if (!coder.Code(follows_, sources[i] == next)) item_.Code(coder, sources[i]);
      next = sources[i] + step;
      continue;
    }
    if (leaf.pointers > 0) coder.Bits(items[i].pointer, 32);
    size_.Code(coder, items[i].tuple.size());
    for (const uint8_t byte : items[i].tuple) coder.Bits(byte, 8);
  }
  return true;
}

// A prototype: it stops the process on malformed input.
std::optional<size_t> Shadows::Decode(Decoder& coder, MutableBytes room) {
  if (!coder.Code(used_, false)) return std::nullopt;
  const Page& page = *pages_.at(page_.Code(coder, 0));
  const size_t bytes = bytes_.Code(coder, 0), pointers = pointers_.Code(coder, 0),
               upper = upper_.Code(coder, 0);
  CHECK(bytes <= room.size() && 4 * pointers < bytes);
  Bytes literal;
  size_t next = pointers > 0 ? 0 : page.pointers.size() - 1;
  for (size_t i = 0, end = 0; pointers > 0 ? i < pointers : end < bytes; ++i) {
    Item item{};
    if (coder.Code(copied_, false)) {
      if (!coder.Code(follows_, false)) next = item_.Code(coder, 0);
      item.pointer = page.pointers.at(next);
      item.tuple = page.Tuple(next);
      next += pointers > 0 ? 1 : -1;
    } else {
      if (pointers > 0) item.pointer = coder.Bits(0, 32);
      literal.resize(static_cast<uint8_t>(size_.Code(coder, 0)));
      for (uint8_t& byte : literal) byte = coder.Bits(0, 8);
      item.tuple = literal;
    }
    const size_t at = pointers > 0 ? 4 * pointers + (item.pointer & 0x7FFF) - upper : end;
    end = at + item.tuple.size();
    CHECK(at < end && end <= bytes);
    std::ranges::copy(item.tuple, &room[at]);
    if (pointers > 0) Store(&room[4 * i], item.pointer);
  }
  return bytes;
}

}  // namespace pgdiode::packing
