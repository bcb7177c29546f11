// The second step of packing. What B-trees log is lifted out of flat WAL and coded by models that know its
// shape: whole records of inserts, and the tuples in page images and splits. The rest goes on to tables.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode::packing {

// A prototype for packing_bench, not used by the product. While a thread has one, its models last from frame
// to frame, so frames must be packed and restored once each and in order. It halves what readings cost. See
// journal/packing-for-thin-links.md.
struct Models;
std::shared_ptr<Models> NewMemory();
size_t MemoryBytes(const Models& memory);
inline thread_local Models* lasting_memory = nullptr;

// Takes any bytes. Appends to `coded`, closes up the rest at the front of `flat`, and returns its size.
size_t Lift(size_t first_record, size_t body_bytes, MutableBytes flat, Bytes& coded);
// Fills `flat`, or fails.
Result<> Restore(size_t first_record, ByteView coded, ByteView rest, MutableBytes flat);

}  // namespace pgdiode::packing
