#pragma once

#include <array>
#include <optional>

#include "base/crypto/sha256.h"
#include "pgformat/record_scanner.h"

namespace pgdiode {

// Identifies the WAL that leads up to a position, however that WAL was cut into frames. A position at the end
// of a WAL segment belongs to the segment that it ends.
struct LogDigest {
  using Hash = std::array<uint8_t, 16>;  // The first half of a SHA-256.
  static Hash HashOf(const Sha256& hash);

  Hash previous{};  // Of the whole WAL segment before.
  Hash current{};   // Of this WAL segment, up to the position.

  bool operator==(const LogDigest&) const = default;
};

// Two histories can share any length of WAL, but no commit or abort record that was written after they
// parted: it bears the time in microseconds. This carries a digest back to the last such record. Only one
// that begins and ends in one segment counts, so that the result does not depend on where reading began.
struct Anchor {
  bool here = false;  // This segment is known to hold one before the position.
  // Zeros if the segment before holds one. Otherwise the hash of that segment's `earlier` and `previous`.
  // Unknown to whoever began reading after the record.
  std::optional<LogDigest::Hash> earlier;

  // The `earlier` of the next segment, if this one holds no such record.
  static LogDigest::Hash Chained(const LogDigest::Hash& earlier, const LogDigest::Hash& previous);

  bool known() const { return here || earlier; }

  void Write(ByteWriter& out) const;
  // Unknown if no bytes are left.
  static Anchor Read(ByteReader& in);
  bool operator==(const Anchor&) const = default;
};

// A position on one particular history of the plant. Only Compare() says whether two are on the same.
struct LogPoint {
  Timeline timeline = 0;  // Of the last byte before `lsn`.
  Lsn lsn = 0;
  LogDigest digest;
  Anchor anchor;

  // Without the anchor, which each format keeps apart.
  void Write(ByteWriter& out) const;
  static LogPoint Read(ByteReader& in);
  bool operator==(const LogPoint&) const = default;
};

enum class Kinship {
  kSame,      // All WAL before them is the same.
  kDiffers,   // They are two histories.
  kUnproven,  // They agree as far back as can be compared, but that holds no commit. Or they are not at one
              // place.
};

Kinship Compare(const LogPoint& a, const LogPoint& b);
// The same, as of the end of a segment, for a point there and one anywhere in the next.
Kinship CompareAcross(const LogPoint& end, const LogPoint& next);
// The anchor with which the next segment begins, from the point at the end of one.
Anchor AnchorAfter(const LogPoint& end);

// Computes the digest and its anchor as WAL goes by.
class LogHasher {
 public:
  // `start` is the first byte of a WAL segment, and `previous` is the hash of the segment before it.
  LogHasher(const WalLayout& layout, Lsn start, const LogDigest::Hash& previous);

  void Add(ByteView wal);
  // Takes the word of a frame of this history, whose end has just been added.
  void Learn(const std::optional<LogDigest::Hash>& earlier);

  Lsn position() const { return position_; }
  LogDigest digest() const;
  LogPoint point(Timeline timeline) const { return {timeline, position_, digest(), anchor_}; }
  // The anchor as of the next byte, which may begin a segment.
  Anchor NextAnchor() const;
  // Where to begin reading in order to know `earlier`: the last segment before this one that has a commit.
  std::optional<Lsn> anchor_segment() const { return anchor_segment_; }

 private:
  WalLayout layout_;
  Lsn position_;
  Lsn segment_end_;
  LogDigest::Hash previous_;
  Sha256 current_;
  RecordScanner scanner_;  // Of this segment, up to its first commit.
  Anchor anchor_;
  std::optional<Lsn> anchor_segment_;
};

}  // namespace pgdiode
