#include "pgext/replay/leaf_run.h"

#include <dlfcn.h>

namespace pgdiode::replay {
namespace {

// NOLINTBEGIN(misc-redundant-expression)
static_assert(sizeof(LeafInsert::place) == sizeof(xl_btree_insert));
static_assert(LeafInsert::kTupleOffset == SizeOfXLogRecord + SizeOfXLogRecordBlockHeader +
                                              sizeof(LeafInsert::file) + sizeof(BlockNumber) +
                                              SizeOfXLogRecordDataHeaderShort);
// NOLINTEND(misc-redundant-expression)

using CrcFunction = pg_crc32c (*)(pg_crc32c, const void*, size_t);

// Which of these a server has depends on the processors that it was built for, so linking with the one that
// our headers name could keep the whole extension from loading. The first is a pointer to the best function.
CrcFunction FindCrcFunction() {
  if (void* chosen = dlsym(RTLD_DEFAULT, "pg_comp_crc32c")) return *static_cast<CrcFunction*>(chosen);
  for (const char* name : {"pg_comp_crc32c_sse42", "pg_comp_crc32c_armv8", "pg_comp_crc32c_sb8"}) {
    if (void* function = dlsym(RTLD_DEFAULT, name)) return reinterpret_cast<CrcFunction>(function);
  }
  return nullptr;
}

// The postmaster has read pg_control by the time that it loads the extension, so it has made its choice.
const CrcFunction add_to_crc = FindCrcFunction();

}  // namespace

pg_crc32c CrcOf(std::span<const uint8_t> record) {
  pg_crc32c crc = 0;
  if (add_to_crc == nullptr) return crc;
  INIT_CRC32C(crc);
  crc = add_to_crc(crc, &record[SizeOfXLogRecord], record.size() - SizeOfXLogRecord);
  crc = add_to_crc(crc, record.data(), offsetof(XLogRecord, xl_crc));
  FIN_CRC32C(crc);
  return crc;
}

LeafScanner::LeafScanner(const XLogReaderState& reader, TransactionId known)
    : lsn_(reader.NextRecPtr), previous_(reader.DecodeRecPtr), known_(known) {
  // The reader has checked its page's header, and `readLen` of its bytes have arrived.
  const size_t offset = lsn_ % XLOG_BLCKSZ;
  const auto* page = reinterpret_cast<const XLogPageHeaderData*>(reader.readBuf);
  if (reader.errormsg_deferred || offset >= reader.readLen || page->xlp_pageaddr != lsn_ - offset) return;
  wal_ = std::span(reinterpret_cast<const uint8_t*>(reader.readBuf), reader.readLen).subspan(offset);
}

bool LeafScanner::Next(TakenInsert& next) {
  LeafInsert& insert = next.insert;
  if (!ParseLeafInsert(wal_, insert) || insert.previous != previous_ ||
      !IsCoveredBy(insert.transaction, known_) || insert.crc != CrcOf(wal_.first(insert.record_bytes())))
    return false;
  const size_t step = MAXALIGN(insert.record_bytes());
  previous_ = next.lsn = lsn_;
  lsn_ += step;
  wal_ = wal_.last(wal_.size() > step ? wal_.size() - step : 0);
  return true;
}

const DecodedXLogRecord* SkipTo(XLogReaderState& reader, const TakenInsert& last) {
  const XLogRecPtr next = reader.NextRecPtr;
  const XLogRecPtr previous = reader.DecodeRecPtr;
  reader.NextRecPtr = last.lsn;
  reader.DecodeRecPtr = last.insert.previous;
  DecodedXLogRecord* const record = XLogReadAhead(&reader, /*nonblocking=*/true);
  if (record == nullptr) {  // Its queue is full.
    reader.NextRecPtr = next, reader.DecodeRecPtr = previous;
  } else {
    record->header.xl_prev = previous;
  }
  return record;
}

void StandIn::Start() {
  record_ = static_cast<DecodedXLogRecord*>(palloc0(sizeof(DecodedXLogRecord) + sizeof(DecodedBkpBlock)));
  record_->header.xl_rmid = RM_BTREE_ID;
  record_->header.xl_info = XLOG_BTREE_INSERT_LEAF;
  record_->main_data_len = sizeof(xl_btree_insert);
  DecodedBkpBlock& block = record_->blocks[0];
  block.in_use = block.has_data = true;
  block.forknum = MAIN_FORKNUM;
  block.flags = LeafInsert::kMainForkWithData;
}

DecodedXLogRecord* StandIn::For(TakenInsert& taken) {
  LeafInsert& insert = taken.insert;
  record_->lsn = taken.lsn;
  record_->next_lsn = taken.lsn + MAXALIGN(insert.record_bytes());
  record_->header.xl_tot_len = insert.record_bytes();
  record_->header.xl_xid = insert.transaction;
  record_->main_data = reinterpret_cast<char*>(&insert.place);
  DecodedBkpBlock& block = record_->blocks[0];
  FileOf(block) = {insert.file[0], insert.file[1], insert.file[2]};
  block.blkno = insert.block;
  block.data = insert.tuple.data();
  block.data_len = insert.tuple_bytes;
  return record_;
}

}  // namespace pgdiode::replay
