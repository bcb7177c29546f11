// Splits a WAL record into the blocks that it names and its main data, as DecodeXLogRecord() does. It is
// inline, since it runs for every record.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "pgformat/headers.h"
#include "pgformat/native.h"
#include "pgformat/versions.h"

namespace pgdiode {

enum class ImageCompression { kNone, kPglz, kLz4, kZstd };

struct BlockReference {
  uint32_t fork() const { return flags & pg::kBkpblockForkMask; }

  std::array<uint32_t, 3> relation{};  // Tablespace, database and number.
  uint8_t id = 0;
  uint8_t flags = 0;
  uint32_t block = 0;
  uint16_t image_bytes = 0;
  uint16_t data_bytes = 0;  // They follow the image.
  uint16_t hole_offset = 0;
  bool has_hole = false;
  ImageCompression compression = ImageCompression::kNone;
  bool restores_image = false;
  size_t payload_offset = 0;
};

// A block's meaning is fixed by its id, as in XLogRecGetBlockTag(). Its position among the blocks is not: ids
// can be absent, and a minor release can add one. So this class gives no access by position.
class DecodedRecord {
 public:
  // Takes a whole record without page headers, which must outlive this. False if it is malformed.
  [[gnu::flatten]] bool Decode(ByteView record, const pg::BkpimageFlags& bkpimage) {
    ByteReader in(record);
    in.Raw(kRecordHeaderBytes);
    blocks_.clear();
    origin_ = 0;
    size_t block_bytes = 0;
    size_t main_bytes = 0;
    while (in.rest().size() > block_bytes) {
      const uint8_t id = in.U8();
      if (id == pg::kXlrBlockIdDataShort || id == pg::kXlrBlockIdDataLong) {
        main_bytes = id == pg::kXlrBlockIdDataShort ? in.U8() : ReadNative(in);
        break;
      }
      if (id == pg::kXlrBlockIdOrigin) {
        origin_ = ReadNative<uint16_t>(in);
      } else if (id == pg::kXlrBlockIdToplevelXid) {
        ReadNative(in);
      } else if (id > pg::kXlrMaxBlockId || blocks_.size() > pg::kXlrMaxBlockId) {
        return false;
      } else {
        ReadBlock(in, id, bkpimage, block_bytes);
      }
    }
    payload_ = in.Raw(block_bytes);
    main_data_ = in.rest();
    return in.ok() && main_data_.size() == main_bytes;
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
  ByteView main_data() const { return main_data_; }
  // The replication origin.
  uint16_t origin() const { return origin_; }

 private:
  void ReadBlock(ByteReader& in, uint8_t id, const pg::BkpimageFlags& bkpimage, size_t& block_bytes) {
    BlockReference& block = blocks_.emplace_back();
    block.id = id;
    block.flags = in.U8();
    block.payload_offset = block_bytes;
    block_bytes += block.data_bytes = ReadNative<uint16_t>(in);
    if (block.flags & pg::kBkpblockHasImage) {
      block_bytes += block.image_bytes = ReadNative<uint16_t>(in);
      block.hole_offset = ReadNative<uint16_t>(in);
      const uint8_t info = in.U8();
      block.has_hole = info & pg::kBkpimageHasHole;
      if (info & bkpimage.compress_pglz) block.compression = ImageCompression::kPglz;
      if (info & bkpimage.compress_lz4) block.compression = ImageCompression::kLz4;
      if (info & bkpimage.compress_zstd) block.compression = ImageCompression::kZstd;
      block.restores_image = info & bkpimage.apply;
      if (block.has_hole && block.compression != ImageCompression::kNone) in.Raw(2);  // The hole's length.
    }
    if (!(block.flags & pg::kBkpblockSameRel)) {
      block.relation = {ReadNative(in), ReadNative(in), ReadNative(in)};
    } else if (blocks_.size() > 1) {
      block.relation = blocks_[blocks_.size() - 2].relation;
    }
    block.block = ReadNative(in);
  }

  boost::container::static_vector<BlockReference, pg::kXlrMaxBlockId + 1> blocks_;
  ByteView payload_;
  ByteView main_data_;
  uint16_t origin_ = 0;
};

// The main data of a whole record of a kind that has no images. Empty if the record is malformed.
inline ByteView MainData(ByteView record) {
  DecodedRecord decoded;
  return decoded.Decode(record, {}) ? decoded.main_data() : ByteView();
}

// The structure with which `data` begins, or nothing if it is too short.
template <typename T>
std::optional<T> Leading(ByteView data) {
  return data.size() < sizeof(T) ? std::nullopt : std::optional(LoadNative<T>(data, 0));
}

}  // namespace pgdiode
