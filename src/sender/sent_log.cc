#include "sender/sent_log.h"

namespace pgdiode {
namespace {

constexpr int kAgePerSpan = 50;

// The offset that lies `part` of `whole` into the piece.
uint64_t Into(const SentLog::Piece& piece, double part, double whole) {
  return piece.offset + static_cast<uint64_t>(static_cast<double>(piece.stop - piece.start) * part / whole);
}

}  // namespace

void SentLog::Add(Piece piece) {
  piece.offset = end();
  if (!pieces_.empty()) piece.first = std::max(piece.first, pieces_.back().last);
  piece.last = std::max(piece.last, piece.first);
  pieces_.push_back(piece);
  bytes_ += piece.bytes;
  for (; bytes_ - pieces_.front().bytes > reach_; pieces_.pop_front()) bytes_ -= pieces_.front().bytes;
  if (pieces_.size() >= coarsen_at_) Coarsen();
}

void SentLog::Coarsen() {
  const Instant now = pieces_.back().last;
  std::deque<Piece> coarse;
  for (const Piece& piece : pieces_) {
    if (Piece* before = coarse.empty() ? nullptr : &coarse.back();
        before && before->run == piece.run && before->stop == piece.start &&
        (piece.last - before->first) * kAgePerSpan < now - piece.last) {
      before->stop = piece.stop;
      before->bytes += piece.bytes;
      before->last = piece.last;
    } else {
      coarse.push_back(piece);
    }
  }
  pieces_ = std::move(coarse);
  coarsen_at_ = 2 * pieces_.size();
}

uint64_t SentLog::begin() const {
  if (pieces_.empty()) return 0;
  const Piece& oldest = pieces_.front();
  if (bytes_ <= reach_) return oldest.offset;
  return Into(oldest, static_cast<double>(bytes_ - reach_), static_cast<double>(oldest.bytes));
}

uint64_t SentLog::SentBy(Instant when) const {
  const auto piece =
      std::partition_point(pieces_.begin(), pieces_.end(), [&](const Piece& p) { return p.last <= when; });
  if (piece == pieces_.end()) return end();
  if (when <= piece->first) return piece->offset;
  return Into(*piece, Seconds(when - piece->first), Seconds(piece->last - piece->first));
}

const SentLog::Piece& SentLog::PieceAt(uint64_t offset) const {
  return *std::partition_point(pieces_.begin(), pieces_.end(),
                               [&](const Piece& p) { return p.end() <= offset; });
}

Instant SentLog::TimeOf(uint64_t offset) const {
  const Piece& piece = PieceAt(offset);
  const double share =
      static_cast<double>(offset + 1 - piece.offset) / static_cast<double>(piece.stop - piece.start);
  return piece.first + FromSeconds(share * Seconds(piece.last - piece.first));
}

}  // namespace pgdiode
