// The pages that a WAL record names. It is inline, since it runs for every record.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "postgres/files/page_image.h"
#include "postgres/wal/native.h"

namespace pgdiode {

struct BlockReference {
  // From access/xlogrecord.h.
  static constexpr uint8_t kHasImage = 0x10, kWillInit = 0x40, kSameRelation = 0x80;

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

struct RecordBlocks {
  static constexpr uint8_t kMaxBlockId = 32;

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
        origin = ReadNative<uint16_t>(in);
      } else if (id == kTopLevelXid) {
        in.Raw(4);
      } else if (id > kMaxBlockId || blocks.size() > kMaxBlockId) {
        return false;
      } else {
        ReadBlock(in, id, major_version, block_bytes);
      }
    }
    payload = in.Raw(block_bytes);
    return in.ok() && in.rest().size() == main_bytes;
  }

  ByteView DataOf(const BlockReference& block) const {
    return payload.subspan(block.payload_offset + block.image_bytes, block.data_bytes);
  }

  boost::container::static_vector<BlockReference, kMaxBlockId + 1> blocks;
  ByteView payload;
  uint16_t origin = 0;  // Of logical replication.

 private:
  static constexpr uint8_t kShortData = 255, kLongData = 254, kOrigin = 253, kTopLevelXid = 252;

  void ReadBlock(ByteReader& in, uint8_t id, int major_version, size_t& block_bytes) {
    constexpr uint8_t kImageHasHole = 0x01;
    BlockReference& block = blocks.emplace_back();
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
    } else if (blocks.size() > 1) {
      block.relation = blocks[blocks.size() - 2].relation;
    }
    block.block = ReadNative(in);
  }
};

}  // namespace pgdiode
