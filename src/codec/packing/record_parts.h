// Where a WAL record's page images and data lie.
#pragma once

#include "pgformat/decoded_record.h"

namespace pgdiode::packing {

// Takes any bytes, of any version of PostgreSQL. False if they are no record. Unpacking depends on the
// result, so it is part of the packed format.
bool SplitRecord(ByteView record, DecodedRecord& parts);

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
