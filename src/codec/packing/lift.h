// The second step of packing. What B-trees log is lifted out of flat WAL and coded by models that know its
// shape: whole records of inserts, and the tuples in page images and splits. The rest goes on to tables.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode::packing {

// Takes any bytes. Appends to `coded`, closes up the rest at the front of `flat`, and returns its size.
size_t Lift(size_t first_record, size_t body_bytes, MutableBytes flat, Bytes& coded);
// Fills `flat`, or fails.
Result<> Restore(size_t first_record, ByteView coded, ByteView rest, MutableBytes flat);

}  // namespace pgdiode::packing
