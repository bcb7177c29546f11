#include "pgext/replay/lookahead.h"

namespace pgdiode::replay {
namespace {

// In steps ahead of replay. A record takes 100 to 300 ns, and a miss up to 400.
constexpr uint32 kPlaceDistance = 6, kHeaderDistance = 10, kGuessDistance = 30;
// A prefetch holds up the processor until its address is translated. Side by side, they wait together.
constexpr uint32 kHeaderBatch = 16;
constexpr uint32 kLongestRun = 128;
// Records that visit no page, or the same one, would otherwise let the queue grow out of the cache.
constexpr XLogRecPtr kMostBytesAhead = 64 << 10;

// What follows such a record may be in another timeline's file, which the reader learns by replaying it.
bool MayChangeTimeline(const DecodedXLogRecord& record) {
  const int kind = record.header.xl_info & ~XLR_INFO_MASK;
  return record.header.xl_rmid == RM_XLOG_ID &&
         (kind == XLOG_CHECKPOINT_SHUTDOWN || kind == XLOG_END_OF_RECOVERY);
}

}  // namespace

TakenInsert* Lookahead::Advance(XLogReaderState& reader, const Guesses& guesses, bool decode) {
  const XLogRecPtr now = reader.record->lsn;
  if (newest_lsn_ <= now) newest_ = reader.record, newest_lsn_ = now;
  TakenInsert* due = nullptr;
  for (; due == nullptr && replayed_ != added_ && step(replayed_).lsn <= now; ++replayed_) {
    if (step(replayed_).taken) due = &insert(replayed_);
    if (placed_ == replayed_) ++placed_;
    if (headed_ == replayed_) ++headed_;
  }

  // The ring must hold `due`, the distance, and one more run or record.
  static_assert(1 + kGuessDistance + kLongestRun + XLR_MAX_BLOCK_ID + 1 <= kRingSize);
  while (added_ - replayed_ < kGuessDistance && newest_lsn_ - now < kMostBytesAhead) {
    const DecodedXLogRecord* record = newest_->next;
    if (record == nullptr && decode && now > no_decoding_until_) record = Decode(reader, guesses);
    if (record == nullptr) break;
    newest_ = record, newest_lsn_ = record->lsn;
    Add(*record, guesses);
  }
  while (placed_ != headed_ && placed_ - replayed_ < kPlaceDistance) step(placed_++).visit.FetchPlace();
  if (headed_ - replayed_ < kHeaderDistance) {
    for (uint32 i = 0; i < kHeaderBatch && headed_ != added_; ++i) step(headed_++).visit.FetchHeaders();
  }
  return due;
}

const DecodedXLogRecord* Lookahead::Decode(XLogReaderState& reader, const Guesses& guesses) {
  if (MayChangeTimeline(*newest_)) return nullptr;
  LeafScanner scanner(reader, known_transaction_);
  uint32 found = 0;
  for (; found < kLongestRun && scanner.Next(insert(added_ + found)); ++found) {
    const auto& [lsn, leaf] = insert(added_ + found);
    const Visit visit{&guesses.For(leaf.file[2], leaf.block), nullptr, leaf.place, Visit::Use::kInsert};
    visit.FetchGuess();
    step(added_ + found) = {lsn, visit, true};
  }
  // The reader never waits here, and keeps any error until replay gets there.
  const DecodedXLogRecord* record =
      found > 1 ? SkipTo(reader, insert(added_ + found - 1)) : XLogReadAhead(&reader, /*nonblocking=*/true);
  if (record == nullptr) {
    no_decoding_until_ = newest_lsn_;
  } else if (found > 1) {
    added_ += found - 1;
  }
  return record;
}

void Lookahead::Add(const DecodedXLogRecord& record, const Guesses& guesses) {
  if (!IsCoveredBy(record.header.xl_xid, known_transaction_)) known_transaction_ = record.header.xl_xid;
  for (int id = 0; id <= record.max_block_id; ++id) {
    const DecodedBkpBlock& block = record.blocks[id];
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    Visit visit{.guess = &guesses.For(block)};
    if (visit.guess == step(added_ - 1).visit.guess) continue;
    visit.FetchGuess();
    visit.Classify(record, id);
    step(added_++) = {record.lsn, visit, false};
  }
}

}  // namespace pgdiode::replay
