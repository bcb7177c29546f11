// Fast replay reaches into PostgreSQL's WAL reader, whose structures any minor release could change. So at
// each start the running server decodes a page of made-up leaf inserts, and each field that we use is
// checked.
#include <array>
#include <cstring>
#include <utility>

#include "pgext/replay/fast_replay.h"
#include "pgext/replay/leaf_run.h"

namespace pgdiode::replay {
namespace {

constexpr uint32 kInserts = 4;
constexpr TransactionId kTransaction = 1234;
constexpr RelFileLocator kFile = {11, 22, 33};
constexpr BlockNumber kBlock = 44;
constexpr OffsetNumber kPlace = 55;
constexpr std::array<char, 16> kTuple = {"a made-up tuple"};
constexpr uint32 kRecordBytes = LeafInsert::kTupleOffset + kTuple.size() + SizeOfBtreeInsert;

// The page is the first of the second segment.
XLogRecPtr LsnOf(uint32 insert) {
  return XLogRecPtr{DEFAULT_XLOG_SEG_SIZE} + SizeOfXLogLongPHD + insert * MAXALIGN(kRecordBytes);
}

void WriteInsert(uint32 insert, char* page) {
  char* const start = page + LsnOf(insert) % XLOG_BLCKSZ;
  char* end = start;
  const auto append = [&](const auto& value) {
    end = static_cast<char*>(mempcpy(end, &value, sizeof value));
  };
  append(XLogRecord{kRecordBytes, kTransaction, LsnOf(insert) - MAXALIGN(kRecordBytes),
                    XLOG_BTREE_INSERT_LEAF, RM_BTREE_ID});
  append(XLogRecordBlockHeader{0, MAIN_FORKNUM | BKPBLOCK_HAS_DATA, kTuple.size()});
  append(kFile);
  append(kBlock);
  append(XLogRecordDataHeaderShort{XLR_BLOCK_ID_DATA_SHORT, SizeOfBtreeInsert});
  append(kTuple);
  append(xl_btree_insert{kPlace});
  reinterpret_cast<XLogRecord*>(start)->xl_crc = CrcOf({reinterpret_cast<uint8_t*>(start), kRecordBytes});
}

const char* read_buffer = nullptr;

int ReadPage(XLogReaderState* /*reader*/, XLogRecPtr address, int /*least*/, XLogRecPtr /*record*/,
             char* page) {
  read_buffer = page;
  memset(page, 0, XLOG_BLCKSZ);
  *reinterpret_cast<XLogLongPageHeaderData*>(page) = {
      {XLOG_PAGE_MAGIC, XLP_LONG_HEADER, 1, address}, 0, DEFAULT_XLOG_SEG_SIZE, XLOG_BLCKSZ};
  for (uint32 insert = 0; insert < kInserts; ++insert) WriteInsert(insert, page);
  return XLOG_BLCKSZ;
}

// No pointer is followed before the fields around it have passed.
bool ReaderFits(const XLogReaderState& reader, const XLogRecord* header) {
  return header != nullptr && reader.ReadRecPtr == LsnOf(0) && reader.EndRecPtr == LsnOf(1) &&
         reader.DecodeRecPtr == LsnOf(0) && reader.NextRecPtr == LsnOf(1) && reader.readBuf == read_buffer &&
         reader.readLen == XLOG_BLCKSZ && !reader.errormsg_deferred && header == &reader.record->header;
}

// A block's data follows the last block's entry, which gives away the size of both structures.
bool DecodedRecordFits(const DecodedXLogRecord& record) {
  const DecodedBkpBlock* const block = &record.blocks[0];
  return record.lsn == LsnOf(0) && record.next_lsn == LsnOf(1) && record.next == nullptr &&
         record.max_block_id == 0 && record.main_data_len == SizeOfBtreeInsert && block->in_use &&
         !block->has_image && block->has_data && block->data_len == kTuple.size() &&
         reinterpret_cast<uintptr_t>(block->data) == MAXALIGN(block + 1) &&
         record.main_data == block->data + kTuple.size();
}

// As PostgreSQL's own functions read it.
bool ServerReadsStandIn(XLogReaderState& reader, TakenInsert& taken) {
  constexpr Buffer kHint = 66;
  StandIn stand_in;
  stand_in.Start();
  DecodedXLogRecord* const current = std::exchange(reader.record, stand_in.For(taken));
  reader.record->blocks[0].prefetch_buffer = kHint;
  RelFileLocator file{};
  ForkNumber fork = InvalidForkNumber;
  BlockNumber block = 0;
  Buffer hint = InvalidBuffer;
  Size size = 0;
  const bool same = XLogRecGetBlockTagExtended(&reader, 0, &file, &fork, &block, &hint) && file == kFile &&
                    fork == MAIN_FORKNUM && block == kBlock && hint == kHint &&
                    XLogRecGetBlockData(&reader, 0, &size) == taken.insert.tuple.data() &&
                    size == kTuple.size();
  pfree(std::exchange(reader.record, current));
  return same;
}

bool CanTakeRun(XLogReaderState& reader) {
  std::array<TakenInsert, kInserts - 1> run{};
  LeafScanner scanner(reader, kTransaction);
  for (TakenInsert& taken : run) {
    if (!scanner.Next(taken)) return false;
  }
  const DecodedXLogRecord* const last = SkipTo(reader, run.back());
  return last != nullptr && last == reader.record->next && last->lsn == LsnOf(kInserts - 1) &&
         XLogReadAhead(&reader, /*nonblocking=*/true) == nullptr && reader.errormsg_deferred &&
         ServerReadsStandIn(reader, run.front());
}

}  // namespace

const char* FindObstacle() {
  XLogReaderRoutine routine = {.page_read = ReadPage};
  XLogReaderState* const reader = XLogReaderAllocate(DEFAULT_XLOG_SEG_SIZE, nullptr, &routine, nullptr);
  if (reader == nullptr) ereport(FATAL, errcode(ERRCODE_OUT_OF_MEMORY), errmsg_internal("out of memory"));
  XLogBeginRead(reader, LsnOf(0));
  char* error = nullptr;
  const XLogRecord* const header = XLogReadRecord(reader, &error);
  const bool fits = ReaderFits(*reader, header) && DecodedRecordFits(*reader->record) && CanTakeRun(*reader);
  XLogReaderFree(reader);
  return fits ? nullptr
              : "this server's WAL reader differs from that of PostgreSQL " PG_MAJORVERSION
                "." CppAsString2(PG_MINORVERSION_NUM) ". Hint: build pgdiode with this server's headers";
}

}  // namespace pgdiode::replay
