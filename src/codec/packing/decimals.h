// Instruments give a few decimal places, and in binary such a number's bytes look like noise. So a column of
// floats that are all short decimals is turned into small whole numbers before its table is stored.
#pragma once

#include "codec/packing/payload.h"

namespace pgdiode::packing {

// `table` is one or more whole rows. Changes it in place, and writes what it takes to change it back.
void FloatsToWholes(MutableBytes table, size_t width, Payload& out);
// Returns false if the input is malformed.
[[nodiscard]] bool WholesToFloats(ByteReader& in, size_t width, MutableBytes table);

}  // namespace pgdiode::packing
