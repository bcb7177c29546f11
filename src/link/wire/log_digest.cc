#include "link/wire/log_digest.h"

#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

constexpr uint8_t kHere = 1;
constexpr uint8_t kHasEarlier = 2;

bool KnowsPrevious(const LogPoint& point) { return point.digest.previous != kUnknownHash; }

}  // namespace

LogDigest::Hash LogDigest::HashOf(const Sha256& hash) {
  LogDigest::Hash half{};
  const Sha256::Value full = hash.value();
  ByteReader(full).Into(half);
  return half;
}

LogDigest::Hash Anchor::Chained(const LogDigest::Hash& earlier, const LogDigest::Hash& previous) {
  Sha256 chain;
  chain.Add(earlier);
  chain.Add(previous);
  return LogDigest::HashOf(chain);
}

void Anchor::Write(ByteWriter& out) const {
  out.U8((here ? kHere : 0) | (earlier ? kHasEarlier : 0));
  if (earlier) out.Raw(*earlier);
}

Anchor Anchor::Read(ByteReader& in) {
  const uint8_t flags = in.rest().empty() ? 0 : in.U8();
  Anchor anchor{(flags & kHere) != 0};
  if (flags & kHasEarlier) in.Into(anchor.earlier.emplace());
  return anchor;
}

void LogPoint::Write(ByteWriter& out) const {
  out.U32(timeline);
  out.U64(lsn);
  out.Raw(digest.previous);
  out.Raw(digest.current);
}

LogPoint LogPoint::Read(ByteReader& in) {
  LogPoint point{in.U32(), in.U64()};
  in.Into(point.digest.previous);
  in.Into(point.digest.current);
  return point;
}

Kinship Compare(const LogPoint& a, const LogPoint& b) {
  if (a.lsn != b.lsn || a.timeline == 0 || b.timeline == 0) return Kinship::kUnproven;
  if (a.timeline != b.timeline || a.digest.current != b.digest.current) return Kinship::kDiffers;
  if (!KnowsPrevious(a) || !KnowsPrevious(b))
    return a.anchor.here || b.anchor.here ? Kinship::kSame : Kinship::kUnproven;
  const bool both_reach = a.anchor.earlier && b.anchor.earlier;
  if (a.digest.previous != b.digest.previous || (both_reach && a.anchor.earlier != b.anchor.earlier))
    return Kinship::kDiffers;
  const auto within_digest = [](const Anchor& anchor) {
    return anchor.here || anchor.earlier == LogDigest::Hash{};
  };
  return both_reach || within_digest(a.anchor) || within_digest(b.anchor) ? Kinship::kSame
                                                                          : Kinship::kUnproven;
}

Kinship CompareAcross(const LogPoint& end, const LogPoint& next) {
  return Compare({end.timeline, end.lsn, {end.digest.current}, AnchorAfter(end)},
                 {end.timeline, end.lsn, {next.digest.previous}, {.earlier = next.anchor.earlier}});
}

Anchor AnchorAfter(const LogPoint& end) {
  if (end.anchor.here) return {.earlier = LogDigest::Hash{}};
  if (!end.anchor.earlier || !KnowsPrevious(end)) return {};
  return {.earlier = Anchor::Chained(*end.anchor.earlier, end.digest.previous)};
}

LogHasher::LogHasher(const WalLayout& layout, Lsn start, const LogDigest::Hash& previous)
    : layout_(layout),
      position_(start),
      segment_end_(start + layout.segment_bytes),
      previous_(previous),
      scanner_(layout, start) {
  CHECK(start == layout.SegmentStart(start));
}

void LogHasher::Add(ByteView wal) {
  while (!wal.empty()) {
    if (position_ == segment_end_) {
      if (anchor_.here) anchor_segment_ = position_ - layout_.segment_bytes;
      anchor_ = NextAnchor();
      previous_ = LogDigest::HashOf(current_);
      current_ = Sha256();
      scanner_ = RecordScanner(layout_, position_);
      segment_end_ += layout_.segment_bytes;
    }
    const ByteView part = wal.first(std::min<uint64_t>(wal.size(), segment_end_ - position_));
    current_.Add(part);
    if (!anchor_.here) {
      // Bytes that are not WAL hold no commit.
      std::ignore = scanner_.Feed(part, [&](const WalRecord& record) {
        anchor_.here |= RecordHeader{.info = record.info, .rmid = record.rmid}.EndsTransaction();
      });
    }
    position_ += part.size();
    wal = wal.subspan(part.size());
  }
}

void LogHasher::Learn(const std::optional<LogDigest::Hash>& earlier) {
  if (!anchor_.earlier) anchor_.earlier = earlier;
}

LogDigest LogHasher::digest() const { return {previous_, LogDigest::HashOf(current_)}; }

Anchor LogHasher::NextAnchor() const {
  return position_ < segment_end_ ? anchor_ : AnchorAfter({.digest = {previous_}, .anchor = anchor_});
}

}  // namespace pgdiode
