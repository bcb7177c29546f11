// The pages that a WAL record names. It is inline, since it runs for every record.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "postgres/files/page_image.h"
#include "postgres/wal/native.h"

namespace pgdiode {

struct BlockReference {
  // From access/xlogrecord.h.
  static constexpr uint8_t kForkMask = 0x0F, kHasImage = 0x10, kWillInit = 0x40, kSameRelation = 0x80;

  uint32_t fork() const { return flags & kForkMask; }

  std::array<uint32_t, 3> relation{};  // Tablespace, database and number.
  uint8_t id = 0;
  uint8_t flags = 0;
  uint32_t block = 0;
  uint16_t image_bytes = 0;
  uint16_t data_bytes = 0;  // They follow the image.
  bool has_hole = false;
  ImageCompression compression = ImageCompression::kNone;
  bool restores_image = false;
  size_t payload_offset = 0;
};

// A block's meaning is fixed by its id, as in XLogRecGetBlockTag(). Its position among the blocks is not: ids
// can be absent, and a minor release can add one. So this class gives no access by position.
class RecordBlocks {
 public:
  // Takes `in` from the end of the record's header to its main data. False if the record is malformed.
  [[gnu::flatten]] bool Read(ByteReader& in, int major_version) {
    size_t block_bytes = 0;
    size_t main_bytes = 0;
    while (in.rest().size() > block_bytes) {
      const uint8_t id = in.U8();
      if (id == kShortData || id == kLongData) {
        main_bytes = id == kShortData ? in.U8() : ReadNative(in);
        break;
      }
      if (id == kOrigin) {
        origin_ = ReadNative<uint16_t>(in);
      } else if (id == kTopLevelXid) {
        in.Raw(4);
      } else if (id > kMaxBlockId || blocks_.size() > kMaxBlockId) {
        return false;
      } else {
        ReadBlock(in, id, major_version, block_bytes);
      }
    }
    payload_ = in.Raw(block_bytes);
    return in.ok() && in.rest().size() == main_bytes;
  }

  // Null if the record has no block with that id.
  const BlockReference* Find(uint8_t id) const {
    const auto found = std::ranges::find(blocks_, id, &BlockReference::id);
    return found != blocks_.end() ? &*found : nullptr;
  }
  auto begin() const { return blocks_.begin(); }
  auto end() const { return blocks_.end(); }

  ByteView ImageOf(const BlockReference& block) const {
    return payload_.subspan(block.payload_offset, block.image_bytes);
  }
  ByteView DataOf(const BlockReference& block) const {
    return payload_.subspan(block.payload_offset + block.image_bytes, block.data_bytes);
  }
  // The replication origin.
  uint16_t origin() const { return origin_; }

 private:
  static constexpr uint8_t kMaxBlockId = 32;
  static constexpr uint8_t kShortData = 255, kLongData = 254, kOrigin = 253, kTopLevelXid = 252;

  void ReadBlock(ByteReader& in, uint8_t id, int major_version, size_t& block_bytes) {
    constexpr uint8_t kImageHasHole = 0x01;
    BlockReference& block = blocks_.emplace_back();
    block.id = id;
    block.flags = in.U8();
    block.payload_offset = block_bytes;
    block_bytes += block.data_bytes = ReadNative<uint16_t>(in);
    if (block.flags & BlockReference::kHasImage) {
      block_bytes += block.image_bytes = ReadNative<uint16_t>(in);
      in.Raw(2);
      const uint8_t info = in.U8();
      block.has_hole = info & kImageHasHole;
      if (info & (major_version >= 15 ? 0x04 : 0x02)) block.compression = ImageCompression::kPglz;
      if (info & 0x08) block.compression = ImageCompression::kLz4;
      if (info & 0x10) block.compression = ImageCompression::kZstd;
      block.restores_image = info & (major_version >= 15 ? 0x02 : 0x04);
      if (block.has_hole && block.compression != ImageCompression::kNone) in.Raw(2);
    }
    if (!(block.flags & BlockReference::kSameRelation)) {
      block.relation = {ReadNative(in), ReadNative(in), ReadNative(in)};
    } else if (blocks_.size() > 1) {
      block.relation = blocks_[blocks_.size() - 2].relation;
    }
    block.block = ReadNative(in);
  }

  boost::container::static_vector<BlockReference, kMaxBlockId + 1> blocks_;
  ByteView payload_;
  uint16_t origin_ = 0;
};

}  // namespace pgdiode
