// Variants of a sample text, for tests and fuzz targets.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode {

inline std::string Replaced(std::string_view text, std::string_view from, std::string_view to) {
  const size_t at = text.find(from);
  CHECK(at != std::string_view::npos);
  return std::string(text).replace(at, from.size(), to);
}

// Replaces parts of `text` as `edits` say: each is an offset, a length, and the new text with its length.
inline std::string Spliced(std::string text, ByteView edits) {
  for (ByteReader in(edits); !in.rest().empty();) {
    const size_t at = in.U16() % (text.size() + 1);
    const size_t length = in.U8();
    text.replace(at, length, AsText(in.Raw(in.U8())));
  }
  return text;
}

}  // namespace pgdiode
