// Where a WAL record's page images and data lie. From PostgreSQL's access/xlogrecord.h.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"

namespace pgdiode::packing {

constexpr uint8_t kMaxBlockId = 32;

// The views lie within the record, in order.
struct RecordParts {
  struct Block {
    ByteView relation;  // Tablespace, database and file.
    uint32_t number = 0;
    ByteView image;
    ByteView data;
  };

  boost::container::static_vector<Block, kMaxBlockId + 1> blocks;
  ByteView main;
};

// Takes any bytes. If they are no record, there are no blocks.
RecordParts SplitRecord(ByteView record);

// What an image says of its page. From storage/bufpage.h.
struct PageBounds {
  static constexpr size_t kHeaderBytes = 24;
  static constexpr size_t kPointerBytes = 4;

  size_t items = 0;  // Line pointers, which follow the header. None if it is no plain image of a page.
  size_t upper = 0;  // Tuples lie from here to `special`, in the page.
  size_t special = 0;
  size_t hole = 0;  // How many bytes before `upper` the image leaves out.
};

PageBounds ReadPageBounds(ByteView image);

}  // namespace pgdiode::packing
