// Finds the casts that only one of two uses of an expression has.
//
// The parser keeps one expression for an output and a key, as of ORDER BY, if they are the same by the hub's
// types. On a plant with a narrower type, n::numeric / 2 and n / 2 are two.
#pragma once

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// A literal with its type before it has no other place.
inline int PlaceOfCast(const TypeCast& cast) {
  return cast.location >= 0 ? cast.location : exprLocation(cast.arg);
}

// Their places in the parser's text, and those of literals such as 1e3 whose twin has no type. `raw` was
// parsed from that text at `start`.
Bitmapset* CastsThatMergedKeysLack(Node* raw, int start, Query* analysed);

}  // namespace pgdiode::hub
