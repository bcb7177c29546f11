#pragma once

#include "link/wire/frame.h"

namespace pgdiode {

// What a base copy's run builds on. Each of its frames says so, where a frame of WAL has its digest.
struct CopyBasis {
  bool pieces = false;  // Otherwise it is one tar archive, as earlier releases sent, and builds on nothing.
  // An interrupted pass of the same copy, whose first `parent_bytes` come before this one.
  RunId parent = 0;
  uint64_t parent_bytes = 0;
  Lsn since = 0;  // It is a patch, for a database whose files hold all changes before this position.

  // All but `pieces`, which a caller that reads this knows to be true.
  void Write(ByteWriter& out) const {
    out.U64(parent);
    out.U64(parent_bytes);
    out.U64(since);
  }
  static CopyBasis Read(ByteReader& in) { return {true, in.U64(), in.U64(), in.U64()}; }

  static CopyBasis Of(const FrameHeader& header) {
    Bytes bytes;
    ByteWriter(bytes).Raw(header.digest.previous);
    ByteWriter(bytes).Raw(header.digest.current);
    ByteReader in(bytes);
    return header.kind != FrameKind::kLog && in.U64() != 0 ? Read(in) : CopyBasis{};
  }
  void PutIn(FrameHeader& header) const {
    Bytes bytes;
    ByteWriter out(bytes);
    out.U64(pieces ? 1 : 0);
    Write(out);
    ByteReader in(bytes);
    in.Into(header.digest.previous);
    in.Into(header.digest.current);
  }

  bool operator==(const CopyBasis&) const = default;
};

}  // namespace pgdiode
