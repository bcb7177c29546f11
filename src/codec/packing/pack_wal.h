// Compresses a stretch of WAL on its own. docs/internals/wal-packing.md has the format.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "pgformat/lsn.h"

namespace pgdiode {

enum class Effort : uint8_t {
  kQuick,
  // Packs readings 7 to 18% better, and decimals up to half, for twice the time at both ends. So
  // it is for links on which a checkpoint's WAL has to queue. See journal/packing-for-thin-links.md.
  kHard,
};

Effort EffortFor(double link_mbit_s);

// `wal` may be any bytes at all. It packs best if it is WAL from `start`, and `start` is a record's or a
// page's first byte. The result is at most PackedBound() bytes. For each call that was ever under way at
// once, the process keeps a few times the size of the largest input as working space.
Bytes PackWal(const WalLayout& layout, Lsn start, ByteView wal, Effort effort = Effort::kQuick);
size_t PackedBound(size_t size);

// Takes the `start` that PackWal() was given, and the size of its `wal`. Returns exactly `size` bytes or an
// error, in time and memory proportional to `size` and to `packed`. There is no checksum: damaged input or
// another `start` may yield other bytes.
Result<Bytes> UnpackWal(ByteView packed, Lsn start, size_t size);

// What PackWal() chooses from, for tests and benchmarks. UnpackWal() reads them all. The second fails unless
// the layout's page size is one that a server could have, and does not check its own work.
Bytes PackPlain(ByteView wal);
Result<Bytes> PackAsTables(const WalLayout& layout, Lsn start, ByteView wal, Effort effort = Effort::kQuick);

}  // namespace pgdiode
